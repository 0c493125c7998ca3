#include "server/process_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cerrno>

#include "base/errors.h"
#include "config/files.h"

namespace minitx {
namespace {

std::string get_lock_path(const ClusterProcess& process) {
  return process.data_directory + ".lock";
}

// A user who can open a file can lock it, and so keep a process from starting. Only the owner can
// change the mode, so a failure is no error.
void exclude_other_users(const FileDescriptor& file) {
  struct stat attributes {};
  if (fstat(file.get(), &attributes) == 0 && (attributes.st_mode & S_IRWXO) != 0) {
    fchmod(file.get(), attributes.st_mode & ALLPERMS & ~S_IRWXO);
  }
}

StatusOr<FileDescriptor> open_lock_file(const std::string& path) {
  MINITX_RETURN_IF_ERROR(create_directory(get_parent_directory(path), DirectoryOwner::kParent));
  FileDescriptor file(open_path(path, O_RDWR | O_CREAT, 0600));
  if (!file.is_open()) return make_system_error("open", path);
  exclude_other_users(file);
  return file;
}

}  // namespace

Status create_data_directory(const ClusterProcess& process) {
  const std::string& path = process.data_directory;
  MINITX_RETURN_IF_ERROR(create_directory(path, DirectoryOwner::kParent, S_IRWXU));
  exclude_other_users(FileDescriptor(open_path(path, O_RDONLY | O_DIRECTORY)));
  return {};
}

StatusOr<FileDescriptor> acquire_command_lock(const std::string& data_root) {
  const std::string path = data_root + "/commands.lock";
  MINITX_ASSIGN_OR_RETURN(FileDescriptor file, open_lock_file(path));
  if (flock(file.get(), LOCK_EX) != 0) return make_system_error("lock", path);
  return file;
}

StatusOr<FileDescriptor> acquire_process_lock(const ClusterProcess& process) {
  const std::string path = get_lock_path(process);
  MINITX_ASSIGN_OR_RETURN(FileDescriptor file, open_lock_file(path));
  const struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(file.get(), F_SETLK, &lock) == 0) return file;
  if (errno != EAGAIN && errno != EACCES) return make_system_error("lock", path);
  return make_error(StatusCode::kFailedPrecondition, "{} is already running: pid={}",
                    process.get_name(), find_process_id(process).value_or(0));
}

std::optional<pid_t> find_process_id(const ClusterProcess& process) {
  const FileDescriptor file(open_path(get_lock_path(process), O_RDONLY | O_NONBLOCK));
  struct flock lock = {.l_type = F_RDLCK};
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

StatusOr<FileDescriptor> open_process(const ClusterProcess& process) {
  const std::optional<pid_t> pid = find_process_id(process);
  if (!pid) return FileDescriptor();
  FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
  if (!descriptor.is_open() && errno != ESRCH) {
    return make_system_error("open the process of", process.get_name());
  }
  // If the pid still holds the lock, it was not reused before pidfd_open.
  return find_process_id(process) == pid ? std::move(descriptor) : FileDescriptor();
}

}  // namespace minitx
