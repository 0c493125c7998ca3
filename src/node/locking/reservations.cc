#include "node/locking/reservations.h"

namespace minitx {
namespace {

constexpr Duration kMaxReservationDuration = 100ms;

}  // namespace

void Reservations::reserve_ranges(const Key& key, std::span<const Access> accesses,
                                  Duration duration, const DependencyVector& vector) {
  release_reservation(key);
  auto reservation = std::make_unique<Reservation>(scheduler_);
  reservation->owner.is_reservation = true;
  for (const Access& access : accesses) {
    reservation->owner.accesses.push_back({access.offset, access.length, AccessMode::kRead});
  }
  locks_.acquire_locks(reservation->owner, scheduler_.get_time());
  reservation->duration = duration;
  reservation->max_expiry_time = scheduler_.get_time() + kMaxReservationDuration;
  reservation->vector = vector;
  schedule_expiry(key, *reservation);
  reservations_.emplace(key, std::move(reservation));
}

void Reservations::schedule_expiry(const Key& key, Reservation& reservation) {
  durability_.prune_vector(reservation.vector);
  TimePoint expiry_time = reservation.max_expiry_time;
  if (reservation.vector.empty()) {
    expiry_time = std::min(expiry_time, scheduler_.get_time() + reservation.duration);
  } else {
    point_waiters_.add_waiter(reservation.vector.front(), key);
  }
  reservation.timer.start_at(expiry_time, [this, key] {
    release_reservation(key);
    on_expiry_();
  });
}

void Reservations::handle_persisted_lsn(NodeId node_id) {
  while (const auto key =
             point_waiters_.pop_waiter(node_id, durability_.get_persisted_lsn(node_id))) {
    Reservation& reservation = *reservations_.at(*key);
    // A lost point is never pruned, and would be popped again.
    if (durability_.is_lost(reservation.vector)) reservation.vector.clear();
    schedule_expiry(*key, reservation);
  }
}

bool Reservations::release_reservation(const Key& key) {
  const auto found = reservations_.find(key);
  if (found == reservations_.end()) return false;
  Reservation& reservation = *found->second;
  if (!reservation.vector.empty()) point_waiters_.remove_waiter(reservation.vector.front(), key);
  locks_.release_locks(reservation.owner);
  reservations_.erase(found);
  return true;
}

void Reservations::release_client_reservations(ClientId client_id) {
  while (true) {
    const auto entry = reservations_.lower_bound({client_id, 0});
    if (entry == reservations_.end() || entry->first.first != client_id) return;
    release_reservation(Key(entry->first));
  }
}

}  // namespace minitx
