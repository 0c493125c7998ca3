// Inodes inside a transaction.
#pragma once

#include <cstddef>

#include "fs/transaction.h"

// The Field of one member of the inode that `id` names.
#define MINITX_INODE_FIELD(id, member) \
  (::minitx::fs::Field{get_inode_address(id), offsetof(::minitx::fs::Inode, member)})

namespace minitx::fs {

uint64_t make_generation(Volume& volume, uint32_t type);
// Returns a new inode with a random generation and one link (two for a directory).
Inode make_inode(Volume& volume, uint32_t type, const CreateOptions& options, Timestamp time);
Attributes make_attributes(Address address, const Inode& inode);

// Returns the possibly stale inode, and expects its generation. Fails with ESTALE if it is freed.
Task<Inode> load_inode(Transaction& transaction, InodeId id);
// Also fails with ENOTDIR, and with ENOENT if the directory is removed.
Task<Inode> load_directory(Transaction& transaction, InodeId id);
// Also fails with EISDIR or EINVAL unless the inode is a regular file.
Task<Inode> load_regular_file(Transaction& transaction, InodeId id);
// Expects that the inode is live, without a read in the first attempt. Returns whether it is
// linked.
Task<bool> expect_live_inode(Transaction& transaction, InodeId id);

// Adds a read of the inode, commits, and caches and returns the current inode.
Task<Inode> commit_and_read_inode(Transaction& transaction, InodeId id);

// Sets the modification and change times to the current time if one is in the future, and commits.
// Leaves an explicit modification time alone.
Task<> replace_future_times(Transaction& transaction, InodeId id);
// Reads the inode, calls update_change_time, and commits.
Task<> raise_future_change_time(Transaction& transaction, InodeId id);
// Calls update_write_time and commits. Leaves an explicit modification time alone.
Task<> renew_write_time(Transaction& transaction, InodeId id);
// Raise both times, or only the change time, to the transaction's time with an item that commutes.
// They also change a time in the future, but only if the cached inode has it.
void update_write_time(Transaction& transaction, InodeId id);
void update_change_time(Transaction& transaction, InodeId id);

}  // namespace minitx::fs
