// Conversions between the library's attributes and locks and the kernel's.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include "minitx/fs/types.h"

namespace minitx::mount {

struct stat make_stat(const fs::Attributes& attributes);
// `field_mask` has the FUSE_SET_ATTR bits of the fields of `values` that change.
fs::AttributeChanges make_changes(const struct stat& values, int field_mask);

// libfuse passes a range with SEEK_SET and a length of at least 0.
fs::FileLock make_range_lock(const struct flock& values, uint64_t owner);
// `operation` is the argument of flock.
fs::FileLock make_whole_file_lock(int operation, uint64_t owner);
struct flock make_flock(const fs::FileLock& lock);

}  // namespace minitx::mount
