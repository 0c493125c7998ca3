// Lets the mount make system calls on one of its own files, for what no notification can do.
#pragma once

#include <string>
#include <vector>

#include "mount/thread_status.h"
#include "runtime/file_descriptor.h"

namespace minitx::mount {

struct FileLocation {
  FileId file;
  std::vector<pid_t> thread_ids;  // Of threads that may have a descriptor of the file.
  std::string mount_point;
  uint64_t node_id = 0;
};

// An O_PATH descriptor. It needs no lookup of a name, and so no lock of a directory.
class FileReference {
 public:
  // Needs a descriptor that /proc shows, or CAP_DAC_READ_SEARCH. Can send requests to the mount.
  explicit FileReference(const FileLocation& location);

  bool is_open() const { return descriptor_.is_open(); }
  // Names no file unless is_open().
  std::string get_path() const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace minitx::mount
