#include "mount/xattr_service.h"

#include <sys/xattr.h>
#include <unistd.h>

#include "mount/permissions.h"

namespace minitx::mount {
namespace {

Task<> send_bytes(Request& request, Bytes bytes, size_t max_bytes) {
  if (max_bytes == 0) {
    request.send_reply(XattrLengthReply{bytes.size()});
  } else if (bytes.size() <= max_bytes) {
    request.send_reply(std::move(bytes));
  } else {
    co_return fs::make_errno(ERANGE, "buffer is too small: length={} max_bytes={}", bytes.size(),
                             max_bytes);
  }
  co_return kDone;
}

// The kernel may have checked the access to a user attribute against outdated permissions. `mask`
// is R_OK or W_OK.
fs::UpdateOptions make_permission_check(const Request& request, const KernelInode& kernel,
                                        const std::string& name, uint32_t mask) {
  fs::UpdateOptions options;
  if (!name.starts_with("user.")) return options;
  options.check_permission = [&request, mask, checked = kernel.attributes,
                              is_outdated = kernel.is_outdated()](
                                 const fs::Attributes& current) -> std::optional<fs::Error> {
    if (!is_outdated && has_same_permissions(current, checked)) return std::nullopt;
    const Caller caller = request.identify_caller();
    const bool needs_owner = mask == W_OK && S_ISDIR(current.mode) && (current.mode & S_ISVTX) != 0;
    if (is_access_certain(caller, current, mask) &&
        (!needs_owner || is_owner_or_root(caller, current))) {
      return std::nullopt;
    }
    return fs::make_errno(EAGAIN, "access is no longer certain: user_id={} owner_id={} mode={:#o}",
                          caller.user_id, current.user_id, current.mode);
  };
  return options;
}

}  // namespace

fs::Error XattrService::translate_error(const NodePointer& node, fs::Error error) {
  const bool is_open_file = node->is_regular_file() && node->handle_count > 0;
  if (Context::is_removal_race(error) && !is_open_file) error.number = ENOENT;
  if (error.number == EAGAIN) error.number = ESTALE;
  return error;
}

Task<> XattrService::get_xattr(Request& request, FuseNodeId node_id, std::string name,
                               size_t max_bytes) {
  // The kernel itself requests these under the inode lock, also for the helper, so they must not
  // wait.
  if (name.starts_with("security."))
    co_return fs::make_errno(EOPNOTSUPP, "unsupported attribute: name=\"{}\"", name);
  const NodePointer node = context_.nodes.get_node(node_id);
  const fs::InodeId inode = node->get_inode_id();
  const fs::UpdateOptions options = make_permission_check(request, node->kernel, name, R_OK);
  co_await context_.requests.wait_for_abandoned_updates(inode.generation);
  const fs::Result<Bytes> value =
      co_await context_.library.get_xattr(inode, name, options).capture();
  if (!value.ok()) co_return translate_error(node, value.error());
  co_return co_await send_bytes(request, *value, max_bytes);
}

Task<> XattrService::list_xattrs(Request& request, FuseNodeId node_id, size_t max_bytes) {
  const NodePointer node = context_.nodes.get_node(node_id);
  const fs::InodeId inode = node->get_inode_id();
  co_await context_.requests.wait_for_abandoned_updates(inode.generation);
  const auto names = co_await context_.file_system.list_xattrs(inode).capture();
  if (!names.ok()) co_return translate_error(node, names.error());
  Bytes list;
  for (const std::string& name : *names) {
    // For each other request, the kernel checks this permission.
    if (name.starts_with("trusted.") && !has_capability(request.identify_caller(), CAP_SYS_ADMIN)) {
      continue;
    }
    list.append(name).push_back('\0');
  }
  co_return co_await send_bytes(request, list, max_bytes);
}

Task<> XattrService::update_xattr(Request& request, FuseNodeId node_id, std::string name,
                                  std::optional<Bytes> value, int flags) {
  if (flags != 0 && flags != XATTR_CREATE && flags != XATTR_REPLACE) {
    co_return fs::make_errno(EINVAL, "unsupported setxattr flags={:#x}", flags);
  }
  const fs::XattrMode mode = flags == XATTR_CREATE    ? fs::XattrMode::kCreate
                             : flags == XATTR_REPLACE ? fs::XattrMode::kReplace
                                                      : fs::XattrMode::kCreateOrReplace;
  const NodePointer node = context_.nodes.get_node(node_id);
  const fs::InodeId inode = node->get_inode_id();
  node->kernel.record_locked_request();
  const fs::UpdateOptions options = make_permission_check(request, node->kernel, name, W_OK);
  co_await context_.requests.begin_update(request, inode);
  const fs::Result<> updated =
      co_await context_.library.update_xattr(inode, name, value, mode, options).capture();
  node->inode->cache_deadline = {};
  if (!updated.ok()) co_return translate_error(node, updated.error());
  request.send_success();
  co_return kDone;
}

}  // namespace minitx::mount
