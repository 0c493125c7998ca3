#include "protocol/persistence_proof.h"

#include <openssl/hmac.h>

#include <array>
#include <cstring>

#include "base/errors.h"

namespace minitx {

uint64_t PersistenceProver::compute_proof(NodeId node_id, Lsn persisted_lsn, uint64_t term_id) {
  if (last_arguments_ == std::tuple(node_id, persisted_lsn, term_id)) return last_proof_;
  last_arguments_ = {node_id, persisted_lsn, term_id};
  const Bytes message = encode(node_id, persisted_lsn, term_id);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  const unsigned char* result = HMAC(EVP_sha256(), key_.data(), static_cast<int>(key_.size()),
                                     reinterpret_cast<const unsigned char*>(message.data()),
                                     message.size(), digest.data(), nullptr);
  MINITX_CHECK(result != nullptr, "HMAC has failed: node_id={}", node_id);
  std::memcpy(&last_proof_, digest.data(), sizeof(last_proof_));
  return last_proof_;
}

}  // namespace minitx
