#include "fs/locks.h"

#include <algorithm>
#include <set>

#include "fs/liveness.h"
#include "fs/lock_ranges.h"
#include "fs/references.h"
#include "fs/sweeper.h"

namespace minitx::fs {
namespace {

constexpr Duration kMinPollDelay = std::chrono::milliseconds(1);
constexpr Duration kMaxPollDelay = std::chrono::milliseconds(8);
// From this poll on, a waiter asks the holder to pause before it takes the lock again.
constexpr uint32_t kPollCountBeforeWaiterFlag = 6;

OwnerKey get_owner_key(InodeId inode, const FileLock& lock) {
  return {inode.generation, lock.kind, lock.owner};
}

std::optional<Error> check_lock(const FileLock& lock) {
  if (lock.kind > LockKind::kClosing)
    return make_errno(EINVAL, "invalid lock kind={}", static_cast<int>(lock.kind));
  const bool is_whole_file = lock.first_offset == 0 && lock.last_offset == kMaxLockOffset;
  if (lock.first_offset <= lock.last_offset && lock.last_offset <= kMaxLockOffset &&
      (lock.kind == LockKind::kRange || is_whole_file)) {
    return std::nullopt;
  }
  return make_errno(
      EINVAL, "invalid lock range: first_offset={} last_offset={} limit={} is_whole_file={}",
      lock.first_offset, lock.last_offset, kMaxLockOffset, lock.kind != LockKind::kRange);
}

// Returns the first of `locks` that conflicts with `request` by the owner of `token`, and erases
// the abandoned ones that precede it.
Task<std::optional<FileLock>> find_conflict(Transaction& transaction,
                                            std::vector<StoredReference>& locks, uint64_t token,
                                            const FileLock& request) {
  Volume& volume = transaction.get_volume();
  const auto is_conflict = [&](const StoredReference& lock) {
    return lock.reference.token != token && are_conflicting(decode_lock(lock.reference), request);
  };
  while (true) {
    const auto found = std::find_if(locks.begin(), locks.end(), is_conflict);
    if (found == locks.end()) co_return std::nullopt;
    const Reference holder = found->reference;
    const bool is_released = co_await is_abandoned(volume, holder, transaction.get_deadline());
    if (!is_released) {
      for (const StoredReference& lock : locks) {
        if (is_conflict(lock)) watch_client(volume, lock.reference.client);
      }
      FileLock conflict = decode_lock(holder);
      if (!volume.state.owns_record(holder.client)) conflict.process_id = 0;
      co_return conflict;
    }
    std::erase_if(locks, [&](const auto& lock) { return lock.reference.has_same_owner(holder); });
  }
}

// Erases the locks of `owner` that are not in `ranges` from `locks`, and returns the missing ones.
std::vector<Reference> replace_ranges(std::vector<StoredReference>& locks, const Reference& owner,
                                      const std::vector<FileLock>& ranges) {
  const auto get_key = [](const FileLock& lock) {
    return std::tuple(lock.first_offset, lock.last_offset, lock.mode);
  };
  std::set<decltype(get_key(ranges[0]))> missing;
  for (const FileLock& range : ranges) missing.insert(get_key(range));
  std::erase_if(locks, [&](const StoredReference& lock) {
    return lock.reference.token == owner.token &&
           (lock.reference.client != owner.client ||
            lock.reference.lock_version != owner.lock_version ||
            missing.erase(get_key(decode_lock(lock.reference))) == 0);
  });
  std::vector<Reference> added;
  for (const FileLock& range : ranges) {
    if (missing.contains(get_key(range))) added.push_back(encode_lock(owner, range));
  }
  return added;
}

// Stores `ranges`, which result from `request`, as the locks of `holder`.
Task<> store_ranges(Transaction& transaction, InodeId id, const OwnerLocks& holder,
                    const FileLock& request, const std::vector<FileLock>& ranges,
                    Attributes* attributes = nullptr) {
  const uint64_t token = holder.token.get_value();
  Volume& volume = transaction.get_volume();
  transaction.require_durable_result();
  transaction.mark_as_lock_change();
  if (!holder.ranges.empty()) co_await fence_unknown_updates(volume, transaction.get_deadline());
  const Inode inode = co_await load_referable_inode(transaction, id);
  const ClientId client =
      co_await register_lock_client(volume, id.get_node_id(), transaction.get_deadline());
  const std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
  std::vector<StoredReference> kept = locks;
  const std::optional<FileLock> conflict =
      co_await find_conflict(transaction, kept, token, request);
  if (conflict) {
    co_return make_errno(EAGAIN, "range is locked: inode_number={} first_offset={} last_offset={}",
                         id.number, conflict->first_offset, conflict->last_offset);
  }
  const Reference owner = {.client = client,
                           .token = token,
                           .inode = get_inode_address(id),
                           .lock_version = holder.version};
  const std::vector<Reference> added = replace_ranges(kept, owner, ranges);
  co_await store_locks(transaction, id, inode, locks, std::move(kept), added);
  const bool is_unlock = request.mode == LockMode::kUnlocked;
  if (is_unlock) {
    const Address flag = MINITX_INODE_FIELD(id, flags).get_address();
    transaction.read(flag, sizeof(inode.flags));
    transaction.write_uncached(flag, view_bytes(uint8_t{0}), view_bytes(kLockWaiterFlag));
  } else {
    transaction.mark_as_cancellable();
  }
  std::vector<Bytes> reads;
  co_await commit_with_attributes(transaction, id, attributes, &reads);
  if (is_unlock && (parse_bytes<uint8_t>(reads[0]) & kLockWaiterFlag) != 0) {
    volume.state.contended_generation = id.generation;
  }
  if (volume.state.get_lock_id() != client) {
    // The record has expired or been replaced meanwhile, so the stored locks are abandoned.
    request_repair(volume);
    co_return make_restart();
  }
  co_return kDone;
}

Task<> set_waiter_flag(Transaction& transaction, InodeId id) {
  co_await expect_live_inode(transaction, id);
  transaction.write_uncached(MINITX_INODE_FIELD(id, flags).get_address(),
                             view_bytes(kLockWaiterFlag), view_bytes(kLockWaiterFlag));
  co_await transaction.commit();
  co_return kDone;
}

Task<std::optional<FileLock>> read_conflict(Transaction& transaction, InodeId id, uint64_t token,
                                            const FileLock& request) {
  const Inode inode = co_await load_inode(transaction, id);
  std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
  const auto conflict = co_await find_conflict(transaction, locks, token, request);
  co_await transaction.commit();
  co_return conflict;
}

Task<> remove_abandoned_locks(Transaction& transaction, InodeId id, uint64_t token) {
  transaction.omit_fence();
  co_await fence_unknown_updates(transaction.get_volume());
  const Inode inode = co_await load_inode(transaction, id);
  const std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
  std::vector<StoredReference> kept = locks;
  std::erase_if(kept, [token](const auto& lock) { return lock.reference.token == token; });
  const std::vector<Reference> added;
  co_await store_locks(transaction, id, inode, locks, std::move(kept), added);
  co_await transaction.commit();
  co_return kDone;
}

// Unlike a repair, this needs no unrelated node.
Task<> repeat_unlock(Volume& volume, InodeId inode, uint64_t token) {
  constexpr int kAttemptsPerClientTimeout = 10;
  const auto stage = [=](Transaction& transaction) {
    return remove_abandoned_locks(transaction, inode, token);
  };
  while (true) {
    co_await volume.channel.sleep_for(volume.options.client_timeout / kAttemptsPerClientTimeout);
    const Result<> removed = co_await run_transaction(volume, stage).capture();
    const int number = removed.error().number;
    if (number != ETIMEDOUT && number != EINPROGRESS) co_return kDone;
  }
}

// Precondition: the caller holds the inode's key of ClientState::lock_mutex.
Task<> apply_request(Volume& volume, InodeId inode, FileLock lock, Attributes* attributes,
                     Deadline deadline) {
  if (auto error = check_lock(lock)) co_return *error;
  ClientState& state = volume.state;
  const OwnerKey key = get_owner_key(inode, lock);
  const bool is_unlock = lock.mode == LockMode::kUnlocked;
  if (!state.locks.contains(key)) {
    if (is_unlock) co_return kDone;
    state.locks.emplace(key, OwnerLocks{inode, make_token(volume)});
  }
  OwnerLocks& owner = state.locks.at(key);
  const std::vector<FileLock> ranges = apply_lock(owner.ranges, lock);
  const auto stage = [&](Transaction& transaction) {
    return store_ranges(transaction, inode, owner, lock, ranges, attributes);
  };
  Result<> stored = kDone;
  if (state.lost_owners.empty()) {
    stored = co_await run_transaction(volume, stage, deadline).capture();
  } else {
    stored = make_lost_locks_error(volume);
  }

  if (stored.ok()) owner.stored_version = owner.version;
  if (stored.error().number == EINPROGRESS) {
    // The stored ranges may be the old or the new ones, so the owner keeps what both have.
    owner.ranges = weaken_locks(owner.ranges, lock);
    ++owner.version;
    request_repair(volume);
  }
  if (stored.ok() || (is_unlock && (ranges.empty() || state.lost_owners.contains(key)))) {
    owner.ranges = ranges;
  }
  if (owner.ranges.empty()) {
    if (state.lost_owners.erase(key) > 0 || (is_unlock && !stored.ok())) request_repair(volume);
    if (stored.error().number == ETIMEDOUT || stored.error().number == EINPROGRESS) {
      const uint64_t token = owner.token.get_value();
      state.tasks.start(token, repeat_unlock(volume, inode, token));
    }
    state.locks.erase(key);
  }
  if (!stored.ok()) co_return stored.error();
  co_return kDone;
}

Task<> poll_once(Volume& volume, InodeId inode, FileLock lock, Attributes* attributes) {
  const Deadline deadline = volume.channel.make_deadline();
  // One guard covers both steps, so the unlock cannot undo a grant to another waiter of the owner.
  const KeyedMutex::Guard guard = co_await volume.state.lock_mutex.acquire(inode.generation);
  const Result<> locked =
      co_await apply_request(volume, inode, lock, attributes, deadline).capture();
  if (locked.ok()) co_return kDone;
  // Otherwise two owners that both convert a shared lock would wait for each other.
  if (locked.error().number == EAGAIN && lock.kind != LockKind::kRange) {
    lock.mode = LockMode::kUnlocked;
    const Result<> unlocked =
        co_await apply_request(volume, inode, lock, nullptr, deadline).capture();
    if (!unlocked.ok()) co_return unlocked.error();
  }
  co_return locked.error();
}

}  // namespace

Task<> change_lock(Volume& volume, InodeId inode, FileLock lock, Attributes* attributes) {
  const Deadline deadline = volume.channel.make_deadline();
  const KeyedMutex::Guard guard = co_await volume.state.lock_mutex.acquire(inode.generation);
  const Result<> changed =
      co_await apply_request(volume, inode, lock, attributes, deadline).capture();
  if (!changed.ok()) co_return changed.error();
  co_return kDone;
}

Task<> restore_locks(Volume& volume, OwnerKey key) {
  ClientState& state = volume.state;
  const Deadline deadline = volume.channel.make_deadline();
  const KeyedMutex::Guard guard = co_await state.lock_mutex.acquire(std::get<0>(key));
  if (!state.locks.contains(key) || state.lost_owners.contains(key)) co_return kDone;
  OwnerLocks& owner = state.locks.at(key);
  const FileLock unlock = {.kind = std::get<LockKind>(key)};
  const auto stage = [&](Transaction& transaction) {
    return store_ranges(transaction, owner.inode, owner, unlock, owner.ranges);
  };
  const Result<> stored = co_await run_transaction(volume, stage, deadline).capture();
  if (!stored.ok()) co_return stored.error();
  owner.stored_version = owner.version;
  co_return kDone;
}

Task<> drop_locks(Volume& volume, OwnerKey key) {
  ClientState& state = volume.state;
  const KeyedMutex::Guard guard = co_await state.lock_mutex.acquire(std::get<0>(key));
  const auto owner = state.locks.extract(key);
  if (owner.empty()) co_return kDone;
  const auto stage = [&](Transaction& transaction) {
    return remove_abandoned_locks(transaction, owner.mapped().inode,
                                  owner.mapped().token.get_value());
  };
  co_return co_await run_transaction(volume, stage);
}

Task<> poll_for_lock(Volume& volume, InodeId inode, FileLock lock,
                     std::function<bool()> is_cancelled, Attributes* attributes) {
  ClientState& state = volume.state;
  const OwnerKey key = get_owner_key(inode, lock);
  if (lock.mode != LockMode::kUnlocked && !state.locks.contains(key) &&
      state.contended_generation == inode.generation) {
    state.contended_generation = 0;
    co_await volume.channel.sleep_for(2 * kMaxPollDelay);
  }
  const auto flag_stage = [=](Transaction& transaction) {
    return set_waiter_flag(transaction, inode);
  };
  Duration delay = kMinPollDelay;
  for (uint32_t poll_count = 1;; ++poll_count) {
    const Result<> locked = co_await poll_once(volume, inode, lock, attributes).capture();
    if (locked.ok()) co_return kDone;
    if (locked.error().number != EAGAIN) co_return locked.error();
    if (poll_count >= kPollCountBeforeWaiterFlag) co_await run_transaction(volume, flag_stage);
    co_await volume.channel.sleep_for(delay);
    delay = std::min(delay * 2, kMaxPollDelay);
    if (is_cancelled && is_cancelled()) {
      co_return make_errno(EINTR, "wait for a lock was cancelled: inode_number={}", inode.number);
    }
  }
}

Task<std::optional<FileLock>> find_lock_conflict(Volume& volume, InodeId inode, FileLock lock) {
  if (auto error = check_lock(lock)) co_return *error;
  ClientState& state = volume.state;
  const Deadline deadline = volume.channel.make_deadline();
  const KeyedMutex::Guard guard = co_await state.lock_mutex.acquire(inode.generation);
  const OwnerKey key = get_owner_key(inode, lock);
  const uint64_t token = state.locks.contains(key) ? state.locks.at(key).token.get_value() : 0;
  const auto stage = [&](Transaction& transaction) {
    return read_conflict(transaction, inode, token, lock);
  };
  const auto conflict = co_await run_transaction(volume, stage, deadline).capture();
  if (!conflict.ok()) co_return conflict.error();
  co_return *conflict;
}

}  // namespace minitx::fs
