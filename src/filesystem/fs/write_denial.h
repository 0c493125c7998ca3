// Denies changes of a file's data and size while a client executes it.
//
// Each such client has one hold of StateKind::kExecutionHold, which counts in
// InodeExtension::execution_count. That count changes by add items, so any number of clients start
// at once, and a change of the file compares it with 0.
#pragma once

#include "fs/inodes.h"

namespace minitx::fs {

// Like load_regular_file, and expects that no client executes the file. Fails with ETXTBSY. If the
// result has no reference, it expects that too.
Task<Inode> load_writable_file(Transaction& transaction, InodeId id);
// `inode` comes from load_inode.
Task<> expect_not_executed(Transaction& transaction, InodeId id, const Inode& inode);

void add_execution(Transaction& transaction, InodeId id, const Inode& inode);
void remove_execution(Transaction& transaction, InodeId id);

}  // namespace minitx::fs
