// Finds the most contended ranges of a primary, and builds its ContentionReport.
#pragma once

#include <array>

#include "node/serving/primary_context.h"
#include "node/serving/request_table.h"
#include "protocol/contention_report.h"

namespace minitx {

// Counts conflicts per range in one-second windows, in constant time and space. The ranges that
// share a slot compete for it by majority vote, so one with most of the slot's conflicts keeps it.
class ConflictCounter {
 public:
  void count_conflict(uint64_t offset, uint64_t length, TimePoint now);
  // Counts the range of `waiter` that `blocker` conflicts with.
  void count_lock_wait(const LockOwner& waiter, const LockOwner& blocker, TimePoint now);

  // Returns the ranges of the last full window, in no particular order.
  std::vector<ContendedRange> get_ranges(TimePoint now) const;

 private:
  static constexpr int kSlotBits = 6;

  struct Slot {
    ContendedRange range;
    uint64_t majority = 0;
  };
  struct Window {
    int64_t index = 0;
    std::array<Slot, 1 << kSlotBits> slots{};
  };

  // By the parity of the window's index.
  std::array<Window, 2> windows_;
};

// Takes time linear in the number of requests and speculative commits.
ContentionReport create_contention_report(const PrimaryContext& context,
                                          const RequestTable& requests,
                                          const ConflictCounter& conflicts);

}  // namespace minitx
