#include "node/locking/lock_table.h"

#include <absl/container/flat_hash_set.h>

#include <functional>

namespace minitx {
namespace {

constexpr QueuePosition kFirstPosition{Duration::min(), {Duration::min(), {}}};
constexpr uint64_t kMaxShortBytes = sizeof(uint64_t);
constexpr uint64_t kMixedGroup = 0;
constexpr uint64_t kUnmaskedFlag = 1 << 2;
constexpr uint64_t kBatchedFlag = 1 << 3;

// Returns the lowest group of the short accesses whose end is at least `relative_end`.
uint64_t get_first_short_group(uint64_t relative_end) {
  return uint64_t{1} << 63 | relative_end << 32;
}

// The accesses of an unmasked group are interchangeable inside `bucket`. An integer that is added
// to or maximized is too short to be clipped.
uint64_t get_group(const Access& access, uint64_t bucket) {
  const Access part = clip_to_bucket(access, bucket);
  const uint64_t relative_end = part.get_end() - bucket * kBucketBytes;
  const bool is_short = part.length <= kMaxShortBytes;
  if (part.mask != nullptr) return is_short ? get_first_short_group(relative_end) : kMixedGroup;
  return (is_short ? get_first_short_group(relative_end) : relative_end << 32) |
         uint64_t{part.length} << 8 | kUnmaskedFlag | static_cast<uint8_t>(part.mode);
}

std::pair<bool, QueuePosition> get_ready_key(const LockOwner& owner) {
  return {!owner.is_lock_free_read, owner.get_position()};
}

}  // namespace

template <typename Visitor>
void LockTable::visit_waiter_keys(const LockOwner& owner, Visitor visitor) {
  const uint64_t flag = owner.is_batched ? kBatchedFlag : 0;
  for (uint32_t index = 0; index < owner.accesses.size(); ++index) {
    const Access& access = owner.accesses[index];
    for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access); ++bucket) {
      visitor(bucket, WaiterKey{get_group(access, bucket) | flag, owner.get_position(), index});
    }
  }
}

LockOwner* LockTable::find_holder(std::span<const Access> accesses) const {
  return holders_.find_conflict(accesses, [](const LockOwner&) { return true; });
}

bool LockTable::has_stalled_holder(std::span<const Access> accesses) const {
  return holders_.find_conflict(accesses, std::mem_fn(&LockOwner::is_stalled)) != nullptr;
}

template <typename Predicate>
LockOwner* LockTable::find_waiter(uint64_t bucket, const Access& part,
                                  const QueuePosition& end_position, Predicate predicate) const {
  const auto found = waiters_.find(bucket);
  if (found == waiters_.end()) return nullptr;
  const auto& waiters = found->second;
  const uint64_t bucket_offset = bucket * kBucketBytes;
  const uint64_t begin = std::max(part.offset, bucket_offset) - bucket_offset;
  const uint64_t end = part.get_end() - bucket_offset;
  const auto find_group = [&](uint64_t group) {
    return waiters.lower_bound({group, kFirstPosition, 0});
  };
  LockOwner* last_waiter = nullptr;
  for (auto first = waiters.begin(); first != waiters.end();) {
    const uint64_t group = first->first.group;
    if (group >= get_first_short_group(end + kMaxShortBytes)) break;
    if (group >= get_first_short_group(0) && group < get_first_short_group(begin + 1)) {
      first = find_group(get_first_short_group(begin + 1));
      continue;
    }
    for (auto entry = waiters.lower_bound({group, end_position, 0}); entry != first;) {
      --entry;
      if (last_waiter != nullptr && entry->first.position < last_waiter->get_position()) break;
      const bool is_accepted =
          predicate(*entry->second, entry->second->accesses[entry->first.access_index]);
      if (is_accepted) last_waiter = entry->second;
      if (is_accepted || (group & kUnmaskedFlag) != 0) break;
    }
    first = find_group(group + 1);
  }
  return last_waiter;
}

template <typename Filter>
LockOwner* LockTable::find_conflicting_waiter(const LockOwner& owner, Filter filter) const {
  for (const Access& access : owner.accesses) {
    for (uint64_t bucket = get_first_bucket(access); bucket <= get_last_bucket(access); ++bucket) {
      const Access part = clip_to_bucket(access, bucket);
      LockOwner* waiter = find_waiter(bucket, part, owner.get_position(),
                                      [&](const LockOwner& other, const Access& other_access) {
                                        return has_conflict(part, other_access) && filter(other);
                                      });
      if (waiter != nullptr) return waiter;
    }
  }
  return nullptr;
}

LockOwner* LockTable::find_earlier_waiter(const LockOwner& owner) const {
  if (waiters_.empty()) return nullptr;
  return find_conflicting_waiter(owner, [](const LockOwner&) { return true; });
}

