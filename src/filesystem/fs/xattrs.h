// Extended attributes. xattrs.cc also defines the FileSystem methods for them.
#pragma once

#include "fs/inodes.h"

namespace minitx::fs {

// These two functions run all attempts, and apply `options` to the inode. An update without a
// `value` removes the attribute.
Task<Bytes> run_xattr_read(Volume& volume, InodeId id, std::string name,
                           UpdateOptions options = {});
Task<> run_xattr_update(Volume& volume, InodeId id, std::string name, std::optional<Bytes> value,
                        XattrMode mode, UpdateOptions options = {});

// Frees the cells and blocks of the attributes of an inode that the caller frees. `inode` comes
// from load_inode.
Task<> free_xattrs(Transaction& transaction, InodeId id, const Inode& inode);

}  // namespace minitx::fs
