#include "server/process_lock.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cerrno>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {
namespace {

// Whoever can read a file can lock it, and so keep the process from starting.
constexpr mode_t kLockFileMode = 0600;

std::string get_lock_path(const ProcessLockOwner& process) { return process.path_prefix + ".lock"; }

}  // namespace

StatusOr<FileDescriptor> acquire_process_lock(const ProcessLockOwner& process) {
  const std::string path = get_lock_path(process);
  MINITX_RETURN_IF_ERROR(create_directory(get_parent_directory(path)));
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, kLockFileMode));
  if (!file.is_open()) return make_system_error("open", path);
  fchmod(file.get(), kLockFileMode);  // Releases before 0.3.0 created it readable.
  const struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(file.get(), F_SETLK, &lock) == 0) return file;
  if (errno != EAGAIN && errno != EACCES) return make_system_error("lock", path);
  return make_error(StatusCode::kFailedPrecondition, "{} is already running: pid={}", process.name,
                    find_process_id(process).value_or(0));
}

std::optional<pid_t> find_process_id(const ProcessLockOwner& process) {
  const FileDescriptor file(open(get_lock_path(process).c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock = {.l_type = F_RDLCK};
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

StatusOr<FileDescriptor> open_process(const ProcessLockOwner& process) {
  const std::optional<pid_t> pid = find_process_id(process);
  if (!pid) return FileDescriptor();
  FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
  if (!descriptor.is_open() && errno != ESRCH) {
    return make_system_error("open the process of", process.name);
  }
  // If the pid still holds the lock, it was not reused before pidfd_open.
  return find_process_id(process) == pid ? std::move(descriptor) : FileDescriptor();
}

}  // namespace minitx
