// Files whose contents are extents of an external pool. external_files.cc also defines the
// FileSystem methods that map and free extents.
#pragma once

#include "fs/extent_tree.h"

namespace minitx::fs {

// Like load_inode, and fails with EINVAL unless the inode is an external file.
Task<Inode> load_external_file(Transaction& transaction, InodeId id);
// Fails with EFBIG if the range exceeds kMaxExternalBytes.
std::optional<Error> check_external_range(uint64_t offset, uint64_t length);

// Frees the extents in `range`, from the end. If it stops at the limit of one transaction, returns
// the offset from which all are freed. Precondition: as for ExtentTree::replace_range.
Task<std::optional<uint64_t>> free_extent_range(Transaction& transaction, InodeId id,
                                                const Inode& inode, ByteRange range);
// Adds the items for the times and the data version that each change of extents or size has.
void record_extent_change(Transaction& transaction, InodeId id);

}  // namespace minitx::fs
