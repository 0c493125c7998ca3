// Detects deadlocks among the locks of several clients.
//
// While a process waits, each inode that it has locked gets a StateKind::kLockWait with the token
// of those locks. Its `first_offset` is the address of the first lock in the way, and its
// `last_offset` a digest of that lock. One minitransaction follows these records and stores the new
// ones, so exactly one process of a cycle finds it.
#pragma once

#include <vector>

#include "fs/volume.h"

namespace minitx::fs {

// Records that the process with the locks of `held_owners` waits for `lock`, or for nothing if that
// has no conflict. Returns false, and records no wait, if it would be a deadlock.
Task<bool> store_lock_wait(Volume& volume, std::vector<OwnerKey> held_owners, InodeId inode,
                           FileLock lock);

}  // namespace minitx::fs
