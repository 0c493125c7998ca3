// The requests of Server about file locks. The library keeps the locks of all mounts.
#include <utility>

#include "fs/errors.h"
#include "mount/attributes.h"
#include "mount/server.h"

namespace minitx::mount {

using fs::kDone;

Task<> Server::get_lock(Request& request, fuse_ino_t node_id, fs::FileLock lock) {
  const fs::InodeId inode = nodes_.get_node(node_id)->get_inode();
  const std::optional<fs::FileLock> conflict =
      co_await file_system_.find_conflicting_lock(inode, lock);
  struct flock values = {};
  values.l_type = F_UNLCK;
  if (conflict) values = make_flock(*conflict);
  request.send_reply(fuse_reply_lock, &values);
  co_return kDone;
}

Task<> Server::set_lock(Request& request, uint64_t handle_id, fs::FileLock lock, bool waits) {
  const NodePointer node = handles_.at(handle_id)->node;
  const LockOwner owner = {lock.kind, lock.owner};
  const bool is_unlock = lock.mode == fs::LockMode::kUnlocked;
  if (node->lock_handle_ids.contains(owner)) {
    // The call may release bytes, and their next owner has to see every change made under the lock.
    co_await requests_.wait_for_abandoned_updates();
    co_await kernel_cache_.invalidate_pages(node);
  }
  if (request.is_abandoned()) co_return kDone;
  if (!is_unlock) node->lock_handle_ids[owner] = handle_id;
  if (waits && !is_unlock) {
    const std::function<bool()> is_cancelled = [&] {
      return request.is_interrupted() || is_stopping_;
    };
    const fs::Result<> locked =
        co_await file_system_.wait_for_lock(node->get_inode(), lock, is_cancelled).capture();
    if (locked.error().number == EINTR && is_stopping_) {
      co_return fs::make_errno(ENOTCONN, "the mount is stopping");
    }
    if (!locked.ok()) co_return locked.error();
  } else {
    co_await file_system_.set_lock(node->get_inode(), lock);
  }
  if (!is_unlock) {
    // The owner may have closed the file during the wait.
    if (request.is_abandoned() && !node->lock_handle_ids.contains(owner)) {
      co_return co_await release_locks(node, owner);
    }
    node->lock_handle_ids[owner] = handle_id;
    // Also makes the kernel discard the sizes in replies that precede the grant.
    kernel_cache_.invalidate_attributes(*node);
    co_await kernel_cache_.invalidate_pages(node);
  }
  request.send_success();
  co_return kDone;
}

Task<> Server::release_locks(NodePointer node, LockOwner owner) {
  node->lock_handle_ids.erase(owner);
  co_await requests_.wait_for_abandoned_updates();
  const fs::FileLock unlock = {
      .kind = owner.first, .mode = fs::LockMode::kUnlocked, .owner = owner.second};
  co_return co_await file_system_.set_lock(node->get_inode(), unlock);
}

Task<> Server::flush(Request& request, fuse_ino_t node_id, uint64_t owner_id) {
  const NodePointer node = nodes_.get_node(node_id);
  const LockOwner owner = {fs::LockKind::kRange, owner_id};
  if (node->lock_handle_ids.contains(owner)) co_await release_locks(node, owner);
  request.send_success();
  co_return kDone;
}

}  // namespace minitx::mount
