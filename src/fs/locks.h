// File locks. FileSystem documents the operations.
#pragma once

#include <functional>
#include <optional>

#include "fs/volume.h"

namespace minitx::fs {

Task<> change_lock(Volume& volume, InodeId inode, FileLock lock);
Task<> acquire_lock(Volume& volume, InodeId inode, FileLock lock,
                    std::function<bool()> is_cancelled);
Task<std::optional<FileLock>> find_lock_conflict(Volume& volume, InodeId inode, FileLock lock);

}  // namespace minitx::fs
