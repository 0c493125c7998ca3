// Table sizes and counters of one primary. The counters start at zero with each ballot.
#pragma once

#include <cstdint>

#include "base/codec.h"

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
  uint64_t failed_compare_count = 0;
  uint64_t forced_abort_count = 0;
  uint64_t revocation_count = 0;
  uint64_t refusal_count = 0;
  uint64_t lock_wait_count = 0;
  uint64_t dependency_wait_count = 0;
  uint64_t resolution_count = 0;
  uint64_t undone_count = 0;
  MINITX_FIELDS(lock_count, waiter_count, open_vote_count, speculative_commit_count,
                kept_outcome_count, client_count, connection_count, commit_count, read_only_count,
                failed_compare_count, forced_abort_count, revocation_count, refusal_count,
                lock_wait_count, dependency_wait_count, resolution_count, undone_count)
};

}  // namespace minitx
