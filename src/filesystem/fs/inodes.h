// Inodes inside a transaction.
#pragma once

#include <cstddef>
#include <vector>

#include "fs/transaction.h"

// The Field of one member of the inode that `id` names.
#define MINITX_INODE_FIELD(id, member) \
  (::minitx::fs::Field{get_inode_address(id), offsetof(::minitx::fs::Inode, member)})

namespace minitx::fs {

uint64_t make_generation(Volume& volume, uint32_t type);
// Returns another generation of the same type as `id`, with kUnlinkedFlag.
uint64_t make_unlinked_generation(Volume& volume, InodeId id);
// Returns a new inode with a random generation and one link (two for a directory).
Inode make_inode(Volume& volume, uint32_t type, const CreateOptions& options, Timestamp time);
Attributes make_attributes(Address address, const Inode& inode);

// Returns whether an inode with `id` can exist.
bool is_valid_id(Transaction& transaction, InodeId id);
inline bool is_valid_directory_id(Transaction& transaction, InodeId id) {
  return id.get_type() == S_IFDIR && is_valid_id(transaction, id);
}
// Returns the cached bytes of the inode, or null. See Transaction::find.
const Bytes* find_cached_inode(Transaction& transaction, InodeId id);
// Returns the possibly stale inode, and expects its generation. Fails with ESTALE if it is freed.
Task<Inode> load_inode(Transaction& transaction, InodeId id);
// Also fails with ENOTDIR, and with ENOENT if the directory is removed.
Task<Inode> load_directory(Transaction& transaction, InodeId id);
// Also fails with EISDIR or EINVAL unless the inode is a regular file, and with EREMOTE if it is
// an external one.
Task<Inode> load_regular_file(Transaction& transaction, InodeId id);
Error make_external_file_error(InodeId id);
// Expects that the inode is live, without a read in the first attempt. Returns whether it is
// linked.
Task<bool> expect_live_inode(Transaction& transaction, InodeId id);

// These two functions expect the bits of `mask` in the size, or a size of at least `min_size`.
// `inode` comes from load_inode. Precondition: min_size <= inode.size.
void expect_size(Transaction& transaction, InodeId id, const Inode& inode,
                 uint64_t mask = UINT64_MAX);
void expect_min_size(Transaction& transaction, InodeId id, const Inode& inode, uint64_t min_size);
// On a mount, expects the cached update count. A mount can answer a call whose update is still in
// flight, and that update must not commit after a later one of another client.
void expect_update_count(Transaction& transaction, InodeId id);

// Adds a read of the inode, commits, and caches and returns the inode as the commit has left it.
// Stores the bytes of the transaction's other reads in `other_reads`, unless that is null.
Task<Inode> commit_and_read_inode(Transaction& transaction, InodeId id,
                                  std::vector<Bytes>* other_reads = nullptr);
// Like commit_and_read_inode, but reads the inode only if `attributes` is not null.
Task<> commit_with_attributes(Transaction& transaction, InodeId id, Attributes* attributes,
                              std::vector<Bytes>* other_reads = nullptr);

// Each change of contents or entries calls count_write, and one of the next two functions.
// `count_change` is added to the entry count of a directory, or to the block count of a file.
void count_write(Transaction& transaction, InodeId id, int64_t count_change);
// Raises both times to the transaction's time, with an item that commutes.
void raise_write_time(Transaction& transaction, InodeId id);
// Like raise_write_time, but replaces the times if the cached inode has one in the future.
void update_write_time(Transaction& transaction, InodeId id);
// Each other update of an inode calls this, whose items commute. The change time becomes at least
// `min_time`.
void update_change_time(Transaction& transaction, InodeId id, Timestamp min_time = 0);
// Adds Transaction::get_version_delta to Inode::data_version.
void update_data_version(Transaction& transaction, InodeId id);
// Expects the data version of `inode`, which comes from load_inode. Returns EAGAIN unless it is
// `expected_version`.
std::optional<Error> check_data_version(Transaction& transaction, InodeId id, const Inode& inode,
                                        uint64_t expected_version);

// Like commit_and_read_inode. If a time is then ahead of this client's clock, a second
// minitransaction replaces both times, because many programs compare only whole seconds.
Task<Inode> commit_and_correct_times(Transaction& transaction, InodeId id);

}  // namespace minitx::fs
