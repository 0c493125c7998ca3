#include "fs/lock_waits.h"

#include <algorithm>

#include "fs/lock_ranges.h"
#include "fs/references.h"

namespace minitx::fs {
namespace {

// By token.
using HeldInodes = absl::flat_hash_map<uint64_t, InodeId>;

// A record can be reused for another lock, also by the same owner.
uint64_t compute_digest(const Reference& lock) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t digest = lock.token;
  for (const uint64_t value : {lock.first_offset, lock.last_offset, uint64_t{lock.is_exclusive}}) {
    digest = digest * kMultiplier + value;
  }
  return digest;
}

const Reference* find_wait(const std::vector<StoredReference>& locks, uint64_t token) {
  const auto found = std::ranges::find_if(locks, [token](const StoredReference& lock) {
    return lock.reference.kind == StateKind::kLockWait && lock.reference.token == token;
  });
  return found != locks.end() ? &found->reference : nullptr;
}

// Returns whether the owner of `blocker` waits for one of `held`, directly or through others.
Task<bool> reaches_held_lock(Transaction& transaction, StoredReference blocker,
                             const HeldInodes& held) {
  absl::flat_hash_set<Address> visited;
  while (visited.insert(blocker.address).second) {
    if (held.contains(blocker.reference.token)) co_return true;
    const Inode inode = co_await load_referenced_inode(transaction, blocker);
    const InodeId id = make_inode_id(blocker.reference.inode, inode.generation);
    const std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
    const Reference* wait = find_wait(locks, blocker.reference.token);
    if (wait == nullptr) break;
    blocker.address = wait->first_offset;
    blocker.reference = co_await load_reference(transaction, blocker.address);
    if (compute_digest(blocker.reference) != wait->last_offset) break;
  }
  co_return false;
}

// `blocker.address` is 0 for no wait.
Task<> replace_wait(Transaction& transaction, InodeId id, uint64_t token, StoredReference blocker) {
  const Inode inode = co_await load_inode(transaction, id);
  const std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
  const Reference* old_wait = find_wait(locks, token);
  const uint64_t digest = compute_digest(blocker.reference);
  if (old_wait != nullptr && old_wait->first_offset == blocker.address &&
      old_wait->last_offset == digest) {
    co_return kDone;
  }
  std::vector<StoredReference> kept;
  std::vector<Reference> added;
  for (const StoredReference& lock : locks) {
    if (&lock.reference == old_wait) continue;
    kept.push_back(lock);
    if (lock.reference.token != token || blocker.address == 0 || !added.empty()) continue;
    added.push_back({.client = lock.reference.client,
                     .kind = StateKind::kLockWait,
                     .token = token,
                     .inode = get_inode_address(id),
                     .first_offset = blocker.address,
                     .last_offset = digest});
  }
  co_return co_await store_locks(transaction, id, inode, locks, std::move(kept), added);
}

Task<bool> stage_wait(Transaction& transaction, const HeldInodes& held, InodeId id,
                      FileLock request) {
  transaction.omit_fence();
  const Inode inode = co_await load_inode(transaction, id);
  const std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
  const auto conflict = std::ranges::find_if(locks, [&](const StoredReference& lock) {
    return !held.contains(lock.reference.token) &&
           are_conflicting(decode_lock(lock.reference), request);
  });
  StoredReference blocker;
  bool is_deadlock = false;
  if (conflict != locks.end()) {
    is_deadlock = co_await reaches_held_lock(transaction, *conflict, held);
    if (!is_deadlock) blocker = *conflict;
  }
  for (const auto& entry : held)
    co_await replace_wait(transaction, entry.second, entry.first, blocker);
  co_await transaction.commit();
  co_return !is_deadlock;
}

}  // namespace

Task<bool> store_lock_wait(Volume& volume, std::vector<OwnerKey> held_owners, InodeId inode,
                           FileLock lock) {
  HeldInodes held;
  for (const OwnerKey& key : held_owners) {
    const auto owner = volume.state.locks.find(key);
    if (owner != volume.state.locks.end())
      held[owner->second.token.get_value()] = owner->second.inode;
  }
  if (held.empty()) co_return true;
  const auto stage = [&](Transaction& transaction) {
    return stage_wait(transaction, held, inode, lock);
  };
  co_return co_await run_transaction(volume, stage);
}

}  // namespace minitx::fs
