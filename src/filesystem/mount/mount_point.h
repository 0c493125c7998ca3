// Checks a mount point before a mount and before an unmount.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "minitx/status.h"

namespace minitx::mount {

// Detaches the mounts that killed `minitx fs mount` processes left at `path`, and fails unless
// `path` is then a directory without a minitx mount. Leaves any other file system alone.
// Returns that directory. Each later step uses it, because another user may change `path`.
StatusOr<FileDescriptor> prepare_mount_point(const std::string& path);

// Unlike realpath, sends no request to the file system of `file`. Returns "" on an error.
std::string resolve_path(const FileDescriptor& file);
// Returns the path with which libfuse mounts on `directory`.
std::string get_mount_target(const FileDescriptor& directory);
// Returns the device number of the topmost file system on `directory`, and sends it no request.
std::optional<dev_t> find_device_number(const FileDescriptor& directory);

}  // namespace minitx::mount
