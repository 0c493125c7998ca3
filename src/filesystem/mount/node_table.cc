#include "mount/node_table.h"

#include <climits>
#include <utility>

namespace minitx::mount {

NodeTable::NodeTable(const fs::Attributes& root) { create_node(root); }

std::optional<NodeTable::SharedKey> NodeTable::make_shared_key(FuseNodeId parent_id,
                                                               fs::InodeId inode) {
  const uint32_t type = inode.get_type();
  if (type != S_IFDIR && type != S_IFIFO && type != S_IFSOCK) return std::nullopt;
  return SharedKey(inode.generation, type == S_IFDIR ? parent_id : 0);
}

NodePointer NodeTable::find_node(const Name& name) const {
  const auto entry = ids_by_name_.find(name);
  return entry != ids_by_name_.end() ? get_node(entry->second) : nullptr;
}

NodePointer NodeTable::find_shared_node(FuseNodeId parent_id, fs::InodeId inode) const {
  const std::optional<SharedKey> key = make_shared_key(parent_id, inode);
  return key && shared_ids_.contains(*key) ? get_node(shared_ids_.at(*key)) : nullptr;
}

bool NodeTable::has_name(const Node& node) const { return find_node(node.name).get() == &node; }

NodeLocation NodeTable::get_location(const Node& node) const {
  NodeLocation location = {.id = node.id,
                           .is_regular_file = node.is_regular_file(),
                           .has_readers = node.readable_handle_count > 0};
  std::string path;
  for (const Node* current = &node; current->id != kRootNodeId;) {
    const auto parent = nodes_.find(current->name.parent_id);
    if (parent == nodes_.end() || !has_name(*current) || path.size() >= PATH_MAX) return location;
    path.insert(0, "/" + current->name.name);
    current = parent->second.get();
  }
  location.path = "." + path;
  return location;
}

NodePointer NodeTable::create_node(const fs::Attributes& attributes) {
  std::shared_ptr<SharedInode>& inode = inodes_by_generation_[attributes.inode.generation];
  if (!inode) inode = std::make_shared<SharedInode>(SharedInode{attributes});
  ++inode->node_count;
  const FuseNodeId id = next_id_++;
  return nodes_[id] = std::make_shared<Node>(
             Node{.id = id, .inode = inode, .kernel = {.attributes = inode->attributes}});
}

NodePointer NodeTable::add_lookup(const Name& name, const fs::Attributes& attributes) {
  NodePointer node = find_node(name);
  if (!node || node->is_retired || node->get_inode_id() != attributes.inode) {
    node = find_shared_node(name.parent_id, attributes.inode);
    if (!node) node = create_node(attributes);
    set_name(*node, name);
  }
  ++node->lookup_count;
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
    erase_keys(node);
    if (--node.inode->node_count == 0) inodes_by_generation_.erase(node.get_inode_id().generation);
    nodes_.erase(std::exchange(id, node.name.parent_id));
    add_to_child_count(id, -1);
  }
}

void NodeTable::add_to_child_count(FuseNodeId parent_id, int32_t delta) {
  if (nodes_.contains(parent_id)) get_node(parent_id)->child_count += delta;
}

void NodeTable::set_name(Node& node, const Name& name) {
  erase_keys(node);
  const FuseNodeId old_parent_id = std::exchange(node.name, name).parent_id;
  add_to_child_count(name.parent_id, 1);
  add_to_child_count(old_parent_id, -1);
  erase_unused_nodes(old_parent_id);
  ids_by_name_[name] = node.id;
  if (const auto key = make_shared_key(name.parent_id, node.get_inode_id())) {
    shared_ids_[*key] = node.id;
  }
}

void NodeTable::erase_keys(const Node& node) {
  if (has_name(node)) ids_by_name_.erase(node.name);
  const std::optional<SharedKey> key = make_shared_key(node.name.parent_id, node.get_inode_id());
  if (key && shared_ids_.contains(*key) && shared_ids_.at(*key) == node.id) shared_ids_.erase(*key);
}

}  // namespace minitx::mount
