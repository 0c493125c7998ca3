#include "protocol/persistence_proof.h"

#include <openssl/evp.h>

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

EVP_MAC_CTX* create_mac_context() {
  const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> mac(EVP_MAC_fetch(nullptr, "SIPHASH", nullptr),
                                                         EVP_MAC_free);
  EVP_MAC_CTX* context = mac ? EVP_MAC_CTX_new(mac.get()) : nullptr;
  size_t tag_bytes = sizeof(uint64_t);
  const std::array parameters = {OSSL_PARAM_construct_size_t("size", &tag_bytes),
                                 OSSL_PARAM_construct_end()};
  const bool is_created =
      context != nullptr && EVP_MAC_CTX_set_params(context, parameters.data()) == 1;
  MINITX_CHECK(is_created, "OpenSSL provides no SipHash: tag_bytes={}", tag_bytes);
  return context;
}

}  // namespace

ProvenWatermarks::iterator find_watermark_position(ProvenWatermarks& watermarks, NodeId node_id) {
  return std::ranges::lower_bound(watermarks, node_id, {}, &ProvenWatermark::node_id);
}

void merge_watermark(const ProvenWatermark& watermark, ProvenWatermarks& target) {
  if (watermark.persisted_lsn == 0) return;
  const auto position = find_watermark_position(target, watermark.node_id);
  if (position == target.end() || position->node_id != watermark.node_id) {
    target.insert(position, watermark);
  } else if (watermark.persisted_lsn > position->persisted_lsn) {
    *position = watermark;
  }
}

PersistenceProver::PersistenceProver(ByteView key)
    : mac_context_(create_mac_context(), EVP_MAC_CTX_free) {
  std::copy_n(key.begin(), std::min(key.size(), key_.size()), key_.begin());
}

Bytes PersistenceProver::derive_key(const ClusterConfig& config) {
  const Bytes secret = "persistence proof" + encode(config.cluster_id) + config.server_secret;
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  const int result =
      EVP_Digest(secret.data(), secret.size(), digest.data(), nullptr, EVP_sha256(), nullptr);
  MINITX_CHECK(result == 1, "SHA-256 has failed: input_bytes={}", secret.size());
  return {digest.begin(), digest.begin() + kKeyBytes};
}

uint64_t PersistenceProver::compute_proof(NodeId node_id, Lsn persisted_lsn, uint64_t term_id) {
  if (node_id >= cached_proofs_.size()) cached_proofs_.resize(node_id + 1);
  CachedProof& cached = cached_proofs_[node_id];
  if (cached.lsn_and_term_id == std::pair(persisted_lsn, term_id)) return cached.proof;
  cached.lsn_and_term_id = {persisted_lsn, term_id};
  return cached.proof = compute_tag(std::array<uint64_t, 3>{node_id, persisted_lsn, term_id});
}

uint64_t PersistenceProver::compute_tag(std::span<const uint64_t> message) {
  EVP_MAC_CTX* context = mac_context_.get();
  uint64_t tag = 0;
  const bool is_computed =
      EVP_MAC_init(context, key_.data(), key_.size(), nullptr) == 1 &&
      EVP_MAC_update(context, reinterpret_cast<const unsigned char*>(message.data()),
                     message.size_bytes()) == 1 &&
      EVP_MAC_final(context, reinterpret_cast<unsigned char*>(&tag), nullptr, sizeof(tag)) == 1;
  MINITX_CHECK(is_computed, "SipHash has failed: input_bytes={}", message.size_bytes());
  return tag;
}

uint64_t PersistenceProver::prove_position(NodeId node_id, Lsn persisted_lsn, uint32_t digest,
                                           const FailureLog& failure_log) {
  const std::array<uint64_t, 3> position = {node_id, persisted_lsn, digest};
  if (position == cached_position_) return cached_position_proof_;
  const FailureEntry* entry = failure_log.find_entry(node_id, get_lsn_ballot(persisted_lsn));
  if (entry == nullptr || digest == 0) return 0;
  cached_position_ = position;
  const uint64_t tag =
      compute_tag(std::array<uint64_t, 4>{node_id, persisted_lsn, entry->term_id, digest});
  return cached_position_proof_ = tag << 32 | digest;
}

uint32_t PersistenceProver::verify_position(NodeId node_id, Lsn persisted_lsn,
                                            uint64_t position_proof,
                                            const FailureLog& failure_log) {
  const auto digest = static_cast<uint32_t>(position_proof);
  return prove_position(node_id, persisted_lsn, digest, failure_log) == position_proof ? digest : 0;
}

ProvenWatermark PersistenceProver::prove_watermark(NodeId node_id, Lsn persisted_lsn,
                                                   const FailureLog& failure_log) {
  const FailureEntry* entry = failure_log.find_entry(node_id, get_lsn_ballot(persisted_lsn));
  if (entry == nullptr) return {node_id};
  return {node_id, persisted_lsn, compute_proof(node_id, persisted_lsn, entry->term_id)};
}

bool PersistenceProver::verify_watermark(const ProvenWatermark& watermark,
                                         const FailureLog& failure_log) {
  const ProvenWatermark expected =
      prove_watermark(watermark.node_id, watermark.persisted_lsn, failure_log);
  return expected.persisted_lsn != 0 && expected.persistence_proof == watermark.persistence_proof;
}

}  // namespace minitx
