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

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "fs/volume.h"

namespace minitx::fs {

// The tokens of the waits whose owners were asked to store them again.
using ProbedTokens = absl::flat_hash_set<uint64_t>;

// Records that the process with the locks of `held_owners` waits for `lock`, or for nothing if that
// has no conflict or would close a cycle. Returns false if that cycle is a deadlock. Call it
// periodically during the wait, with the same `probed_tokens`.
Task<bool> store_lock_wait(Volume& volume, std::vector<OwnerKey> held_owners, InodeId inode,
                           FileLock lock, ProbedTokens& probed_tokens);

}  // namespace minitx::fs
