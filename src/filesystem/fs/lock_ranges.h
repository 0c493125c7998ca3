// Locked ranges: their stored form, and the rules of POSIX.
#pragma once

#include <optional>
#include <vector>

#include "fs/state_format.h"

namespace minitx::fs {

FileLock decode_lock(const Reference& reference);
// `owner` has the client, the token and the inode.
Reference encode_lock(Reference owner, const FileLock& lock);

// Returns the sorted, disjoint `ranges` with the range of `change` set to its mode. Adjacent ranges
// of one mode are merged.
std::vector<FileLock> apply_lock(const std::vector<FileLock>& ranges, const FileLock& change);

// Like apply_lock, but no byte gets a stronger mode than it has.
std::vector<FileLock> weaken_locks(const std::vector<FileLock>& ranges, const FileLock& change);

// Returns a change that weakens some bytes of `ranges` to their mode in `allowed`, or std::nullopt
// if no byte has a stronger one. Both are sorted and disjoint.
std::optional<FileLock> find_excess_lock(const std::vector<FileLock>& ranges,
                                         const std::vector<FileLock>& allowed);

// Returns whether two owners cannot have these locks at the same time.
bool are_conflicting(const FileLock& left, const FileLock& right);

}  // namespace minitx::fs
