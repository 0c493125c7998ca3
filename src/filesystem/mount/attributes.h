// Conversions between the library's attributes and locks and the kernel's, and rules about
// permission bits.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include "minitx/fs/types.h"

namespace minitx::mount {

struct stat make_stat(const fs::Attributes& attributes);
// `field_mask` has the FUSE_SET_ATTR bits of the fields of `values` that change.
fs::AttributeChanges make_changes(const struct stat& values, int field_mask);
// For a change of times: returns false if it sets both to the current time, which any writer may
// do.
bool is_explicit_time_change(int field_mask);
void apply_changes(const fs::AttributeChanges& changes, fs::Attributes& attributes);

// libfuse passes a range with SEEK_SET and a length of at least 0.
fs::FileLock make_range_lock(const struct flock& values, uint64_t owner);
// `operation` is the argument of flock.
fs::FileLock make_whole_file_lock(int operation, uint64_t owner);
struct flock make_flock(const fs::FileLock& lock);

bool has_same_permissions(const fs::Attributes& left, const fs::Attributes& right);
// Returns the bits of `mode` that a write by an unprivileged user clears.
uint32_t get_set_id_bits(uint32_t mode);

}  // namespace minitx::mount
