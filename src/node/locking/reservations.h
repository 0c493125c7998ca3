// Turns at a contended range, for sessions that retry a failed compare.
#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <utility>

#include "node/locking/lock_table.h"
#include "protocol/point_waiters.h"

namespace minitx {

// A reservation is a brief read lock on the ranges whose current bytes a session was just told.
// Writers queue behind it, so the session's next attempt finds the bytes unchanged.
class Reservations {
 public:
  using Key = std::pair<ClientId, SessionId>;

  // `on_expiry` runs after a reservation has expired and released its locks.
  Reservations(LockTable& locks, const DurabilityTable& durability, Scheduler& scheduler,
               Task on_expiry)
      : locks_(locks),
        durability_(durability),
        scheduler_(scheduler),
        on_expiry_(std::move(on_expiry)) {}

  bool has_reservation(const Key& key) const { return reservations_.contains(key); }
  // Replaces the session's reservation. Ignores the masks and modes of `accesses`. `duration`
  // starts once the points of `vector` are persisted, because a session that asks for durable
  // results gets the bytes only then.
  void reserve_ranges(const Key& key, std::span<const Access> accesses, Duration duration,
                      const DependencyVector& vector = {});
  // Returns false if the session has none.
  bool release_reservation(const Key& key);
  void release_client_reservations(ClientId client_id);
  void handle_persisted_lsn(NodeId node_id);

 private:
  struct Reservation {
    explicit Reservation(Scheduler& scheduler) : timer(scheduler) {}
    LockOwner owner;
    Duration duration{};
    // The reservation ends at this time even if `vector` is not persisted.
    TimePoint max_expiry_time;
    // The unpersisted points. The first is in point_waiters_.
    DependencyVector vector;
    Timer timer;
  };

  // Precondition: `reservation` is not in point_waiters_.
  void schedule_expiry(const Key& key, Reservation& reservation);

  LockTable& locks_;
  const DurabilityTable& durability_;
  Scheduler& scheduler_;
  Task on_expiry_;
  absl::btree_map<Key, std::unique_ptr<Reservation>> reservations_;
  PointWaiters<Key> point_waiters_;
};

}  // namespace minitx
