#include "node/locking/lock_table.h"

namespace minitx {
namespace {

template <typename Visitor>
void visit_waiter_keys(const LockOwner& owner, Visitor visitor) {
  for (uint32_t index = 0; index < owner.accesses.size(); ++index) {
    const Access& access = owner.accesses[index];
    for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access); ++bucket) {
      visitor(std::tuple(bucket, owner.priority, index));
    }
  }
}

}  // namespace

LockOwner* LockTable::find_holder(std::span<const Access> accesses,
                                  bool include_reservations) const {
  return holders_.find_conflict(accesses, [&](const LockOwner& holder) {
    return include_reservations || !holder.is_reservation;
  });
}

bool LockTable::is_reserved(AccessList accesses) const {
  for (Access& access : accesses) access.mode = AccessMode::kWrite;
  return holders_.find_conflict(
             accesses, [](const LockOwner& holder) { return holder.is_reservation; }) != nullptr;
}

template <typename Predicate>
LockOwner* LockTable::find_waiter(uint64_t bucket, const Priority& priority,
                                  Predicate predicate) const {
  for (auto entry = waiters_.lower_bound({bucket, priority, 0}); entry != waiters_.begin();) {
    --entry;
    if (std::get<0>(entry->first) != bucket) break;
    if (predicate(entry->second->accesses[std::get<2>(entry->first)])) return entry->second;
  }
  return nullptr;
}

LockOwner* LockTable::find_older_waiter(const LockOwner& owner) const {
  if (waiters_.empty()) return nullptr;
  for (const Access& access : owner.accesses) {
    for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access); ++bucket) {
      const Access part = clip_to_bucket(access, bucket);
      LockOwner* waiter = find_waiter(
          bucket, owner.priority, [&](const Access& other) { return has_conflict(part, other); });
      if (waiter != nullptr) return waiter;
    }
  }
  return nullptr;
}

void LockTable::mark_awaited_bits(const Priority& older_than, uint64_t window_offset,
                                  std::span<uint8_t> window) const {
  find_waiter(window_offset / kBucketBytes, older_than, [&](const Access& access) {
    mark_accessed_bits(access, window_offset, window);
    return false;
  });
}

void LockTable::acquire_locks(LockOwner& owner, TimePoint now) {
  for (const Access& access : owner.accesses) holders_.insert_access(access, &owner);
  lock_count_ += owner.accesses.size();
  holder_count_ += owner.is_reservation ? 0 : 1;
  owner.state = LockOwner::State::kHolding;
  owner.hold_time = now;
  // An owner may lock less than it waited for: an allocate item keeps only the bits that it chose.
  wake_blocked_owners(owner);
}

void LockTable::enqueue_waiter(LockOwner& owner, LockOwner& blocker) {
  visit_waiter_keys(owner, [&](const WaiterKey& key) { waiters_.emplace(key, &owner); });
  owner.state = LockOwner::State::kWaiting;
  owner.blocker = &blocker;
  blocker.blocked_owners.push_back(&owner);
}

void LockTable::release_locks(LockOwner& owner) {
  if (owner.state == LockOwner::State::kHolding) {
    for (const Access& access : owner.accesses) holders_.remove_access(access, &owner);
    lock_count_ -= owner.accesses.size();
    holder_count_ -= owner.is_reservation ? 0 : 1;
    owner.state = LockOwner::State::kIdle;
  } else if (owner.state == LockOwner::State::kWaiting) {
    dequeue_waiter(owner);
  }
  wake_blocked_owners(owner);
}

LockOwner* LockTable::pop_ready_waiter() {
  if (ready_waiters_.empty()) return nullptr;
  LockOwner* owner = ready_waiters_.begin()->second;
  dequeue_waiter(*owner);
  return owner;
}

void LockTable::dequeue_waiter(LockOwner& owner) {
  visit_waiter_keys(owner, [&](const WaiterKey& key) { waiters_.erase(key); });
  if (owner.blocker == nullptr) {
    ready_waiters_.erase(owner.priority);
  } else {
    std::erase(std::exchange(owner.blocker, nullptr)->blocked_owners, &owner);
  }
  owner.state = LockOwner::State::kIdle;
}

void LockTable::wake_blocked_owners(LockOwner& owner) {
  for (LockOwner* waiter : owner.blocked_owners) {
    waiter->blocker = nullptr;
    ready_waiters_.emplace(waiter->priority, waiter);
  }
  owner.blocked_owners.clear();
}

const LockOwner* find_root_holder(const LockOwner& waiter) {
  const LockOwner* owner = &waiter;
  while (owner != nullptr && owner->state != LockOwner::State::kHolding) owner = owner->blocker;
  return owner;
}

}  // namespace minitx
