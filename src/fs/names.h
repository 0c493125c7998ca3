// One attempt of each update of names. FileSystem documents them.
#pragma once

#include <optional>
#include <string_view>

#include "fs/transaction.h"

namespace minitx::fs {

struct Name {
  InodeId directory;
  std::string_view name;
};

// An inode that lost its last name and was not freed, because it is in use or large.
struct HeldInode {
  InodeId inode;
  Hold hold;
};
using UnlinkedInode = std::optional<HeldInode>;

// Gives a new inode its first block, which starts with `data`.
Task<> attach_first_block(Transaction& transaction, NodeId node_id, ByteView data, Inode& inode);
// `link_target` is empty unless `type` is S_IFLNK.
Task<Attributes> create_inode(Transaction& transaction, Name name, uint32_t type,
                              const CreateOptions& options, std::string_view link_target);
Task<> link_inode(Transaction& transaction, InodeId inode, Name name);
Task<UnlinkedInode> remove_name(Transaction& transaction, Name name, bool expects_directory);
Task<UnlinkedInode> move_name(Transaction& transaction, Name old_name, Name new_name,
                              RenameMode mode);

}  // namespace minitx::fs
