#include "runtime/temporary_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <random>

#include "config/files.h"

namespace minitx {

std::string get_default_temporary_directory() {
  const char* directory = std::getenv("TMPDIR");
  return directory != nullptr && *directory != '\0' ? directory : "/var/tmp";
}

std::string make_temporary_name() {
  std::random_device device;
  return fmt::format("minitx-{:08x}{:08x}", device(), device());
}

StatusOr<TemporaryFile> TemporaryFile::create(const std::string& directory) {
  const std::string name = make_temporary_name();
  const FileDescriptor parent(open_path(directory, O_PATH | O_DIRECTORY));
  FileDescriptor descriptor(
      parent.is_open() ? open_path(name, O_RDWR | O_CREAT | O_EXCL, 0600, parent.get()) : -1);
  if (!descriptor.is_open() || ::unlinkat(parent.get(), name.c_str(), 0) != 0) {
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
