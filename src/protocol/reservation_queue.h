// The order in which the waiters for one range get their reservations, in a node and in a client.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "protocol/transaction_messages.h"

namespace minitx {

// The longest time for which one request can keep the next one of its queue waiting.
inline constexpr Duration kMaxReservationDuration = 100ms;

// The oldest waiter goes first, so that none starves. If the queue is too long to serve within its
// waiters' timeouts, that order would give each reservation to a request that is about to expire.
// The queue is then overloaded, and serves the recent arrivals first.
//
// A node sees only one waiter of each client. While a client's own queue is overloaded, the node
// serves in the order of arrival, so that the clients get equal shares, and their backlogs last.
class ReservationQueue {
 public:
  struct Waiter {
    Priority priority;
    uint64_t offset = 0;
    bool reserves_offset = false;
    // False if its update has several participants, where a retry without a reservation is costly.
    bool is_releasable = false;
    ClientQueueState client_queue_state = ClientQueueState::kNormal;
    TimePoint arrival_time;
    Duration timeout;                  // From `arrival_time`.
    Duration use_delay{};              // For the ReservationTable.
    uint64_t earlier_grant_count = 0;  // Set by add_waiter.
  };

  bool is_empty() const { return waiters_.empty(); }
  void add_waiter(Waiter waiter);
  // Does nothing if no waiter has `priority`.
  void remove_waiter(const Priority& priority);
  // Precondition: !is_empty().
  const Waiter& choose_waiter(TimePoint now);
  void record_grant() { ++grant_count_; }
  // The losers of a race may have no reason to retry, and each would block the queue until its
  // reservation expires. After consecutive unused reservations, the queue therefore releases
  // waiters without one, in batches that grow until a reservation is used.
  // Precondition: !is_empty().
  void record_unused_reservation();
  void record_used_reservation() { batch_size_ = remaining_release_count_ = 0; }
  // Returns whether the next waiter runs at once, without a reservation.
  bool take_release();
  // Returns what a client tells the node about a request that has waited here for `wait`.
  ClientQueueState get_state(TimePoint now, Duration wait) const;

 private:
  void detect_overload(TimePoint now);

  absl::btree_map<Priority, Waiter> waiters_;
  absl::btree_set<std::pair<TimePoint, Priority>> arrivals_;  // A client's backlog is first.
  uint64_t grant_count_ = 0;
  size_t batch_size_ = 0;  // Includes the one waiter that gets a reservation.
  size_t remaining_release_count_ = 0;
  TimePoint client_overload_end_time_ = TimePoint::min();
  TimePoint overload_end_time_ = TimePoint::min();
  // Under overload, an arrival counts as recent for this long.
  Duration max_recent_wait_{};
};

}  // namespace minitx
