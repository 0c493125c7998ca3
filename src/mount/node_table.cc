#include "mount/node_table.h"

#include "mount/attributes.h"

namespace minitx::mount {
namespace {

template <typename Key>
void erase_entry(absl::flat_hash_map<Key, fuse_ino_t>& index, const Key& key, fuse_ino_t id) {
  if (const auto entry = index.find(key); entry != index.end() && entry->second == id) {
    index.erase(entry);
  }
}

}  // namespace

void Node::update_attributes(const fs::Attributes& current) {
  const bool has_new_permissions = !has_same_permissions(current, attributes);
  if (has_new_permissions) needs_permission_checks = true;
  if (is_regular_file() && open_count > 0 &&
      (current.size < attributes.size || has_new_permissions)) {
    delivery.record_change();
  }
  attributes = current;
}

NodeTable::NodeTable(fs::InodeId root) {
  nodes_[FUSE_ROOT_ID] = std::make_shared<Node>(
      Node{.id = FUSE_ROOT_ID, .attributes = {.inode = root, .mode = S_IFDIR}});
}

NodeTable::Key NodeTable::make_key(fuse_ino_t parent_id, fs::InodeId inode) {
  return {inode.generation, inode.get_type() == S_IFDIR ? parent_id : 0};
}

NodePointer NodeTable::find_node(fuse_ino_t parent_id, fs::InodeId inode) const {
  const auto entry = ids_by_key_.find(make_key(parent_id, inode));
  return entry != ids_by_key_.end() ? get_node(entry->second) : nullptr;
}

NodePointer NodeTable::add_lookup(const Name& name, const fs::Attributes& attributes) {
  NodePointer node = find_node(name.parent_id, attributes.inode);
  if (!node) {
    node = std::make_shared<Node>(Node{.id = ++last_id_, .attributes = attributes});
    nodes_[node->id] = node;
  }
  node->update_attributes(attributes);
  ++node->lookup_count;
  set_name(*node, name);
  return node;
}

bool NodeTable::drop_lookups(Node& node, uint64_t lookup_count) {
  if (node.id == FUSE_ROOT_ID) return false;
  node.lookup_count -= lookup_count;
  if (node.lookup_count > 0) return false;
  remove_from_indexes(node);
  nodes_.erase(fuse_ino_t{node.id});
  return true;
}

void NodeTable::move_name(const Name& old_name, const Name& new_name) {
  const auto entry = ids_by_name_.find(old_name);
  if (entry != ids_by_name_.end()) set_name(*get_node(entry->second), new_name);
}

void NodeTable::set_name(Node& node, const Name& name) {
  if (node.name != name) {
    remove_from_indexes(node);
    node.name = name;
  }
  ids_by_key_[make_key(name.parent_id, node.get_inode())] = node.id;
  ids_by_name_[name] = node.id;
}

void NodeTable::remove_from_indexes(const Node& node) {
  erase_entry(ids_by_key_, make_key(node.name.parent_id, node.get_inode()), node.id);
  erase_entry(ids_by_name_, node.name, node.id);
}

}  // namespace minitx::mount
