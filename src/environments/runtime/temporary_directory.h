// A directory that is removed with its contents, even if its process is killed.
#pragma once

#include <sys/types.h>

#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "minitx/status.h"

namespace minitx {

// A child process removes the directory once this process has closed a pipe to it.
class TemporaryDirectory {
 public:
  // Only the owner has access.
  static StatusOr<std::unique_ptr<TemporaryDirectory>> create(const std::string& parent_directory);
  // Waits for the removal.
  ~TemporaryDirectory();

  const std::string& get_path() const { return path_; }

 private:
  TemporaryDirectory(std::string path, FileDescriptor pipe, pid_t process_id)
      : path_(std::move(path)), pipe_(std::move(pipe)), process_id_(process_id) {}

  const std::string path_;
  FileDescriptor pipe_;
  const pid_t process_id_;
};

}  // namespace minitx
