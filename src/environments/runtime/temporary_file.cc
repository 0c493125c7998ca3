#include "runtime/temporary_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "config/files.h"

namespace minitx {

std::string get_default_temporary_directory() {
  const char* directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

StatusOr<TemporaryFile> TemporaryFile::create(const std::string& directory) {
  std::string path = directory + "/minitx-XXXXXX";
  FileDescriptor descriptor(::mkostemp(path.data(), O_CLOEXEC));
  if (!descriptor.is_open() || ::unlink(path.c_str()) != 0) {
    return make_system_error("create a temporary file in", directory);
  }
  return TemporaryFile(std::move(descriptor), directory);
}

Status TemporaryFile::write_bytes(uint64_t offset, ByteView data) {
  while (!data.empty()) {
    const ssize_t count = ::pwrite(descriptor_.get(), data.data(), data.size(), offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return make_system_error("write a temporary file in", directory_);
    data.remove_prefix(count);
    offset += count;
  }
  return {};
}

Status TemporaryFile::read_bytes(uint64_t offset, std::span<char> output) const {
  while (!output.empty()) {
    const ssize_t count = ::pread(descriptor_.get(), output.data(), output.size(), offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return make_system_error("read a temporary file in", directory_);
    if (count == 0) break;
    output = output.subspan(count);
    offset += count;
  }
  std::ranges::fill(output, '\0');
  return {};
}

}  // namespace minitx
