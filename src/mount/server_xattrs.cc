// The requests about extended attributes.
#include <sys/xattr.h>

#include "fs/errors.h"
#include "mount/server.h"

namespace minitx::mount {
namespace {

using fs::kDone;

// A `max_bytes` of 0 asks for the length only.
Task<> reply_bytes(Request& request, ByteView bytes, size_t max_bytes) {
  if (max_bytes == 0) {
    request.send_reply(fuse_reply_xattr, bytes.size());
  } else if (bytes.size() <= max_bytes) {
    request.send_reply(fuse_reply_buf, bytes.data(), bytes.size());
  } else {
    co_return fs::make_errno(ERANGE, "buffer is too small: length={} max_bytes={}", bytes.size(),
                             max_bytes);
  }
  co_return kDone;
}

}  // namespace

Task<> Server::get_xattr(Request& request, fuse_ino_t node_id, std::string name, size_t max_bytes) {
  const fs::InodeId inode = nodes_.get_node(node_id)->get_inode();
  const Bytes value = co_await run_unless_freed(file_system_.get_xattr(inode, std::move(name)));
  co_return co_await reply_bytes(request, value, max_bytes);
}

Task<> Server::list_xattrs(Request& request, fuse_ino_t node_id, size_t max_bytes) {
  const fs::InodeId inode = nodes_.get_node(node_id)->get_inode();
  const std::vector<std::string> names = co_await run_unless_freed(file_system_.list_xattrs(inode));
  Bytes list;
  for (const std::string& name : names) {
    // The kernel checks the permission for each other request.
    if (name.starts_with("trusted.") && request.get_caller().uid != 0) continue;
    list.append(name).push_back('\0');
  }
  co_return co_await reply_bytes(request, list, max_bytes);
}

Task<> Server::set_xattr(Request& request, fuse_ino_t node_id, std::string name, Bytes value,
                         int flags) {
  if (flags != 0 && flags != XATTR_CREATE && flags != XATTR_REPLACE) {
    co_return fs::make_errno(EINVAL, "unsupported setxattr flags={:#x}", flags);
  }
  const fs::XattrMode mode = flags == XATTR_CREATE    ? fs::XattrMode::kCreate
                             : flags == XATTR_REPLACE ? fs::XattrMode::kReplace
                                                      : fs::XattrMode::kCreateOrReplace;
  const NodePointer node = nodes_.get_node(node_id);
  auto update = file_system_.set_xattr(node->get_inode(), std::move(name), std::move(value), mode);
  co_await run_unless_freed(run_update(request, std::move(update), node));
  request.send_success();
  co_return kDone;
}

Task<> Server::remove_xattr(Request& request, fuse_ino_t node_id, std::string name) {
  const NodePointer node = nodes_.get_node(node_id);
  auto update = file_system_.remove_xattr(node->get_inode(), std::move(name));
  co_await run_unless_freed(run_update(request, std::move(update), node));
  request.send_success();
  co_return kDone;
}

}  // namespace minitx::mount