LockOwner* LockTable::find_batched_waiter(const LockOwner& owner) const {
  if (batched_waiter_count_ == 0) return nullptr;
  return find_conflicting_waiter(owner, std::mem_fn(&LockOwner::is_batched));
}

LockOwner* LockTable::find_unstalled_waiter(const LockOwner& owner) const {
  if (stalled_holder_count_ == 0) return find_earlier_waiter(owner);
  // The waiters share their chains, so each is walked once.
  absl::flat_hash_set<const LockOwner*> stalled_waiters;
  return find_conflicting_waiter(owner, [&](const LockOwner& waiter) {
    const LockOwner* root = &waiter;
    while (root != nullptr && root->state != LockOwner::State::kHolding &&
           !stalled_waiters.contains(root)) {
      root = root->blocker;
    }
    if (root == nullptr || (root->state == LockOwner::State::kHolding && !root->is_stalled))
      return true;
    for (const LockOwner* member = &waiter; member != root; member = member->blocker) {
      stalled_waiters.insert(member);
    }
    return false;
  });
}

void LockTable::mark_awaited_bits(const QueuePosition& end_position, uint64_t window_offset,
                                  std::span<uint8_t> window) const {
  const Access part{window_offset, static_cast<uint32_t>(window.size())};
  find_waiter(window_offset / kBucketBytes, part, end_position,
              [&](const LockOwner&, const Access& access) {
                mark_accessed_bits(access, window_offset, window);
                return false;
              });
}

void LockTable::acquire_locks(LockOwner& owner, TimePoint now) {
  for (const Access& access : owner.accesses) holders_.insert_access(access, &owner);
  lock_count_ += owner.accesses.size();
  ++holder_count_;
  owner.state = LockOwner::State::kHolding;
  owner.is_stalled = false;
  owner.hold_time = now;
  // An owner may lock less than it waited for: an allocate item keeps only the bits that it chose.
  wake_blocked_owners(owner);
}

void LockTable::enqueue_waiter(LockOwner& owner, LockOwner& blocker) {
  visit_waiter_keys(
      owner, [&](uint64_t bucket, const WaiterKey& key) { waiters_[bucket].emplace(key, &owner); });
  batched_waiter_count_ += owner.is_batched ? 1 : 0;
  owner.state = LockOwner::State::kWaiting;
  owner.blocker = &blocker;
  owner.blocked_index = blocker.blocked_owners.size();
  blocker.blocked_owners.push_back(&owner);
}

void LockTable::release_locks(LockOwner& owner) {
  if (owner.state == LockOwner::State::kHolding) {
    for (auto access = owner.accesses.rbegin(); access != owner.accesses.rend(); ++access) {
      holders_.remove_access(*access, &owner);
    }
    lock_count_ -= owner.accesses.size();
    --holder_count_;
    stalled_holder_count_ -= owner.is_stalled ? 1 : 0;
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

void LockTable::mark_stalled(LockOwner& holder) {
  stalled_holder_count_ += std::exchange(holder.is_stalled, true) ? 0 : 1;
  for (std::vector<LockOwner*> owners = {&holder}; !owners.empty();) {
    LockOwner& owner = *owners.back();
    owners.pop_back();
    owners.insert(owners.end(), owner.blocked_owners.begin(), owner.blocked_owners.end());
    wake_blocked_owners(owner);
  }
}

void LockTable::dequeue_waiter(LockOwner& owner) {
  visit_waiter_keys(owner, [&](uint64_t bucket, const WaiterKey& key) {
    const auto found = waiters_.find(bucket);
    found->second.erase(key);
    if (found->second.empty()) waiters_.erase(found);
  });
  batched_waiter_count_ -= owner.is_batched ? 1 : 0;
  if (owner.blocker == nullptr) {
    ready_waiters_.erase(get_ready_key(owner));
  } else {
    std::vector<LockOwner*>& owners = std::exchange(owner.blocker, nullptr)->blocked_owners;
    owners.back()->blocked_index = owner.blocked_index;
    owners[owner.blocked_index] = owners.back();
    owners.pop_back();
  }
  owner.state = LockOwner::State::kIdle;
}

void LockTable::wake_blocked_owners(LockOwner& owner) {
  for (LockOwner* waiter : owner.blocked_owners) {
    waiter->blocker = nullptr;
    ready_waiters_.emplace(get_ready_key(*waiter), waiter);
  }
  owner.blocked_owners.clear();
}

const LockOwner* find_root_holder(const LockOwner& waiter) {
  const LockOwner* owner = &waiter;
  while (owner != nullptr && owner->state != LockOwner::State::kHolding) owner = owner->blocker;
  return owner;
}

}  // namespace minitx
