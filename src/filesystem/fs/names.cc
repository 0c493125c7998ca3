#include "fs/names.h"

#include <absl/container/flat_hash_set.h>

#include "fs/directory.h"
#include "fs/holds.h"
#include "fs/liveness.h"
#include "fs/placement.h"
#include "fs/pool_catalog.h"
#include "fs/references.h"

namespace minitx::fs {
namespace {

// Uses only commuting items, so that updates of one directory do not conflict.
void update_directory(Transaction& transaction, InodeId directory, int64_t entry_count_change,
                      int64_t subdirectory_count_change) {
  count_write(transaction, directory, entry_count_change);
  transaction.add(MINITX_INODE_FIELD(directory, link_count), subdirectory_count_change);
  update_write_time(transaction, directory);
}

bool is_directory(InodeId id) { return id.get_type() == S_IFDIR; }

// Frees an inode that loses its last name, or gives it a hold.
Task<UnlinkedInode> drop_last_link(Transaction& transaction, InodeId id, const Inode& inode) {
  Volume& volume = transaction.get_volume();
  const bool is_used_here = volume.state.inode_uses.contains(id.generation);
  if (is_used_here || inode.reference_count > 0) {
    // This is right for any reference count, so a stream of opens cannot starve the removal.
    transaction.write(MINITX_INODE_FIELD(id, generation),
                      view_bytes(id.generation | kUnlinkedFlag));
  } else {
    transaction.expect(MINITX_INODE_FIELD(id, reference_count), view_bytes(inode.reference_count));
    expect_update_count(transaction, id);
    const bool is_freed = co_await free_inode(transaction, id, inode);
    if (is_freed) co_return std::nullopt;
  }
  ClientId client;
  if (is_used_here)
    client = co_await register_client(volume, id.get_node_id(), transaction.get_deadline());
  Hold hold = co_await create_hold(transaction, get_inode_address(id), client);
  transaction.write(MINITX_INODE_FIELD(id, link_count), view_bytes(uint32_t{0}));
  add_to_reference_count(transaction, id, 1);
  update_change_time(transaction, id);
  co_return HeldInode{id, std::move(hold)};
}

// Accounts for the removal of one name of `id`.
Task<UnlinkedInode> drop_link(Transaction& transaction, InodeId id) {
  const Inode inode = co_await load_inode(transaction, id);
  if (is_directory(id)) {
    const uint32_t entry_count = inode.directory.entry_count;
    transaction.expect(MINITX_INODE_FIELD(id, directory.entry_count), view_bytes(entry_count));
    if (entry_count != 0) {
      co_return make_errno(ENOTEMPTY, "directory is not empty: number={} entry_count={}", id.number,
                           entry_count);
    }
  } else {
    transaction.expect(MINITX_INODE_FIELD(id, link_count), view_bytes(inode.link_count));
    if (inode.link_count > 1) {
      transaction.add(MINITX_INODE_FIELD(id, link_count), -1);
      update_change_time(transaction, id);
      co_return std::nullopt;
    }
  }
  co_return co_await drop_last_link(transaction, id, inode);
}

std::optional<Error> check_removed_type(InodeId id, bool expects_directory, std::string_view name) {
  if (is_directory(id) == expects_directory) return std::nullopt;
  return expects_directory ? make_errno(ENOTDIR, "not a directory: name=\"{}\"", name)
                           : make_errno(EISDIR, "is a directory: name=\"{}\"", name);
}

// Expects each parent pointer from `directory` to the root, so that no concurrent rename can put
// `moved` on that path.
Task<> expect_outside_subtree(Transaction& transaction, InodeId directory, InodeId moved) {
  const Address root = get_inode_address(transaction.get_volume().root);
  absl::flat_hash_set<Address> visited;
  for (Address address = get_inode_address(directory); address != root;) {
    if (address == get_inode_address(moved)) {
      co_return make_errno(EINVAL, "cannot move a directory into its own subtree: number={}",
                           moved.number);
    }
    if (!visited.insert(address).second || !transaction.is_valid_address(Table::kInodes, address)) {
      co_return make_errno(EIO, "directory has no path to the root: number={}", directory.number);
    }
    const ByteView bytes = co_await transaction.load(address, sizeof(Inode));
    const Address parent = parse_bytes<Inode>(bytes).parent;
    transaction.expect_identity({address, offsetof(Inode, parent)}, view_bytes(parent));
    address = parent;
  }
  co_return kDone;
}

Task<> check_removal(Transaction& transaction, const Probe& probe, const RemovalCheck& check) {
  if (check.expected_inode && check.expected_inode != probe.target) {
    const Result<Inode> expected =
        co_await load_inode(transaction, *check.expected_inode).capture();
    if (!expected.ok() && expected.error().number != ESTALE) co_return expected.error();
    if (check.requires_expected_inode || (expected.ok() && !expected->is_unlinked())) {
      co_return make_errno(EAGAIN, "inode_number={} no longer has name=\"{}\"",
                           check.expected_inode->number, probe.name);
    }
  }
  if (!probe.target || !check.is_owner_allowed) co_return kDone;
  const InodeId id = *probe.target;
  const Inode inode = co_await load_inode(transaction, id);
  transaction.expect(MINITX_INODE_FIELD(id, user_id), view_bytes(inode.user_id));
  if (check.is_owner_allowed(inode.user_id)) co_return kDone;
  co_return make_errno(EPERM, "may not remove a name of inode_number={} with user_id={}", id.number,
                       inode.user_id);
}

}  // namespace

Task<> attach_first_block(Transaction& transaction, NodeId node_id, ByteView data, Inode& inode) {
  inode.pointers[0] = co_await transaction.claim(Table::kBlocks, node_id);
  inode.block_count = 1;
  transaction.write_uncached(inode.pointers[0], data);
  co_return kDone;
}

Task<Attributes> create_inode(Transaction& transaction, Name name, uint32_t type,
                              const CreateOptions& options, std::string_view link_target,
                              OpenAccess access) {
  Volume& volume = transaction.get_volume();
  const NodeId node_id = co_await choose_node(volume, name.directory, type, options.node_id,
                                              transaction.get_deadline());
  const Probe probe = co_await probe_absent_name(transaction, name.directory, name.name);
  const Address address = co_await transaction.claim(Table::kInodes, node_id);
  Inode inode = make_inode(volume, type, options, transaction.get_time());
  inode.size = link_target.size();
  if (options.pool) {
    co_await attach_pool(transaction, *options.pool, inode);
  } else if (type == S_IFDIR) {
    inode.parent = get_inode_address(name.directory);
    inode.name_version = probe.hash;
    co_await attach_first_block(transaction, get_node_id(address), get_zero_block(), inode);
  } else if (link_target.size() > sizeof(inode.pointers)) {
    co_await attach_first_block(transaction, get_node_id(address), link_target, inode);
  } else {
    link_target.copy(reinterpret_cast<char*>(inode.pointers.data()), link_target.size());
  }
  std::optional<Hold> hold;
  if (options.opens_inode) {
    const ClientId client =
        co_await register_client(volume, get_node_id(address), transaction.get_deadline());
    hold = co_await create_hold(transaction, address, client, get_hold_kind(access));
    if (const int32_t weight = get_execution_weight(get_hold_kind(access)); weight != 0) {
      inode.extension = {.execution_count = weight};
      inode.extension_state = kValidExtension;
    }
    inode.reference_count = 1;
    if (volume.state.accepts_change_notices) inode.flags = kMountFlag;
  }
  transaction.create(address, view_bytes(inode));
  co_await insert_entry(transaction, probe, make_inode_id(address, inode.generation));
  update_directory(transaction, name.directory, 1, type == S_IFDIR ? 1 : 0);
  co_await transaction.commit();
  if (hold) {
    InodeUse& use = get_inode_use(volume, make_inode_id(address, inode.generation));
    ++(use.*get_open_count_member(access));
    attach_hold(volume, use, *std::move(hold));
  }
  co_return make_attributes(address, inode);
}

Task<> link_inode(Transaction& transaction, InodeId inode, Name name, Attributes* attributes) {
  const Probe probe = co_await probe_absent_name(transaction, name.directory, name.name);
  if (is_directory(inode))
    co_return make_errno(EPERM, "cannot link a directory: number={}", inode.number);
  const bool is_linked = co_await expect_live_inode(transaction, inode);
  if (!is_linked) co_return make_errno(ENOENT, "inode has no name: number={}", inode.number);
  co_await insert_entry(transaction, probe, inode);
  update_directory(transaction, name.directory, 1, 0);
  transaction.add(MINITX_INODE_FIELD(inode, link_count), 1);
  update_change_time(transaction, inode);
  co_return co_await commit_with_attributes(transaction, inode, attributes);
}

Task<UnlinkedInode> remove_name(Transaction& transaction, Name name, bool expects_directory,
                                const RemovalCheck& check) {
  const Probe probe = co_await find_entry(transaction, name.directory, name.name);
  co_await check_removal(transaction, probe, check);
  if (auto error = check_removed_type(*probe.target, expects_directory, name.name))
    co_return *error;
  UnlinkedInode unlinked = co_await drop_link(transaction, *probe.target);
  remove_entry(transaction, probe);
  update_directory(transaction, name.directory, -1, expects_directory ? -1 : 0);
  co_await transaction.commit();
  co_return unlinked;
}

Task<UnlinkedInode> move_name(Transaction& transaction, Name old_name, Name new_name,
                              RenameMode mode, const RemovalCheck& old_check,
                              const RemovalCheck& new_check) {
  const Probe source = co_await find_entry(transaction, old_name.directory, old_name.name);
  const auto find_destination = mode == RenameMode::kReplace ? probe_name : probe_absent_name;
  const Probe destination =
      co_await find_destination(transaction, new_name.directory, new_name.name);
  co_await check_removal(transaction, source, old_check);
  co_await check_removal(transaction, destination, new_check);
  const InodeId moved = *source.target;
  if (destination.target == moved) {
    co_await transaction.commit();
    co_return std::nullopt;
  }
  if (!transaction.is_valid_address(Table::kInodes, get_inode_address(moved))) {
    co_return make_errno(EIO, "entry names an invalid inode: number={}", moved.number);
  }
  if (is_directory(moved)) {
    transaction.write(MINITX_INODE_FIELD(moved, name_version), view_bytes(destination.hash));
  }
  const bool changes_directory = old_name.directory != new_name.directory;
  if (is_directory(moved) && changes_directory) {
    co_await expect_outside_subtree(transaction, new_name.directory, moved);
    transaction.write(MINITX_INODE_FIELD(moved, parent),
                      view_bytes(get_inode_address(new_name.directory)));
  }

  UnlinkedInode unlinked;
  remove_entry(transaction, source);
  if (destination.target) {
    if (auto error = check_removed_type(*destination.target, is_directory(moved), new_name.name)) {
      co_return *error;
    }
    unlinked = co_await drop_link(transaction, *destination.target);
    replace_entry(transaction, destination, moved);
  } else {
    co_await insert_entry(transaction, destination, moved);
  }
  const int64_t added_count = destination.target ? 0 : 1;
  const int64_t links_per_entry = is_directory(moved) ? 1 : 0;
  if (changes_directory) update_directory(transaction, old_name.directory, -1, -links_per_entry);
  const int64_t count_change = changes_directory ? added_count : added_count - 1;
  update_directory(transaction, new_name.directory, count_change, count_change * links_per_entry);
  update_change_time(transaction, moved);
  co_await transaction.commit();
  co_return unlinked;
}

RemovalTask run_name_removal(Volume& volume, InodeId directory, std::string name,
                             bool expects_directory, RemovalCheck check) {
  const uint64_t rollback_count = volume.channel.get_known_rollback_count();
  const auto stage = [&](Transaction& transaction) {
    transaction.require_earlier_updates(rollback_count);
    return remove_name(transaction, {directory, name}, expects_directory, check);
  };
  co_return co_await run_removal(volume, stage);
}

RemovalTask run_rename(Volume& volume, InodeId old_directory, std::string old_name,
                       InodeId new_directory, std::string new_name, RenameMode mode,
                       RemovalCheck old_check, RemovalCheck new_check) {
  const uint64_t rollback_count = volume.channel.get_known_rollback_count();
  const auto stage = [&](Transaction& transaction) {
    transaction.require_earlier_updates(rollback_count);
    return move_name(transaction, {old_directory, old_name}, {new_directory, new_name}, mode,
                     old_check, new_check);
  };
  co_return co_await run_removal(volume, stage);
}

}  // namespace minitx::fs
