// Denies changes of a file's data and size while a client has it open with OpenAccess::kDenyWrite,
// to execute or map it, and denies such opens while a client has it open with OpenAccess::kWrite.
//
// Each such client has one hold of StateKind::kExecutionHold or kWriteHold, which counts as 1 or -1
// in InodeExtension::execution_count. That count changes by add items, and the compares cover only
// its sign, so any number of clients start at once.
#pragma once

#include "fs/inodes.h"

namespace minitx::fs {

// Like load_regular_file, and expects that no client executes the file. Fails with ETXTBSY. If the
// result has no reference, it expects that too. Otherwise it calls check_mount_flag.
Task<Inode> load_writable_file(Transaction& transaction, InodeId id);
// Outside a mount, sets AttemptHistory::is_open_on_mount, or expects that no mount has ever opened
// the file.
void check_mount_flag(Transaction& transaction, InodeId id, const Inode& inode);

// These two functions account for a hold in the count. The first fails with ETXTBSY if the count
// has the opposite sign.
Task<> count_added_hold(Transaction& transaction, InodeId id, const Inode& inode, StateKind kind);
void count_removed_hold(Transaction& transaction, InodeId id, StateKind kind);

}  // namespace minitx::fs
