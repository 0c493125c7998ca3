#include "config/edit_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <chrono>
#include <thread>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {
namespace {

constexpr std::chrono::seconds kLockTimeout(10);
constexpr std::chrono::milliseconds kRetryDelay(10);

// Fails with EWOULDBLOCK also if the previous holder has removed the file.
bool try_lock(const FileDescriptor& file) {
  struct stat attributes {};
  if (!file.is_open() || flock(file.get(), LOCK_EX | LOCK_NB) != 0 ||
      fstat(file.get(), &attributes) != 0) {
    return false;
  }
  errno = EWOULDBLOCK;
  return attributes.st_nlink > 0;
}

// The file of a killed editor stays, and must not exclude the group that may write `directory`.
void share_with_group(const FileDescriptor& directory, const FileDescriptor& file) {
  struct stat directory_attributes {};
  struct stat attributes {};
  // Any other file may have been linked or renamed to this name.
  if (fstat(directory.get(), &directory_attributes) == 0 && fstat(file.get(), &attributes) == 0 &&
      (directory_attributes.st_mode & S_IWGRP) != 0 && attributes.st_nlink == 1 &&
      attributes.st_size == 0 && S_ISREG(attributes.st_mode) &&
      fchown(file.get(), -1, directory_attributes.st_gid) == 0) {
    fchmod(file.get(), 0660);
  }
}

}  // namespace

StatusOr<std::unique_ptr<EditLock>> EditLock::acquire(const std::string& edited_path) {
  std::string name;
  FileDescriptor parent(
      apply_to_path(edited_path, [&](int directory, const char* edited_name, int /*link_flags*/) {
        name = fmt::format("{}.lock", edited_name);
        return openat(directory, ".", O_PATH | O_CLOEXEC);
      }));
  if (!parent.is_open()) return make_system_error("write", edited_path);
  // Without this permission, EACCES would be taken for the lock file of another editor.
  if (faccessat(parent.get(), ".", W_OK, AT_EACCESS) != 0)
    return make_system_error("write", edited_path);
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (true) {
    FileDescriptor file(
        open_path(name, O_RDWR | O_CREAT, 0600, parent.get(), DirectoryOwner::kParent));
    if (try_lock(file)) {
      share_with_group(parent, file);
      return std::unique_ptr<EditLock>(new EditLock(std::move(parent), name, std::move(file)));
    }
    if ((errno != EWOULDBLOCK && errno != EACCES) || std::chrono::steady_clock::now() >= deadline) {
      return make_system_error("lock", fmt::format("{} beside {}", name, edited_path));
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

EditLock::~EditLock() { unlinkat(directory_.get(), name_.c_str(), 0); }

}  // namespace minitx
