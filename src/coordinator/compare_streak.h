// Recognises a compare-and-retry loop in a session.
#pragma once

#include <vector>

#include "env/scheduler.h"
#include "minitx/minitransaction.h"

namespace minitx {

// A retry promptly compares a range that has just failed, with another expected value. A session
// that polls for a fixed value, or that fails once and leaves, never asks for a reservation.
class CompareStreak {
 public:
  struct Retry {
    // Zero unless the transaction is a retry.
    Duration reservation_duration{};
    // The first retry keeps the queue position of the transaction that failed.
    Duration start_time{};
  };

  Retry classify_transaction(const Minitransaction& transaction, TimePoint now,
                             Duration wall_time) const;
  void record_result(const Minitransaction& transaction, const TransactionResult& result,
                     const Retry& retry, TimePoint now);

 private:
  struct FailedRange {
    NodeId node_id;
    uint64_t offset;
    uint64_t expected_hash;
  };

  std::vector<FailedRange> failed_ranges_;
  uint32_t failure_count_ = 0;
  TimePoint failure_time_;
  Duration start_time_{};
};

}  // namespace minitx
