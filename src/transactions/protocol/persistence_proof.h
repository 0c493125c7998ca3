// Lets a client prove that a primary has reported a persisted LSN to it (S14).
#pragma once

#include "config/cluster_config.h"
#include "protocol/failure_log.h"

namespace minitx {

class PersistenceProver {
 public:
  explicit PersistenceProver(const ClusterConfig& config)
      : key_(encode(config.cluster_id) + config.server_secret) {}

  // Returns a truncated HMAC. Repeating the last call costs nothing. `term_id` is that of the
  // failure entry of the ballot of `persisted_lsn`.
  uint64_t compute_proof(NodeId node_id, Lsn persisted_lsn, uint64_t term_id);

 private:
  Bytes key_;
  std::optional<std::tuple<NodeId, Lsn, uint64_t>> last_arguments_;
  uint64_t last_proof_ = 0;
};

}  // namespace minitx
