#include "mount/deadlocks.h"

#include <algorithm>

#include "fs/lock_ranges.h"

namespace minitx::mount {
namespace {

bool is_blocked_by(const fs::ClientState& state, const LockWait& wait, const LockOwner& owner) {
  const auto held = state.locks.find(fs::OwnerKey{wait.node->get_inode().generation, owner.first,
                                                  wait.node->get_lock_holder_id(owner)});
  return owner != wait.owner && held != state.locks.end() &&
         std::ranges::any_of(held->second.ranges, [&](const fs::FileLock& range) {
           return fs::are_conflicting(range, wait.lock);
         });
}

}  // namespace

bool has_deadlock(const fs::ClientState& state, const std::list<LockWait>& waits,
                  const LockWait& wait) {
  std::vector<const LockWait*> pending = {&wait};
  absl::flat_hash_set<const LockWait*> visited;
  while (!pending.empty()) {
    const LockWait& current = *pending.back();
    pending.pop_back();
    if (is_blocked_by(state, current, wait.owner)) return true;
    for (const LockWait& other : waits) {
      if (is_blocked_by(state, current, other.owner) && visited.insert(&other).second)
        pending.push_back(&other);
    }
  }
  return false;
}

}  // namespace minitx::mount
