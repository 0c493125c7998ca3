// Detects deadlocks among the locks of several clients.
//
// While a process waits, each inode that it has locked gets a StateKind::kLockWait with the token
// of those locks. Its `first_offset` is the address of the first lock in the way, and its
// `last_offset` a digest of that lock. One minitransaction follows these records and stores the new
// ones, so exactly one process of a cycle finds it.
//
// A record outlasts the death of its client. So that process first sets `process_id` to 1 in the
// records of the cycle, and reports a deadlock only after each owner has stored its record again.
#pragma once

#include <vector>

#include "fs/volume.h"

namespace minitx::fs {

// See MountInterface::store_lock_wait.
Task<bool> store_lock_wait(Volume& volume, std::vector<OwnerKey> held_owners, InodeId inode,
                           FileLock lock, ProbedTokens& probed_tokens);

}  // namespace minitx::fs
