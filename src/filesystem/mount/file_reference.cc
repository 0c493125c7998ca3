#include "mount/file_reference.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/file_descriptor.h"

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

bool try_file_paths(const FileLocation& location,
                    const std::function<bool(const std::string& path)>& action) {
  const auto try_descriptor = [&](const FileDescriptor& descriptor) {
    const std::string path = fmt::format("/proc/self/fd/{}", descriptor.get());
    // Another file system can cover the mount point, and a thread can replace its descriptor.
    return is_same_file(path, location.file) && action(path);
  };
  return std::ranges::any_of(location.thread_ids,
                             [&](pid_t thread_id) {
                               const std::optional<std::string> path =
                                   find_descriptor_path(thread_id, location.file);
                               return path && try_descriptor(FileDescriptor(
                                                  open(path->c_str(), O_PATH | O_CLOEXEC)));
                             }) ||
         try_descriptor(open_by_node_id(location.mount_point, location.node_id));
}

}  // namespace minitx::mount
