#include "mount/node_table.h"

#include "fs/errors.h"
#include "mount/attributes.h"

namespace minitx::mount {

void Node::update_attributes(const fs::Attributes& current) {
  const bool has_new_permissions = !has_same_permissions(current, attributes);
  if (has_new_permissions) needs_permission_checks = true;
  if (is_regular_file() && open_count > 0 &&
      (current.size < attributes.size || has_new_permissions)) {
    delivery.record_change();
  }
  if (current.size < attributes.size) {
    kernel_size.outdated_size = std::max(kernel_size.outdated_size, attributes.size);
    ++kernel_size.reduction_count;
  }
  attributes = current;
}

void Node::fail_next_flush(int writeback_error_number) {
  writeback_error = fs::make_errno(writeback_error_number,
                                   "a writeback has failed: inode_number={}", get_inode().number);
  fails_next_flush = true;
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

NodePointer NodeTable::find_node(const Name& name) const {
  const auto entry = ids_by_name_.find(name);
  return entry != ids_by_name_.end() ? get_node(entry->second) : nullptr;
}

NodePointer NodeTable::add_lookup(const Name& name, const fs::Attributes& attributes) {
  NodePointer node = find_node(name.parent_id, attributes.inode);
  if (!node) {
    node = std::make_shared<Node>(Node{.id = ++last_id_, .attributes = attributes});
    nodes_[node->id] = node;
    ids_by_generation_[attributes.inode.generation].push_back(node->id);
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
  remove_key(node);
  for (const Name& name : node.cached_names) ids_by_name_.erase(name);
  const auto ids = ids_by_generation_.find(node.get_inode().generation);
  std::erase(ids->second, node.id);
  if (ids->second.empty()) ids_by_generation_.erase(ids);
  nodes_.erase(fuse_ino_t{node.id});
  return true;
}

void NodeTable::move_name(const Name& old_name, const Name& new_name) {
  if (const NodePointer node = remove_name(old_name)) set_name(*node, new_name);
}

NodePointer NodeTable::remove_name(const Name& name) {
  const auto entry = ids_by_name_.extract(name);
  if (!entry) return nullptr;
  NodePointer node = get_node(entry.mapped());
  node->cached_names.erase(name);
  return node;
}

std::vector<Name> NodeTable::list_cached_names(fs::InodeId inode) const {
  std::vector<Name> names;
  if (!ids_by_generation_.contains(inode.generation)) return names;
  for (const fuse_ino_t id : ids_by_generation_.at(inode.generation)) {
    names.insert(names.end(), get_node(id)->cached_names.begin(), get_node(id)->cached_names.end());
  }
  return names;
}

void NodeTable::set_name(Node& node, const Name& name) {
  remove_key(node);
  remove_name(name);
  node.name = name;
  node.cached_names.insert(name);
  ids_by_key_[make_key(name.parent_id, node.get_inode())] = node.id;
  ids_by_name_[name] = node.id;
}

void NodeTable::remove_key(const Node& node) {
  const auto entry = ids_by_key_.find(make_key(node.name.parent_id, node.get_inode()));
  if (entry != ids_by_key_.end() && entry->second == node.id) ids_by_key_.erase(entry);
}

}  // namespace minitx::mount
