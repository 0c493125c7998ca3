// Serves the requests about extended attributes.
#pragma once

#include <optional>
#include <string>

#include "mount/context.h"

namespace minitx::mount {

class XattrService {
 public:
  explicit XattrService(Context& context) : context_(context) {}

  // For these two, a `max_bytes` of 0 requests only the length of the result.
  Task<> get_xattr(Request& request, FuseNodeId node_id, std::string name, size_t max_bytes);
  Task<> list_xattrs(Request& request, FuseNodeId node_id, size_t max_bytes);
  // Removes the attribute if `value` is not set. `flags` are those of setxattr.
  Task<> update_xattr(Request& request, FuseNodeId node_id, std::string name,
                      std::optional<Bytes> value, int flags);

 private:
  // Turns the ESTALE of an inode that another mount has freed since its lookup into ENOENT, and the
  // EAGAIN of changed permissions into ESTALE, after which the kernel checks them again.
  static fs::Error translate_error(const NodePointer& node, fs::Error error);

  Context& context_;
};

}  // namespace minitx::mount
