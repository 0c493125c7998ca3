// A file without a name, whose space is freed when it is closed or its process dies.
#pragma once

#include <span>
#include <string>

#include "base/file_descriptor.h"
#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

// Returns $TMPDIR, or /var/tmp, which unlike /tmp is rarely in memory.
std::string get_default_temporary_directory();
// Returns a name that no other process can predict.
std::string make_temporary_name();

// The methods block.
class TemporaryFile {
 public:
  static StatusOr<TemporaryFile> create(const std::string& directory);

  Status write_bytes(uint64_t offset, ByteView data);
  // Bytes that were never written read as zeros.
  Status read_bytes(uint64_t offset, std::span<char> output) const;

 private:
  TemporaryFile(FileDescriptor descriptor, std::string directory)
      : descriptor_(std::move(descriptor)), directory_(std::move(directory)) {}

  FileDescriptor descriptor_;
  std::string directory_;
};

}  // namespace minitx
