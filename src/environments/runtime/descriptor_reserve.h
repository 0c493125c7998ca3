// Descriptors that are kept for the files of a data directory, so that storage can open a file
// while sockets have taken every free descriptor. Thread-safe.
#pragma once

#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "config/paths.h"

namespace minitx {

class DescriptorReserve {
 public:
  // Reserves up to `descriptor_count` descriptors.
  explicit DescriptorReserve(size_t descriptor_count);

  // Like openat, with O_CLOEXEC and mode 0600. Uses a reserved descriptor if none is free.
  FileDescriptor open_at(int directory_descriptor, const char* name, int flags,
                         DirectoryOwner owner = DirectoryOwner::kCaller);
  // Closes the file. If the reserve is incomplete, its descriptor joins it without ever being free.
  void close_file(FileDescriptor descriptor);

 private:
  const size_t max_descriptor_count_;
  // The reserved descriptors are duplicates of this one.
  const FileDescriptor placeholder_;
  std::mutex mutex_;
  std::vector<FileDescriptor> descriptors_;
};

}  // namespace minitx
