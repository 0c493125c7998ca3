#include "config/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <random>
#include <system_error>

#include "base/errors.h"

namespace minitx {
namespace {

bool write_and_sync(int descriptor, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t written = write(descriptor, contents.data(), contents.size());
    if (written < 0) return false;
    contents.remove_prefix(written);
  }
  return fsync(descriptor) == 0;
}

bool copy_access_control_list(int source, int target) {
  constexpr const char* kName = "system.posix_acl_access";
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t size = fgetxattr(source, kName, list.data(), list.size());
  if (size >= 0) return fsetxattr(target, kName, list.data(), size, 0) == 0;
  // The target may have inherited a list from its directory.
  return errno == ENOTSUP ||
         (errno == ENODATA && (fremovexattr(target, kName) == 0 || errno == ENODATA));
}

// Only a privileged process can set another owner, but any member of the group can set the group.
bool copy_permissions(int directory, const char* source_name, int target) {
  const int source = openat(directory, source_name, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  if (source < 0) {
    if (errno != ENOENT) return false;
    inherit_owner(directory, target);
    return true;
  }
  const absl::Cleanup close_source = [source] { close(source); };
  struct stat attributes {};
  return fstat(source, &attributes) == 0 &&
         (fchown(target, -1, attributes.st_gid) == 0 || errno == EPERM) &&
         (fchown(target, attributes.st_uid, -1) == 0 || errno == EPERM) &&
         copy_access_control_list(source, target) &&
         fchmod(target, attributes.st_mode & ACCESSPERMS) == 0;
}

bool replace_entry(int directory, const char* name, std::string_view contents) {
  const std::string temporary_name = fmt::format("{}.{:08x}.tmp", name, std::random_device()());
  const int file =
      openat(directory, temporary_name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
  if (file < 0) return false;
  const absl::Cleanup close_file = [file] { close(file); };
  if (!copy_permissions(directory, name, file) || !write_and_sync(file, contents) ||
      renameat(directory, temporary_name.c_str(), directory, name) != 0) {
    const int error = errno;
    unlinkat(directory, temporary_name.c_str(), 0);
    errno = error;
    return false;
  }
  const int parent = openat(directory, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (parent < 0) return false;
  const absl::Cleanup close_parent = [parent] { close(parent); };
  return fsync(parent) == 0;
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
                    error == ELOOP && geteuid() == 0
                        ? "a symbolic link in the path does not belong to root, or forms a loop"
                        : std::generic_category().message(error));
}

StatusOr<std::string> read_descriptor(int descriptor, std::string_view name, size_t max_bytes) {
  std::string contents;
  std::array<char, 65536> buffer;
  while (const ssize_t length = read(descriptor, buffer.data(), buffer.size())) {
    if (length < 0) return make_system_error("read", name);
    if (contents.size() + length > max_bytes) {
      return make_error(StatusCode::kInvalidArgument, "{} is too large: limit_bytes={}", name,
                        max_bytes);
    }
    contents.append(buffer.data(), length);
  }
  return contents;
}

StatusOr<std::string> read_file(const std::string& path, uid_t* owner_id, size_t max_bytes) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_system_error("open", path);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  if (owner_id != nullptr) {
    struct stat attributes {};
    if (fstat(descriptor, &attributes) != 0) return make_system_error("stat", path);
    *owner_id = attributes.st_uid;
  }
  return read_descriptor(descriptor, path, max_bytes);
}

StatusOr<std::string> read_standard_input() {
  return read_descriptor(STDIN_FILENO, "the standard input");
}

std::string_view strip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

Status replace_file(const std::string& link_path, std::string_view contents) {
  const auto replace = [&](int directory, const char* name, int /*link_flags*/) {
    return replace_entry(directory, name, contents) ? 0 : -1;
  };
  return apply_to_path(link_path, replace) == 0 ? Status() : make_system_error("write", link_path);
}

uid_t find_file_owner(const std::string& path) {
  struct stat attributes {};
  return stat(path.c_str(), &attributes) == 0 ? attributes.st_uid : 0;
}

std::string make_absolute_path(const std::string& path) {
  std::error_code error;
  // The working directory is empty if it was removed.
  const std::filesystem::path full_path = std::filesystem::current_path(error) / path;
  std::filesystem::path result;
  for (const std::filesystem::path& part : full_path) {
    if (part == ".." &&
        std::filesystem::is_symlink(result.has_filename() ? result : result.parent_path(), error)) {
      result = std::filesystem::canonical(result, error);
      if (error) return full_path;
    }
    result = (result / part).lexically_normal();
  }
  return result;
}

std::string get_parent_directory(const std::string& path) {
  return std::filesystem::path(make_absolute_path(path)).parent_path();
}

Status create_directory(const std::string& path, DirectoryOwner owner, mode_t mode) {
  return create_path(path, owner, mode) == 0 ? Status()
                                             : make_system_error("create directory", path);
}

}  // namespace minitx
