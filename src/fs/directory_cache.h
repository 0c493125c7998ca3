// Cached inodes of directories, and the rule that decides when to register one. See
// version_tables.h.
#pragma once

#include <optional>

#include "fs/volume.h"

namespace minitx::fs {

// Returns the inode as it was at some instant since Volume::read_sequence was `min_sequence`. Sends
// no request if a read since then has returned it, or has proved it unchanged. Fails with ESTALE.
Task<Inode> read_directory_inode(Volume& volume, InodeId id, uint64_t min_sequence,
                                 Deadline deadline);
// Counts a use of a directory on a path with other directories. Registers its attributes in the
// background once enough uses in a row have found them unchanged.
void count_path_use(Volume& volume, InodeId id);

// Returns a word that changes before the directory loses the name that it had at `name_version`.
// The word is not validated. Registers the name if necessary, and returns nothing if that fails.
Task<std::optional<VersionWord>> find_name_word(Volume& volume, InodeId id, uint64_t name_version,
                                                Deadline deadline);

}  // namespace minitx::fs
