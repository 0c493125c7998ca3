// One attempt of each update of names. FileSystem documents them.
#pragma once

#include <optional>
#include <string>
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

// `link_target` is empty unless `type` is S_IFLNK. `access` is for CreateOptions::opens_inode.
Task<Attributes> create_inode(Transaction& transaction, Name name, uint32_t type,
                              const CreateOptions& options, std::string_view link_target,
                              OpenAccess access = OpenAccess::kWrite);
// Stores the new attributes of `inode` in `attributes`, unless that is null.
Task<> link_inode(Transaction& transaction, InodeId inode, Name name,
                  Attributes* attributes = nullptr);

// These two run all attempts, and free an inode that loses its last name unless it is in use.
RemovalTask run_name_removal(Volume& volume, InodeId directory, std::string name,
                             bool expects_directory, RemovalCheck check = {});
RemovalTask run_rename(Volume& volume, InodeId old_directory, std::string old_name,
                       InodeId new_directory, std::string new_name, RenameMode mode,
                       RemovalCheck old_check = {}, RemovalCheck new_check = {});

}  // namespace minitx::fs
