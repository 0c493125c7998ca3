// Detects deadlocks among the POSIX locks of one mount. fs/lock_waits.h covers several.
#pragma once

#include <list>

#include "fs/client_state.h"
#include "mount/node_table.h"
#include "mount/requests.h"

namespace minitx::mount {

// A call that waits for a lock.
struct LockWait {
  NodePointer node;
  LockOwner owner;
  fs::FileLock lock;
};

// Shared by a waiting call and the task that searches for a deadlock across mounts.
struct DeadlockSearch {
  const Request* request = nullptr;  // Null once the wait has ended.
  // The call repeats one that a signal has ended, so the next signal may end it soon.
  bool is_restart = false;
  fs::ProbedTokens probed_tokens;
  bool may_have_records = false;
  bool has_deadlock = false;
};

// Returns whether `wait` depends, through `waits`, on a lock of its own owner.
bool has_deadlock(const fs::ClientState& state, const std::list<LockWait>& waits,
                  const LockWait& wait);

}  // namespace minitx::mount
