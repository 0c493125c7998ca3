// Checks a mount point before a mount and before an unmount.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

#include "minitx/status.h"

namespace minitx::mount {

// Detaches the mounts that killed `minitx fs mount` processes left at `path`, and fails unless
// `path` is then a directory without a minitx mount. Leaves any other file system alone.
Status prepare_mount_point(const std::string& path);

// Unlike realpath, sends no request to the file system at `path`. Returns "" on an error.
std::string resolve_path(const std::string& path);
// Returns the device number of the file system at `path`, and sends it no request.
std::optional<dev_t> find_device_number(const std::string& path);

}  // namespace minitx::mount
