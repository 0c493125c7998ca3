// Lookups of one name.
//
// A minitransaction that compares an entry on one node and reads the inode on another locks the
// inode for a round trip. Every update of a directory changes its inode, so each such lookup of a
// busy directory would stop all its updates. Instead, the client learns the directory's
// name_version together with the entry, and caches that. The entry then still exists whenever the
// inode is linked and has that version, which a read of one node shows without a lock.
#pragma once

#include <string>

#include "fs/names.h"

namespace minitx::fs {

// A directory, and the name_version that it had under a name.
struct Binding {
  InodeId target;
  uint64_t name_version = 0;
};

// Returns the cached binding, which may be stale, or else reads it. Fails like find_entry, and with
// ENOTDIR.
Task<Binding> load_binding(Volume& volume, Name name, Deadline deadline);
bool has_binding(Cache& cache, Name name);
// Expects that `binding` is current. A mismatch evicts it.
void expect_binding(Transaction& transaction, Name name, Binding binding);

// One attempt of FileSystem::lookup. Also confirms what `transaction` expects already. With a
// `min_sequence`, the attributes of a directory may come from any read since then.
Task<Attributes> look_up_name(Transaction& transaction, Name name,
                              std::optional<uint64_t> min_sequence = std::nullopt);
// Like look_up_name and find_entry. After two uncached names of one directory in a row, they cache
// the other entries of the second one's index block in the background.
Task<Attributes> look_up_and_read_ahead(Transaction& transaction, Name name,
                                        std::optional<uint64_t> min_sequence = std::nullopt);
Task<InodeId> find_and_read_ahead(Transaction& transaction, Name name);

// See the methods of FileSystem that take a ReadScope.
Task<Attributes> look_up_in_scope(Volume& volume, InodeId directory, std::string name,
                                  ReadScope& scope);
Task<Attributes> read_attributes_in_scope(Volume& volume, InodeId inode, ReadScope scope);

}  // namespace minitx::fs
