#include "node/locking/reservation_table.h"

#include <algorithm>
#include <array>

namespace minitx {
namespace {

// An unused reservation expires after kMinDuration plus this many times the usual delay of a use,
// which includes round trips, the session's own time, and the sync that a durable one awaits.
constexpr int kUseDelayFactor = 3;
constexpr Duration kMinDuration = 1ms;
constexpr Duration kMaxDuration = 100ms;
// A used entry tells others of its queue until the next reservation from there has arrived.
constexpr Duration kUsedRetentionTime = 5ms;

}  // namespace

void ReservationTable::enqueue_request(ReservationQueue::Waiter waiter) {
  if (const auto found = reservations_.find(get_key(waiter.priority));
      found != reservations_.end()) {
    waiter.use_delay = found->second->use_delay;
  }
  cancel_reservation(waiter.priority);
  queues_[waiter.offset].add_waiter(waiter);
  ready_queue_offsets_.insert(waiter.offset);
  on_release_();
}

void ReservationTable::remove_request(const Priority& priority, uint64_t offset) {
  const auto found = queues_.find(offset);
  if (found == queues_.end()) return;
  found->second.remove_waiter(priority);
  if (found->second.is_empty()) queues_.erase(found);
}

std::optional<AttemptId> ReservationTable::pop_granted_request() {
  while (!ready_queue_offsets_.empty()) {
    const uint64_t offset = *ready_queue_offsets_.begin();
    if (const auto found = queues_.find(offset); found != queues_.end()) {
      const ReservationQueue::Waiter waiter = found->second.choose_waiter(scheduler_.get_time());
      Reservation* blocker = find_blocker(found->second, waiter);
      if (blocker == nullptr) {
        found->second.record_grant(scheduler_.get_time());
        remove_request(waiter.priority, offset);
        if (waiter.reserves_offset) {
          Reservation& reservation = get_reservation(waiter.priority);
          reservation.is_from_local_queue = true;
          reservation.is_read_only = waiter.is_read_only;
          reservation.use_delay = waiter.use_delay;
          reserve_ranges(waiter.priority, {.offset = offset}, std::array{Access{offset, 1}});
        }
        return waiter.priority.attempt_id;
      }
      blocker->blocked_queue_offsets.insert(offset);
    }
    ready_queue_offsets_.erase(offset);
  }
  return std::nullopt;
}

ReservationTable::Reservation* ReservationTable::find_blocker(
    const ReservationQueue& queue, const ReservationQueue::Waiter& waiter) const {
  const Access access{waiter.offset, 1, AccessMode::kWrite};
  return index_.find_conflict({&access, 1}, [&](const Reservation& reservation) {
    if (waiter.is_read_only && reservation.is_read_only) return false;
    const bool is_predecessor =
        reservation.is_from_local_queue && reservation.queue.offset == waiter.offset;
    if (is_predecessor && waiter.reserves_offset && queue.may_grant_concurrently()) return false;
    return reservation.is_active && (is_predecessor || reservation.key < get_key(waiter.priority));
  });
}

ReservationQueue* ReservationTable::find_granting_queue(const Reservation& reservation) {
  const auto found = queues_.find(reservation.queue.offset);
  return reservation.is_from_local_queue && found != queues_.end() ? &found->second : nullptr;
}

ReservationTable::Reservation& ReservationTable::get_reservation(const Priority& priority) {
  std::unique_ptr<Reservation>& entry = reservations_[get_key(priority)];
  if (!entry) entry = std::make_unique<Reservation>(get_key(priority), scheduler_);
  return *entry;
}

void ReservationTable::reserve_ranges(const Priority& priority, const NodeAddress& queue,
                                      std::span<const Access> accesses) {
  Reservation& reservation = get_reservation(priority);
  if (!accesses.empty()) {
    remove_accesses(reservation);
    for (const Access& access : accesses) {
      reservation.accesses.push_back({access.offset, access.length, AccessMode::kRead});
    }
    merge_accesses(reservation.accesses, reservation.access_masks);
    for (const Access& access : reservation.accesses) index_.insert_access(access, &reservation);
  }
  reservation.queue = queue;
  reservation.is_active = true;
  reservation.start_time = scheduler_.get_time();
  const Duration use_delay = std::max(use_delay_.get_value(), reservation.use_delay);
  reservation.timer.start_after(std::min(kMinDuration + kUseDelayFactor * use_delay, kMaxDuration),
                                [this, &reservation] {
                                  if (auto* source = find_granting_queue(reservation))
                                    source->record_expiry();
                                  end_reservation(reservation, kMaxDuration);
                                  on_expiry_(reservation.key.second, reservation.start_time);
                                });
}

// A session that is slower than the others loses its first reservation. Its next request has the
// same name, and gets the time that this use took.
void ReservationTable::use_reservation(const Priority& priority) {
  const auto found = reservations_.find(get_key(priority));
  if (found == reservations_.end()) return;
  Reservation& reservation = *found->second;
  if (auto* queue = find_granting_queue(reservation)) queue->record_use();
  reservation.use_delay = scheduler_.get_time() - reservation.start_time;
  // A client that validates its cache now and then must not lengthen everyone's reservations.
  if (!reservation.is_read_only) use_delay_.add_sample(reservation.use_delay);
  end_reservation(reservation, reservation.is_active ? kUsedRetentionTime : kMaxDuration);
}

void ReservationTable::cancel_reservation(const Priority& priority) {
  remove_reservation(get_key(priority));
}

void ReservationTable::complete_reservation(const Priority& priority) {
  const auto found = reservations_.find(get_key(priority));
  if (found == reservations_.end()) return;
  if (auto* queue = find_granting_queue(*found->second)) queue->record_use();
  cancel_reservation(priority);
}

void ReservationTable::cancel_client_reservations(ClientId client_id) {
  std::vector<Key> keys;
  for (const auto& [key, reservation] : reservations_) {
    if (key.second == client_id) keys.push_back(key);
  }
  for (const Key& key : keys) remove_reservation(key);
}

void ReservationTable::remove_reservation(Key key) {
  const auto found = reservations_.find(key);
  if (found == reservations_.end()) return;
  Reservation& reservation = *found->second;
  end_reservation(reservation, {});
  remove_accesses(reservation);
  reservations_.erase(found);
}

void ReservationTable::remove_accesses(Reservation& reservation) {
  for (const Access& access : reservation.accesses) index_.remove_access(access, &reservation);
  reservation.accesses.clear();
  reservation.access_masks.clear();
}

void ReservationTable::end_reservation(Reservation& reservation, Duration retention_time) {
  reservation.is_active = false;
  reservation.timer.start_after(retention_time,
                                [this, key = reservation.key] { remove_reservation(key); });
  if (reservation.blocked_queue_offsets.empty()) return;
  ready_queue_offsets_.merge(std::exchange(reservation.blocked_queue_offsets, {}));
  on_release_();
}

std::optional<uint64_t> ReservationTable::find_older_reservation(
    const Priority& priority, std::span<const Access> accesses) const {
  if (index_.is_empty()) return std::nullopt;
  for (const Access& access : accesses) {
    const Reservation* older = index_.find_conflict({&access, 1}, [&](const Reservation& other) {
      return other.is_active && other.key < get_key(priority);
    });
    if (older == nullptr) continue;
    const Access& reserved = *std::ranges::find_if(
        older->accesses, [&](const Access& other) { return has_conflict(access, other); });
    return std::max(reserved.offset, access.offset);
  }
  return std::nullopt;
}

std::optional<NodeAddress> ReservationTable::find_recent_queue(uint64_t offset,
                                                               uint32_t length) const {
  std::optional<NodeAddress> lowest_queue;
  index_.find_conflict(
      std::array{Access{offset, length, AccessMode::kWrite}}, [&](const Reservation& reservation) {
        lowest_queue = std::min(lowest_queue.value_or(reservation.queue), reservation.queue);
        return false;
      });
  return lowest_queue;
}

}  // namespace minitx
