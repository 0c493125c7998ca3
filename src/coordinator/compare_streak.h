// Recognises a compare-and-retry loop in a session.
#pragma once

#include <vector>

#include "coordinator/transaction_plan.h"
#include "env/scheduler.h"

namespace minitx {

// A retry promptly compares a range that has just failed, with another expected value. A session
// that polls for a fixed value, or that fails once and leaves, never asks for a reservation. A loop
// that needed a turn for its last commit asks for the next one with its first attempt.
class CompareStreak {
 public:
  struct Retry {
    bool is_retry = false;
    // The session holds a reservation, which this transaction ends.
    bool has_turn = false;
    // If not zero, a failed compare reserves its range for this long.
    Duration reservation_duration{};
    // The transaction must get its turn before it locks anything.
    bool needs_turn_request = false;
    // The first retry, and the one that has the turn, keep their predecessor's queue position.
    Duration start_time{};
  };

  Retry classify_transaction(const TransactionPlan& plan, TimePoint now, Duration wall_time) const;
  // Returns the compare items of `plan` that a turn request sends. Precondition: the last
  // classify_transaction set Retry::needs_turn_request for `plan`.
  TransactionPlan create_turn_request(const TransactionPlan& plan) const;
  // `contention` is that of the reply which reported the failed compares.
  void record_result(const Minitransaction& transaction, const TransactionResult& result,
                     const Retry& retry, Contention contention, TimePoint now);

 private:
  struct FailedRange {
    NodeId node_id;
    uint64_t offset;
    uint64_t expected_hash;
  };

  bool has_new_expectation(const Minitransaction& transaction) const;

  std::vector<FailedRange> failed_ranges_;  // All on one node.
  uint32_t failure_count_ = 0;              // Since the loop's last commit.
  Contention contention_ = Contention::kNone;
  TimePoint result_time_;
  Duration start_time_{};
};

}  // namespace minitx
