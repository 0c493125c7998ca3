// Lets any process prove that a server has reported a persisted LSN to it (S14, S17).
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "protocol/failure_log.h"

struct evp_mac_ctx_st;  // NOLINT(readability-identifier-naming): OpenSSL chooses the name.

namespace minitx {

// A watermark that a node accepts from any sender.
struct ProvenWatermark {
  NodeId node_id = 0;
  Lsn persisted_lsn = 0;
  uint64_t persistence_proof = 0;
  MINITX_FIELDS(node_id, persisted_lsn, persistence_proof)
};

// At most one per node, by node id.
using ProvenWatermarks = std::vector<ProvenWatermark>;

// Returns the position of the watermark of `node_id`, or that at which it would be inserted.
ProvenWatermarks::iterator find_watermark_position(ProvenWatermarks& watermarks, NodeId node_id);
// Keeps the higher watermark of its node. Ignores one whose persisted_lsn is 0.
void merge_watermark(const ProvenWatermark& watermark, ProvenWatermarks& target);

class PersistenceProver {
 public:
  explicit PersistenceProver(const ClusterConfig& config) : PersistenceProver(derive_key(config)) {}
  // `key` is a result of derive_key.
  explicit PersistenceProver(ByteView key);

  // The key reveals nothing of config.server_secret.
  static Bytes derive_key(const ClusterConfig& config);

  // Returns a SipHash-2-4 tag. Repeating the last call for a node costs nothing. `term_id` is that
  // of the failure entry of the ballot of `persisted_lsn`. Precondition: node_id < kMaxNodeCount.
  uint64_t compute_proof(NodeId node_id, Lsn persisted_lsn, uint64_t term_id);

  // The result has persisted_lsn 0 if `failure_log` lacks the ballot of `persisted_lsn`.
  ProvenWatermark prove_watermark(NodeId node_id, Lsn persisted_lsn, const FailureLog& failure_log);
  bool verify_watermark(const ProvenWatermark& watermark, const FailureLog& failure_log);

  // Returns a position proof: the log's `digest` at `persisted_lsn`, and a 32-bit tag of both.
  // Returns 0 if `digest` is 0, or if `failure_log` lacks the ballot. Repeating the last call costs
  // nothing.
  uint64_t prove_position(NodeId node_id, Lsn persisted_lsn, uint32_t digest,
                          const FailureLog& failure_log);
  // Returns the digest in `position_proof`, or 0 if that proof is invalid.
  uint32_t verify_position(NodeId node_id, Lsn persisted_lsn, uint64_t position_proof,
                           const FailureLog& failure_log);

 private:
  struct CachedProof {
    std::optional<std::pair<Lsn, uint64_t>> lsn_and_term_id;
    uint64_t proof = 0;
  };

  uint64_t compute_tag(std::span<const uint64_t> message);

  static constexpr size_t kKeyBytes = 16;

  std::array<unsigned char, kKeyBytes> key_{};
  std::unique_ptr<evp_mac_ctx_st, void (*)(evp_mac_ctx_st*)> mac_context_;
  std::vector<CachedProof> cached_proofs_;  // By node id.
  std::array<uint64_t, 3> cached_position_{};
  uint64_t cached_position_proof_ = 0;
};

}  // namespace minitx
