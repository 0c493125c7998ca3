#include "mount/node_table.h"

#include <utility>

namespace minitx::mount {

NodeTable::NodeTable(const fs::Attributes& root, uint64_t random_number) {
  create_node(root);
  next_id_ += random_number >> 1;
}

NodePointer NodeTable::find_node(FuseNodeId id) const {
  const auto entry = nodes_.find(id);
  return entry != nodes_.end() ? entry->second : nullptr;
}

NodePointer NodeTable::find_node(const Name& name) const {
  const auto entry = ids_by_name_.find(name);
  return entry != ids_by_name_.end() ? get_node(entry->second) : nullptr;
}

NodePointer NodeTable::find_shared_node(fs::InodeId inode) const {
  const auto entry = shared_ids_.find(inode.generation);
  return entry != shared_ids_.end() ? get_node(entry->second) : nullptr;
}

bool NodeTable::has_name(const Node& node) const { return find_node(node.name).get() == &node; }

std::vector<NodePointer> NodeTable::list_open_nodes(fs::InodeId inode) const {
  const auto entry = inodes_by_generation_.find(inode.generation);
  if (entry == inodes_by_generation_.end()) return {};
  absl::flat_hash_set<FuseNodeId> ids = entry->second->watched_node_ids;
  ids.insert(entry->second->opening_node_ids.begin(), entry->second->opening_node_ids.end());
  std::vector<NodePointer> nodes;
  for (const FuseNodeId id : ids) {
    if (NodePointer node = find_node(id); node && node->is_open()) nodes.push_back(std::move(node));
  }
  return nodes;
}

std::vector<NodePointer> NodeTable::list_path_nodes(const Node& node) const {
  std::vector<NodePointer> path;
  for (FuseNodeId id = node.id; id != kRootNodeId; id = path.back()->name.parent_id) {
    path.push_back(find_node(id));
    // Names from different times can form a cycle.
    if (!path.back() || !has_name(*path.back()) || path.size() > nodes_.size()) return {};
  }
  absl::c_reverse(path);
  return path;
}

NodeLocation NodeTable::get_location(const Node& node) const {
  NodeLocation location = {.id = node.id,
                           .may_use_alias = node.is_regular_file() && node.kernel.is_outdated(),
                           .has_readers = node.handle_count > 0};
  const std::vector<NodePointer> path = list_path_nodes(node);
  if (node.id == kRootNodeId || !path.empty()) location.path = ".";
  for (const NodePointer& entry : path) location.path += "/" + entry->name.name;
  return location;
}

NodePointer NodeTable::create_node(const fs::Attributes& attributes) {
  std::shared_ptr<SharedInode>& inode = inodes_by_generation_[attributes.inode.generation];
  if (!inode) inode = std::make_shared<SharedInode>(SharedInode{attributes});
  ++inode->node_count;
  const FuseNodeId id = next_id_++;
  if (S_ISDIR(attributes.mode) || S_ISFIFO(attributes.mode) || S_ISSOCK(attributes.mode)) {
    shared_ids_[attributes.inode.generation] = id;
  }
  return nodes_[id] = std::make_shared<Node>(
             Node{.id = id, .inode = inode, .kernel = {.attributes = inode->attributes}});
}

NodePointer NodeTable::record_name(const Name& name, const fs::Attributes& attributes) {
  NodePointer node = find_node(name);
  if (node && !node->needs_replacement() && node->get_inode_id() == attributes.inode) return node;
  node = find_shared_node(attributes.inode);
  if (!node) node = create_node(attributes);
  if (node->is_directory() && node->lookup_count > 0 && node->name.parent_id != name.parent_id) {
    if (!node->has_former_parent(node->name.parent_id)) node->former_names.push_back(node->name);
    ++node->move_count;
  }
  set_name(*node, name);
  return node;
}

bool NodeTable::drop_lookups(Node& node, uint64_t lookup_count) {
  if (node.id == kRootNodeId) return false;
  node.lookup_count -= lookup_count;
  if (node.lookup_count > 0) return false;
  node.inode->watched_node_ids.erase(node.id);
  erase_unused_nodes(node.id);
  return true;
}

void NodeTable::erase_unused_nodes(FuseNodeId id) {
  while (id != kRootNodeId && nodes_.contains(id)) {
    const Node& node = *get_node(id);
    if (node.lookup_count > 0 || node.child_count > 0) return;
    if (has_name(node)) remove_name(node.name);
    shared_ids_.erase(node.get_inode_id().generation);
    if (--node.inode->node_count == 0) inodes_by_generation_.erase(node.get_inode_id().generation);
    nodes_.erase(std::exchange(id, node.name.parent_id));
    add_to_child_count(id, -1);
  }
}

void NodeTable::add_to_child_count(FuseNodeId parent_id, int32_t delta) {
  if (nodes_.contains(parent_id)) get_node(parent_id)->child_count += delta;
}

void NodeTable::set_name(Node& node, const Name& name) {
  if (has_name(node)) remove_name(node.name);
  const FuseNodeId old_parent_id = std::exchange(node.name, name).parent_id;
  add_to_child_count(name.parent_id, 1);
  add_to_child_count(old_parent_id, -1);
  erase_unused_nodes(old_parent_id);
  ids_by_name_[name] = node.id;
}

}  // namespace minitx::mount
