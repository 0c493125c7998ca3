#include "mount/write_lease_guards.h"

#include <fcntl.h>
#include <sys/mount.h>

namespace minitx::mount {
namespace {

void destroy_on_thread(NotifierPool& threads, std::shared_ptr<void> object) {
  threads.start_job([object = std::move(object)]() mutable { object.reset(); });
}

}  // namespace

std::function<bool()> WriteLeaseGuards::add_guard(const MountLocation& mount, FuseNodeId node_id) {
  unused_node_ids_.erase(node_id);
  if (guards_.contains(node_id)) return nullptr;
  const auto guard = guards_[node_id] = std::make_shared<Guard>();
  if (!clone_) clone_ = std::make_shared<Clone>();
  return [mount, node_id, guard, clone = clone_, table = table_] {
    std::call_once(clone->open_flag, [&] {
      const FileDescriptor root(
          open_tree(AT_FDCWD, mount.mount_point.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
      if (root.is_open()) clone->root.emplace().store_file(root);
    });
    if (const auto slot = clone->root ? table->allocate_slot() : std::nullopt) {
      guard->file = std::make_shared<RegisteredFile>(table, *slot);
      open_hidden_node(*clone->root, mount.device_number, node_id, *guard->file);
    }
    guard->is_opening = false;
    return true;
  };
}

void WriteLeaseGuards::remove_guard(FuseNodeId node_id) {
  if (guards_.contains(node_id)) unused_node_ids_.insert(node_id);
}

void WriteLeaseGuards::close_unused_guards(NotifierPool& threads) {
  absl::erase_if(unused_node_ids_, [&](FuseNodeId node_id) {
    Guard& guard = *guards_.at(node_id);
    if (guard.is_opening) return false;
    if (guard.file) destroy_on_thread(threads, std::move(guard.file));
    guards_.erase(node_id);
    return true;
  });
}

void WriteLeaseGuards::close_clone(NotifierPool& threads) {
  if (clone_) destroy_on_thread(threads, std::exchange(clone_, nullptr));
}

}  // namespace minitx::mount
