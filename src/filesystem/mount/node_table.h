// The node ids that the kernel knows, with their names and inodes.
#pragma once

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "fs/mount_interface.h"
#include "mount/kernel.h"
#include "mount/kernel_inode.h"

namespace minitx::mount {

// Attributes, with a time at which the operation that returned them had not yet started.
struct Observation {
  fs::Attributes attributes;
  Clock::Time start_time;
};

// The state that all nodes of one inode share.
struct SharedInode {
  // Keeps the newest attributes, in whichever order overlapping operations finish.
  void record_attributes(const Observation& observed, Clock::Time now) {
    if (observed.start_time <= record_time && fs::is_older(observed.attributes, attributes)) return;
    attributes = observed.attributes;
    record_time = now;
  }

  fs::Attributes attributes;
  Clock::Time record_time = Clock::Time::min();
  // Until this time, a lookup may answer from `attributes`.
  Clock::Time cache_deadline;
  std::string link_target;
  uint64_t node_count = 0;
  // The nodes that are open or have unexpired attributes, and so must follow the other nodes.
  absl::flat_hash_set<FuseNodeId> watched_node_ids;
  // The nodes with a running open, once for each.
  std::vector<FuseNodeId> opening_node_ids;
};

struct Node {
  fs::InodeId get_inode_id() const { return inode->attributes.inode; }
  bool is_open() const {
    return handle_count > 0 || absl::c_linear_search(inode->opening_node_ids, id);
  }
  bool is_regular_file() const { return S_ISREG(inode->attributes.mode); }
  bool is_directory() const { return S_ISDIR(inode->attributes.mode); }
  // Returns whether the file has changed under a cached handle, which takes an expiry of this
  // mount. The node's pages must then never get the new bytes.
  bool has_outdated_handle() const {
    return cached_handle_count > 0 && cached_data_version != inode->attributes.data_version;
  }
  // Returns whether the next lookup of `name` must return a new node.
  bool needs_replacement() const { return is_retired || has_outdated_handle(); }
  bool has_former_parent(FuseNodeId parent_id) const {
    return absl::c_any_of(former_names,
                          [=](const Name& former) { return former.parent_id == parent_id; });
  }

  FuseNodeId id = 0;
  std::shared_ptr<SharedInode> inode;
  // The name of its last lookup or rename, which it may have lost since.
  Name name;
  // After a move of a directory by another mount, the names that its dentry may still have.
  std::vector<Name> former_names;
  uint64_t move_count = 0;
  // The NodeAlias::serial_number of the last lookup through an alias.
  uint64_t last_alias_number = 0;
  // The running lookups that have given the node a name for which the kernel has no dentry yet.
  uint32_t renaming_lookup_count = 0;
  KernelInode kernel;
  uint64_t lookup_count = 0;
  // The nodes whose `name` is in this directory.
  uint32_t child_count = 0;
  uint32_t handle_count = 0;
  // The last FUSE_FLUSH, unless a write has followed it.
  Clock::Time flush_time = Clock::Time::min();
  // The requests that wait for other mounts while they have the inode lock, and the truncations
  // among them.
  uint32_t announcement_count = 0;
  uint32_t truncation_count = 0;
  uint32_t readable_handle_count = 0;
  uint32_t writable_handle_count = 0;
  uint32_t cached_handle_count = 0;
  uint64_t cached_data_version = 0;
  // The data version of the pages that were last dropped because their node did not answer.
  std::optional<uint64_t> dropped_data_version;
  // The handle of FUSE_CREATE, until a request shows that its open has returned. Otherwise 0.
  HandleId creating_handle_id = 0;
  // The name under which a lookup without a thread id has last returned this shared node.
  std::optional<Name> anonymous_name;
  // The kernel may not cache the attributes, so that each read sends a request.
  bool is_uncacheable = false;
  // The inode is freed, so another one can have its inode number.
  bool is_freed = false;
  // The kernel's inode could not be corrected, so the next lookup of `name` returns a new node.
  bool is_retired = false;
};

// A task holds one, because the kernel may forget the node of an abandoned request.
using NodePointer = std::shared_ptr<Node>;

// Each name of an inode has its own node. If both names of a rename gave one node, the kernel would
// report success without a request, also when another mount has just made that rename.
//
// There are two exceptions. A FIFO or socket has one node, because the kernel connects its users
// through its own inode. So has a directory, because the kernel keeps its locks and working
// directories there.
class NodeTable {
 public:
  // A file handle, as of name_to_handle_at, consists of a node id and outlives the mount. So each
  // mount passes another `random_number`, which selects its ids.
  NodeTable(const fs::Attributes& root, uint64_t random_number);

  const NodePointer& get_node(FuseNodeId id) const { return nodes_.at(id); }
  const absl::flat_hash_map<FuseNodeId, NodePointer>& get_nodes() const { return nodes_; }
  // These three functions return null if there is no such node.
  NodePointer find_node(FuseNodeId id) const;
  NodePointer find_node(const Name& name) const;
  NodePointer find_shared_node(fs::InodeId inode) const;
  bool has_name(const Node& node) const;
  // Includes the nodes with a running open.
  std::vector<NodePointer> list_open_nodes(fs::InodeId inode) const;
  // Returns the nodes from a child of the root down to `node`, or none if one has lost its name.
  std::vector<NodePointer> list_path_nodes(const Node& node) const;
  NodeLocation get_location(const Node& node) const;

  // Finds or creates the node of `name`. The caller must count a lookup, or give it a child.
  NodePointer record_name(const Name& name, const fs::Attributes& attributes);
  // Returns whether the kernel has now forgotten the node. A directory stays in the table while it
  // has children, because an inotify watch keeps a kernel inode but not its parent.
  bool drop_lookups(Node& node, uint64_t lookup_count);
  void set_name(Node& node, const Name& name);
  void remove_name(const Name& name) { ids_by_name_.erase(name); }

 private:
  NodePointer create_node(const fs::Attributes& attributes);
  // Erases the node if it has no lookup and no child, and then its ancestors in the same way.
  void erase_unused_nodes(FuseNodeId id);
  // Does nothing if the table lacks `parent_id`.
  void add_to_child_count(FuseNodeId parent_id, int32_t delta);

  absl::flat_hash_map<FuseNodeId, NodePointer> nodes_;
  absl::flat_hash_map<Name, FuseNodeId> ids_by_name_;
  absl::flat_hash_map<uint64_t, FuseNodeId> shared_ids_;  // By generation.
  absl::flat_hash_map<uint64_t, std::shared_ptr<SharedInode>> inodes_by_generation_;
  FuseNodeId next_id_ = kRootNodeId;
};

}  // namespace minitx::mount
