// Pinned and open inodes. FileSystem documents the operations.
#pragma once

#include "fs/volume.h"

namespace minitx::fs {

StateKind get_hold_kind(OpenAccess access);
uint64_t InodeUse::*get_open_count_member(OpenAccess access);

InodeUse& get_inode_use(Volume& volume, InodeId inode);
// Adds a committed hold to its InodeUse.
void attach_hold(Volume& volume, InodeUse& use, Hold hold);
// Creates and releases holds, until the inode has the one that its InodeUse needs, or none.
Task<> update_holds(Volume& volume, uint64_t generation);

Task<> begin_open(Volume& volume, InodeId inode);
// See MountInterface::open_inode.
Task<Attributes> begin_checked_open(Volume& volume, InodeId inode, OpenOptions options);
Task<> end_open(Volume& volume, InodeId inode, OpenAccess access = OpenAccess::kRead);
// Like end_open, and fails with ESTALE if the inode was freed while it was open. Nothing else tells
// that to an application that reads the extents of an external file.
Task<> end_external_open(Volume& volume, InodeId inode);
Task<> end_pin(Volume& volume, InodeId inode);

// Keeps the hold that the removal of the last name of `inode` created, or frees the inode.
Task<> finish_removal(Volume& volume, InodeId inode, Hold hold);
// See FileSystem::reclaim.
Task<> reclaim_inode(Volume& volume, InodeId inode);

}  // namespace minitx::fs
