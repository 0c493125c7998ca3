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

const StoredReference* find_wait(const std::vector<StoredReference>& locks, uint64_t token) {
  const auto found = std::ranges::find_if(locks, [token](const StoredReference& lock) {
    return lock.reference.kind == StateKind::kLockWait && lock.reference.token == token;
  });
  return found != locks.end() ? &*found : nullptr;
}

bool is_probed(const StoredReference& wait) { return wait.reference.process_id != 0; }

// Returns the waits through which the owner of `blocker` waits for one of `held`, or none.
Task<std::vector<StoredReference>> find_cycle(Transaction& transaction, StoredReference blocker,
                                              const HeldInodes& held) {
  std::vector<StoredReference> waits;
  absl::flat_hash_set<Address> visited;
  while (visited.insert(blocker.address).second) {
    if (held.contains(blocker.reference.token)) co_return waits;
    const Inode inode = co_await load_referenced_inode(transaction, blocker);
    const InodeId id = make_inode_id(blocker.reference.inode, inode.generation);
    const std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
    const StoredReference* wait = find_wait(locks, blocker.reference.token);
    if (wait == nullptr) break;
    waits.push_back(*wait);
    blocker.address = wait->reference.first_offset;
    blocker.reference = co_await load_reference(transaction, blocker.address);
    if (compute_digest(blocker.reference) != wait->reference.last_offset) break;
  }
  co_return std::vector<StoredReference>();
}

// `blocker.address` is 0 for no wait.
Task<> replace_wait(Transaction& transaction, InodeId id, uint64_t token, StoredReference blocker) {
  const Inode inode = co_await load_inode(transaction, id);
  const std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
  const StoredReference* old_wait = find_wait(locks, token);
  const uint64_t digest = compute_digest(blocker.reference);
  if (old_wait != nullptr && old_wait->reference.first_offset == blocker.address &&
      old_wait->reference.last_offset == digest && !is_probed(*old_wait)) {
    co_return kDone;
  }
  std::vector<StoredReference> kept;
  std::vector<Reference> added;
  for (const StoredReference& lock : locks) {
    if (&lock == old_wait) continue;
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
                      FileLock request, ProbedTokens& probed_tokens) {
  transaction.omit_fence();
  const Inode inode = co_await load_inode(transaction, id);
  const std::vector<StoredReference> locks = co_await load_locks(transaction, id, inode);
  const auto conflict = std::ranges::find_if(locks, [&](const StoredReference& lock) {
    return !held.contains(lock.reference.token) &&
           are_conflicting(decode_lock(lock.reference), request);
  });
  StoredReference blocker;
  std::vector<StoredReference> cycle;
  if (conflict != locks.end()) {
    cycle = co_await find_cycle(transaction, *conflict, held);
    if (cycle.empty()) blocker = *conflict;
  }
  bool is_deadlock = !cycle.empty();
  ProbedTokens cycle_tokens;
  for (const StoredReference& wait : cycle) {
    cycle_tokens.insert(wait.reference.token);
    if (is_probed(wait)) {
      is_deadlock = false;
    } else if (!probed_tokens.contains(wait.reference.token)) {
      is_deadlock = false;
      transaction.write({wait.address, offsetof(Reference, process_id)}, view_bytes(uint32_t{1}));
    }
  }
  for (const auto& entry : held)
    co_await replace_wait(transaction, entry.second, entry.first, blocker);
  co_await transaction.commit();
  probed_tokens = std::move(cycle_tokens);
  co_return !is_deadlock;
}

}  // namespace

Task<bool> store_lock_wait(Volume& volume, std::vector<OwnerKey> held_owners, InodeId inode,
                           FileLock lock, ProbedTokens& probed_tokens) {
  HeldInodes held;
  for (const OwnerKey& key : held_owners) {
    const auto owner = volume.state.locks.find(key);
    if (owner != volume.state.locks.end())
      held[owner->second.token.get_value()] = owner->second.inode;
  }
  if (held.empty()) co_return true;
  const auto stage = [&](Transaction& transaction) {
    return stage_wait(transaction, held, inode, lock, probed_tokens);
  };
  co_return co_await run_transaction(volume, stage);
}

}  // namespace minitx::fs
