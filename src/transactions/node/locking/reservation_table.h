// The reservations of one memory node, and the requests that wait for one.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <optional>

#include "env/scheduler.h"
#include "node/locking/access_merging.h"
#include "node/locking/range_index.h"
#include "node/locking/reservation_queue.h"

namespace minitx {

// A reservation keeps younger updates from modifying some ranges, so that a client can show their
// bytes to a session and then commit the session's retry. It only schedules, and protects no data.
//
// The Priority of a request, without its sequence, names its reservations on all nodes and orders
// them. Reservations may overlap, and an update yields only to older ones. It then leaves the node
// with all its locks, and waits in a queue here without any. So nothing waits while it holds a
// reservation or a lock that an older request needs, and the oldest request always proceeds.
class ReservationTable {
 public:
  using ExpiryCallback = absl::AnyInvocable<void(ClientId, TimePoint grant_time)>;

  // `on_release` is called when pop_granted_request may have a request. It must not call back.
  // `on_expiry` is called from a timer, after a reservation of `grant_time` has ended unused.
  ReservationTable(Scheduler& scheduler, Task on_release, ExpiryCallback on_expiry)
      : scheduler_(scheduler),
        on_release_(std::move(on_release)),
        on_expiry_(std::move(on_expiry)) {}

  // Adds a request to the queue of `waiter.offset`. Ends any reservation of the same name.
  void enqueue_request(ReservationQueue::Waiter waiter);
  // Does nothing if the request is not in the queue of `offset`.
  void remove_request(const Priority& priority, uint64_t offset);
  // Removes a request from its queue, and reserves the byte at its offset if it asks for that.
  // The queue then waits until that reservation ends, except that read-only requests share it,
  // and except after a series of expiries.
  std::optional<AttemptId> pop_granted_request();

  // Creates the reservation if necessary, and restarts its timeout. The whole ranges of `accesses`,
  // if there are any, replace its ranges.
  void reserve_ranges(const Priority& priority, const NodeAddress& queue,
                      std::span<const Access> accesses);
  // Both end the reservation, if any. The first means that its retry has arrived.
  void use_reservation(const Priority& priority);
  void cancel_reservation(const Priority& priority);
  // Like cancel_reservation, for a request that has committed at its grant.
  void complete_reservation(const Priority& priority);
  void cancel_client_reservations(ClientId client_id);

  // Returns the offset of a range that an older request has reserved and `accesses` modify.
  std::optional<uint64_t> find_older_reservation(const Priority& priority,
                                                 std::span<const Access> accesses) const;
  // Returns where a current or recent reservation of the range was requested, on any node.
  std::optional<NodeAddress> find_recent_queue(uint64_t offset, uint32_t length) const;

 private:
  using Key = std::pair<Duration, ClientId>;

  struct Reservation {
    Reservation(Key name, Scheduler& scheduler) : key(name), timer(scheduler) {}
    const Key key;
    AccessList accesses;  // Reads.
    AccessMasks access_masks;
    NodeAddress queue;
    bool is_from_local_queue = false;
    bool is_read_only = false;
    // False once it is used or has expired. The entry then remains for a while.
    bool is_active = false;
    absl::btree_set<uint64_t> blocked_queue_offsets;
    TimePoint start_time;
    Duration use_delay{};  // From `start_time` to the last use under this name.
    Timer timer;
  };

  static Key get_key(const Priority& priority) {
    return {priority.start_time, priority.attempt_id.client_id};
  }
  Reservation& get_reservation(const Priority& priority);
  Reservation* find_blocker(const ReservationQueue& queue,
                            const ReservationQueue::Waiter& waiter) const;
  // Returns nullptr unless the queue that granted `reservation` is on this node and has waiters.
  ReservationQueue* find_granting_queue(const Reservation& reservation);
  void end_reservation(Reservation& reservation, Duration retention_time);
  void remove_reservation(Key key);
  void remove_accesses(Reservation& reservation);

  Scheduler& scheduler_;
  Task on_release_;
  ExpiryCallback on_expiry_;
  absl::btree_map<Key, std::unique_ptr<Reservation>> reservations_;
  RangeIndex<Reservation> index_;
  absl::btree_map<uint64_t, ReservationQueue> queues_;  // By offset. None is empty.
  // The queues that no reservation is known to block.
  absl::btree_set<uint64_t> ready_queue_offsets_;
  SmoothedDuration use_delay_{1ms};
};

}  // namespace minitx
