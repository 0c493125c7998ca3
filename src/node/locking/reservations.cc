#include "node/locking/reservations.h"

namespace minitx {
namespace {

constexpr Duration kMaxReservationDuration = 100ms;

}  // namespace

void Reservations::reserve_ranges(const Key& key, std::span<const Access> accesses,
                                  Duration duration) {
  release_reservation(key);
  auto reservation = std::make_unique<Reservation>(scheduler_);
  reservation->owner.is_reservation = true;
  for (const Access& access : accesses) {
    reservation->owner.accesses.push_back({access.offset, access.length, AccessMode::kRead});
  }
  locks_.acquire_locks(reservation->owner, scheduler_.get_time());
  reservation->timer.start_after(std::min(duration, kMaxReservationDuration), [this, key] {
    release_reservation(key);
    on_expiry_();
  });
  reservations_.emplace(key, std::move(reservation));
}

bool Reservations::release_reservation(const Key& key) {
  const auto found = reservations_.find(key);
  if (found == reservations_.end()) return false;
  locks_.release_locks(found->second->owner);
  reservations_.erase(found);
  return true;
}

void Reservations::release_client_reservations(ClientId client_id) {
  auto entry = reservations_.lower_bound({client_id, 0});
  while (entry != reservations_.end() && entry->first.first == client_id) {
    locks_.release_locks(entry->second->owner);
    entry = reservations_.erase(entry);
  }
}

}  // namespace minitx
