// Extended attributes. xattrs.cc also defines the FileSystem methods for them.
#pragma once

#include "fs/inodes.h"

namespace minitx::fs {

// Frees the cells and blocks of the attributes. The caller expects Inode::xattr_index, and frees
// the inode.
Task<> free_xattrs(Transaction& transaction, InodeId id, const Inode& inode);

}  // namespace minitx::fs
