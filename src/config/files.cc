#include "config/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <system_error>

#include "base/errors.h"

namespace minitx {
namespace {

StatusOr<std::string> read_descriptor(int descriptor, std::string_view name) {
  std::string contents;
  std::array<char, 65536> buffer;
  while (const ssize_t length = read(descriptor, buffer.data(), buffer.size())) {
    if (length < 0) return make_system_error("read", name);
    if (contents.size() + length > kMaxReadFileBytes) {
      return make_error(StatusCode::kInvalidArgument, "{} is too large: limit_bytes={}", name,
                        kMaxReadFileBytes);
    }
    contents.append(buffer.data(), length);
  }
  return contents;
}

Status write_and_sync(const std::string& path, int flags, std::string_view contents) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0644);
  if (descriptor < 0) return make_system_error("open", path);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  while (!contents.empty()) {
    const ssize_t written = write(descriptor, contents.data(), contents.size());
    if (written < 0) return make_system_error("write", path);
    contents.remove_prefix(written);
  }
  return fsync(descriptor) == 0 ? Status() : make_system_error("sync", path);
}

// Only a privileged process can set another owner, but any member of the group can set the group.
Status copy_permissions(const std::string& source_path, const std::string& path) {
  struct stat source {};
  if (stat(source_path.c_str(), &source) != 0) return {};
  if ((chown(path.c_str(), -1, source.st_gid) != 0 && errno != EPERM) ||
      (chown(path.c_str(), source.st_uid, -1) != 0 && errno != EPERM) ||
      chmod(path.c_str(), source.st_mode & ACCESSPERMS) != 0) {
    return make_system_error("set the permissions of", path);
  }
  return {};
}

}  // namespace

Status make_system_error(std::string_view action, std::string_view subject) {
  const int error = errno;
  const bool is_exhausted = error == ENOSPC || error == EDQUOT || error == EFBIG;
  const StatusCode code = error == ENOENT   ? StatusCode::kNotFound
                          : error == EACCES ? StatusCode::kPermissionDenied
                          : is_exhausted    ? StatusCode::kResourceExhausted
                                            : StatusCode::kIoError;
  return make_error(code, "cannot {} {}: {}", action, subject,
                    std::generic_category().message(error));
}

StatusOr<std::string> read_file(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_system_error("open", path);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  return read_descriptor(descriptor, path);
}

StatusOr<std::string> read_standard_input() {
  return read_descriptor(STDIN_FILENO, "the standard input");
}

std::string_view strip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

Status replace_file(const std::string& link_path, std::string_view contents) {
  const std::string path = std::filesystem::weakly_canonical(link_path);
  const std::string temporary_path = fmt::format("{}.{}.tmp", path, getpid());
  const absl::Cleanup remove_temporary = [&] { unlink(temporary_path.c_str()); };
  MINITX_RETURN_IF_ERROR(write_and_sync(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, contents));
  MINITX_RETURN_IF_ERROR(copy_permissions(path, temporary_path));
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return make_system_error("replace", path);
  return write_and_sync(get_parent_directory(path), O_RDONLY | O_DIRECTORY, {});
}

uid_t find_file_owner(const std::string& path) {
  struct stat attributes {};
  return stat(path.c_str(), &attributes) == 0 ? attributes.st_uid : 0;
}

std::string get_parent_directory(const std::string& path) {
  return std::filesystem::absolute(path).lexically_normal().parent_path();
}

Status create_directory(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  errno = error.value();
  return error ? make_system_error("create directory", path) : Status();
}

}  // namespace minitx
