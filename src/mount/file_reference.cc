#include "mount/file_reference.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <array>

namespace minitx::mount {
namespace {

FileDescriptor open_by_node_id(const std::string& mount_point, uint64_t node_id) {
  // A file_handle of the type FILEID_INO64_GEN. The mount's generations are 0.
  constexpr uint32_t kHandleType = 0x81;
  std::array<uint32_t, 5> handle = {3 * sizeof(uint32_t), kHandleType,
                                    static_cast<uint32_t>(node_id >> 32),
                                    static_cast<uint32_t>(node_id), 0};
  const FileDescriptor root(open(mount_point.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return FileDescriptor(open_by_handle_at(root.get(), reinterpret_cast<file_handle*>(handle.data()),
                                          O_PATH | O_CLOEXEC));
}

}  // namespace

FileReference::FileReference(const FileLocation& location) {
  for (const pid_t thread_id : location.thread_ids) {
    const std::optional<std::string> path = find_descriptor_path(thread_id, location.file);
    if (!path) continue;
    descriptor_ = FileDescriptor(open(path->c_str(), O_PATH | O_CLOEXEC));
    // The thread may have replaced its descriptor meanwhile.
    if (is_same_file(get_path(), location.file)) return;
  }
  descriptor_ = open_by_node_id(location.mount_point, location.node_id);
  // Another file system can cover the mount point.
  if (!is_same_file(get_path(), location.file)) descriptor_ = {};
}

std::string FileReference::get_path() const {
  return fmt::format("/proc/self/fd/{}", descriptor_.get());
}

}  // namespace minitx::mount
