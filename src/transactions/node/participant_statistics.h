// Table sizes and counters of one primary. The counters start at zero with each ballot.
#pragma once

#include <cstdint>

#include "base/latency_histogram.h"

namespace minitx {

struct ParticipantStatistics {
  uint64_t lock_count = 0;
  uint64_t waiter_count = 0;
  uint64_t open_vote_count = 0;
  uint64_t speculative_commit_count = 0;
  uint64_t kept_outcome_count = 0;
  uint64_t client_count = 0;
  uint64_t connection_count = 0;

  uint64_t commit_count = 0;
  uint64_t read_only_count = 0;
  uint64_t proxy_confirmed_read_count = 0;  // Failed compares too.
  uint64_t failed_compare_count = 0;
  uint64_t forced_abort_count = 0;
  uint64_t revocation_count = 0;
  uint64_t refusal_count = 0;
  uint64_t lock_wait_count = 0;
  uint64_t dependency_wait_count = 0;
  uint64_t resolution_count = 0;
  uint64_t undone_count = 0;
  // The failures that undid commits here, and the node's own if a client has reported a rollback.
  uint64_t rollback_count = 0;
  bool has_reported_rollback = false;
  uint64_t last_rollback_epoch = 0;
  // The most commits that one failure undid.
  uint64_t max_rollback_depth = 0;

  // From the arrival of a prepare to its reply, by the acknowledgment mode of the call.
  LatencyHistogram early_latency;
  LatencyHistogram durable_latency;
  // From the first query of a resolver to its decision.
  LatencyHistogram resolution_latency;
};

}  // namespace minitx
