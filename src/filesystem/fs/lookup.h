// One attempt of FileSystem::lookup.
//
// search_entry finds an inode on its directory's node in one exchange. For an inode elsewhere, a
// minitransaction with both nodes locks it for a round trip, which stops all updates in a busy
// directory. A *binding* avoids that: it has values of the inode that no loss of the name leaves
// unchanged, so a read of the inode alone proves that the entry still exists.
//
//   directory  Inode::name_version, which is hash_name of its only name. It thus proves itself,
//              even after a rollback. Before format 4, it was 0 or random until the next rename.
//   other      The change time and the update count. These can recur after a rollback, so the
//              binding counts only while it is in the cache, which each rollback clears.
#pragma once

#include "fs/names.h"

namespace minitx::fs {

Task<Attributes> look_up_name(Transaction& transaction, Name name);
// Returns the attributes of the parent of `directory`. Fails like load_directory.
Task<Attributes> look_up_parent(Transaction& transaction, InodeId directory);
// See MountInterface::find_last_parent_number.
Task<std::optional<uint64_t>> read_last_parent_number(Volume& volume, Attributes directory);

}  // namespace minitx::fs
