// Lets the mount make system calls on one of its own files, for what no notification can do.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "mount/thread_status.h"

namespace minitx::mount {

struct FileLocation {
  FileId file;
  std::vector<pid_t> thread_ids;  // Of threads that may have a descriptor of the file.
  std::string mount_point;
  uint64_t node_id = 0;
};

// Calls `action` with paths of the file until it returns true, and returns whether it did. A path
// can be on a read-only bind mount. It needs no lookup of a name, and so no lock of a directory.
// Needs CAP_DAC_READ_SEARCH, or a descriptor that /proc shows. Can send requests to the mount.
bool try_file_paths(const FileLocation& location,
                    const std::function<bool(const std::string& path)>& action);

}  // namespace minitx::mount
