// Detects deadlocks among the POSIX locks of one mount.
#pragma once

#include <list>

#include "fs/client_state.h"
#include "mount/node_table.h"

namespace minitx::mount {

// A call that waits for a lock.
struct LockWait {
  NodePointer node;
  LockOwner owner;
  fs::FileLock lock;
};

// Returns whether `wait` depends, through `waits`, on a lock of its own owner.
bool has_deadlock(const fs::ClientState& state, const std::list<LockWait>& waits,
                  const LockWait& wait);

}  // namespace minitx::mount
