// One attempt of each update of names. FileSystem documents them.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "fs/holds.h"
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
// `link_target` is empty unless `type` is S_IFLNK. `access` is for CreateOptions::opens_inode.
Task<Attributes> create_inode(Transaction& transaction, Name name, uint32_t type,
                              const CreateOptions& options, std::string_view link_target,
                              OpenAccess access = OpenAccess::kRead);
// Stores the new attributes of `inode` in `attributes`, unless that is null.
Task<> link_inode(Transaction& transaction, InodeId inode, Name name,
                  Attributes* attributes = nullptr);

// These two also commit the items that `transaction` already has.
Task<UnlinkedInode> remove_name(Transaction& transaction, Name name, bool expects_directory,
                                const RemovalCheck& check);
Task<UnlinkedInode> move_name(Transaction& transaction, Name old_name, Name new_name,
                              RenameMode mode, const RemovalCheck& old_check,
                              const RemovalCheck& new_check);

// Runs a transaction that may remove an inode's last name, and then frees the inode unless in use.
template <typename Stage>
RemovalTask run_removal(Volume& volume, Stage stage) {
  UnlinkedInode unlinked = co_await run_transaction(volume, std::ref(stage));
  if (!unlinked) co_return std::nullopt;
  // The name is gone even if this fails, and the rest is repeated in the background.
  (void)co_await finish_removal(volume, unlinked->inode, std::move(unlinked->hold)).capture();
  co_return unlinked->inode;
}

// These two run all attempts, and free an inode that loses its last name unless it is in use.
RemovalTask run_name_removal(Volume& volume, InodeId directory, std::string name,
                             bool expects_directory, RemovalCheck check = {});
RemovalTask run_rename(Volume& volume, InodeId old_directory, std::string old_name,
                       InodeId new_directory, std::string new_name, RenameMode mode,
                       RemovalCheck old_check = {}, RemovalCheck new_check = {});

}  // namespace minitx::fs
