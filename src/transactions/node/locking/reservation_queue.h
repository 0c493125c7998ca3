// The order in which the waiters for one range get their reservations.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/smoothed_duration.h"
#include "protocol/transaction_messages.h"

namespace minitx {

// The oldest waiter goes first, so that none starves. If the queue is too long to serve within its
// waiters' timeouts, that order would give each reservation to a request that is about to expire.
// The queue is then overloaded, and serves the recent arrivals first.
class ReservationQueue {
 public:
  struct Waiter {
    Priority priority;
    uint64_t offset = 0;
    bool reserves_offset = false;
    bool is_read_only = false;  // Its retry does not change the range.
    TimePoint arrival_time;
    Duration timeout;      // From `arrival_time`.
    Duration use_delay{};  // For the ReservationTable.
  };

  bool is_empty() const { return waiters_.empty(); }
  void add_waiter(const Waiter& waiter);
  // Does nothing if no waiter has `priority`.
  void remove_waiter(const Priority& priority);
  // Precondition: !is_empty().
  const Waiter& choose_waiter(TimePoint now);
  void record_grant(TimePoint now);
  // These record how a reservation from this queue has ended. A late use follows an expiry.
  void record_expiry();
  void record_use() { expiry_count_ = concurrent_grant_count_ = 0; }
  // Returns whether the next grant need not wait for the earlier reservations from this queue.
  bool may_grant_concurrently() const { return concurrent_grant_count_ > 0; }

 private:
  void detect_overload(TimePoint now);

  absl::btree_map<Priority, Waiter> waiters_;
  absl::btree_set<std::pair<TimePoint, Priority>> arrivals_;
  std::optional<TimePoint> grant_time_;
  uint32_t expiry_count_ = 0;  // Since the last use.
  uint32_t concurrent_grant_count_ = 0;
  SmoothedDuration grant_interval_{{}, 32};
  TimePoint overload_end_time_ = TimePoint::min();
  // Under overload, an arrival counts as recent for this long.
  Duration max_recent_wait_{};
};

}  // namespace minitx
