// File locks. FileSystem documents the operations.
#pragma once

#include <functional>
#include <optional>

#include "fs/volume.h"

namespace minitx::fs {

// A grant by these two stores the inode's attributes in `attributes`, unless that is null.
Task<> change_lock(Volume& volume, InodeId inode, FileLock lock, Attributes* attributes = nullptr);
Task<> poll_for_lock(Volume& volume, InodeId inode, FileLock lock,
                     std::function<bool()> is_cancelled, Attributes* attributes = nullptr);
Task<std::optional<FileLock>> find_lock_conflict(Volume& volume, InodeId inode, FileLock lock);

// Stores the ranges of an owner again, after a change whose outcome is unknown.
Task<> restore_locks(Volume& volume, OwnerKey key);
// Forgets an owner and removes its stored ranges. Unlike an unlock, it needs no client record.
Task<> drop_locks(Volume& volume, OwnerKey key);

}  // namespace minitx::fs
