// One attempt of FileSystem::lookup.
//
// A minitransaction that compares an entry on one node and reads the inode on another locks the
// inode for a round trip. Every update of a directory changes its inode, so each such lookup of a
// busy directory would stop all its updates. Instead, the client learns the directory's
// Inode::name_version together with the entry, and caches that. The entry then still exists
// whenever the inode is linked and has that version, which a read of one node shows without a lock.
#pragma once

#include "fs/names.h"

namespace minitx::fs {

Task<Attributes> look_up_name(Transaction& transaction, Name name);
// Returns the attributes of the parent of `directory`. Fails like load_directory.
Task<Attributes> look_up_parent(Transaction& transaction, InodeId directory);
// See MountInterface::find_last_parent_number.
Task<std::optional<uint64_t>> read_last_parent_number(Volume& volume, Attributes directory);

}  // namespace minitx::fs
