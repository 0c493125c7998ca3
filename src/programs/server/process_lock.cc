#include "server/process_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cerrno>
#include <tuple>

#include "base/errors.h"
#include "config/files.h"
#include "server/directory_ownership.h"

namespace minitx {
namespace {

// A user who can read a file can lock it, and so keep a process from starting. Only the owner can
// change the mode, so a failure is no error.
void exclude_other_users(const FileDescriptor& file) {
  struct stat attributes {};
  if (fstat(file.get(), &attributes) == 0 && (attributes.st_mode & S_IROTH) != 0) {
    fchmod(file.get(), attributes.st_mode & ALLPERMS & ~S_IROTH);
  }
}

StatusOr<FileDescriptor> open_lock_file(const std::string& path) {
  MINITX_RETURN_IF_ERROR(create_directory(get_parent_directory(path), DirectoryOwner::kParent));
  FileDescriptor file(open_path(path, O_RDWR | O_CREAT, 0600, AT_FDCWD, DirectoryOwner::kParent));
  if (!file.is_open()) return make_system_error("open", path);
  exclude_other_users(file);
  return file;
}

// The length of the locked range names the cluster, which needs no write to a possibly full disk.
// Up to release 0.3.0 it was 0.
off_t get_lock_length(const ClusterProcess& process) {
  return static_cast<off_t>(process.cluster_id >> 2) + 1;
}

// Leaves a gap after the longest process lock, since the kernel merges adjacent locks.
constexpr off_t kStopLockOffset = (off_t{1} << 62) + 1;

// Returns a lock that conflicts with one of `type`.
std::optional<struct flock> find_lock(const FileDescriptor& file, int16_t type, off_t offset = 0,
                                      off_t length = kStopLockOffset) {
  struct flock lock = {.l_type = type, .l_start = offset, .l_len = length};
  if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
  return lock;
}

// Any program may lock a whole file.
bool is_minitx_process(pid_t pid) {
  const StatusOr<std::string> name = read_file(fmt::format("/proc/{}/comm", pid));
  return name.ok() && *name == "minitx\n";
}

}  // namespace

std::string get_lock_path(const ClusterProcess& process) {
  return process.data_directory + ".lock";
}

void protect_data_directory(const ClusterProcess& process) {
  exclude_other_users(FileDescriptor(open_path(process.data_directory, O_RDONLY | O_DIRECTORY)));
}

FileDescriptor acquire_command_lock(const std::string& data_root) {
  StatusOr<FileDescriptor> file = open_lock_file(data_root + "/commands.lock");
  return file.ok() && flock(file->get(), LOCK_EX) == 0 ? *std::move(file) : FileDescriptor();
}

StatusOr<FileDescriptor> acquire_process_lock(const ClusterProcess& process) {
  const std::string path = get_lock_path(process);
  const struct flock lock = {.l_type = F_WRLCK, .l_len = get_lock_length(process)};
  while (true) {
    MINITX_ASSIGN_OR_RETURN(FileDescriptor file, open_lock_file(path));
    if (fcntl(file.get(), F_SETLK, &lock) == 0) return file;
    if (errno != EAGAIN && errno != EACCES) return make_system_error("lock", path);
    const std::optional<struct flock> holder = find_lock(file, F_WRLCK);
    if (holder && holder->l_type == F_WRLCK) {
      return make_error(StatusCode::kFailedPrecondition, "{} is already running{}: pid={}",
                        process.get_name(), find_process_id(process) ? "" : " in another cluster",
                        holder->l_pid);
    }
    // No minitx process takes a read lock.
    const auto remove = [](int directory, const char* name, int /*link_flags*/) {
      return unlinkat(directory, name, 0);
    };
    if (holder && apply_to_path(path, remove) != 0) return make_system_error("remove", path);
  }
}

std::optional<pid_t> find_process_id(const ClusterProcess& process) {
  const FileDescriptor file(open_path(get_lock_path(process), O_RDONLY | O_NONBLOCK));
  const std::optional<struct flock> lock = find_lock(file, F_RDLCK);
  if (!lock) return std::nullopt;
  const bool is_server =
      lock->l_len == 0 ? is_minitx_process(lock->l_pid) : lock->l_len == get_lock_length(process);
  return is_server ? std::optional(lock->l_pid) : std::nullopt;
}

void publish_stop_count(const FileDescriptor& process_lock, off_t stop_count) {
  const struct flock lock = {.l_type = F_WRLCK, .l_start = kStopLockOffset, .l_len = stop_count};
  fcntl(process_lock.get(), F_SETLK, &lock);
}

off_t find_stop_count(const ClusterProcess& process) {
  const FileDescriptor file(open_path(get_lock_path(process), O_RDONLY | O_NONBLOCK));
  const std::optional<struct flock> lock = find_lock(file, F_RDLCK, kStopLockOffset, 1);
  return lock ? lock->l_len : 0;
}

void set_stop_incomplete(const FileDescriptor& process_lock, bool is_incomplete) {
  // A file of any other size has another program's data.
  if (lseek(process_lock.get(), 0, SEEK_END) != (is_incomplete ? 0 : 1)) return;
  std::ignore = ftruncate(process_lock.get(), is_incomplete ? 1 : 0);
}

bool is_stop_incomplete(const ClusterProcess& process) {
  struct stat attributes {};
  return stat(get_lock_path(process).c_str(), &attributes) == 0 && attributes.st_size == 1;
}

StatusOr<FileDescriptor> open_process(const ClusterConfig& config, const ClusterProcess& process) {
  const std::optional<pid_t> pid = find_process_id(process);
  if (!pid) return FileDescriptor();
  FileDescriptor descriptor(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
  if (!descriptor.is_open() && errno != ESRCH) {
    return make_system_error("open the process of", process.get_name());
  }
  if (!descriptor.is_open()) return descriptor;
  // The owner of cluster.toml could signal its own process without root.
  const bool is_of_owner = find_file_owner(fmt::format("/proc/{}", *pid)) == config.owner_id;
  if (!is_of_owner && find_process_id(process) == pid) {
    MINITX_RETURN_IF_ERROR(check_directory_ownership(config, {&process, 1}));
  }
  // If the pid still holds the lock, it was not reused before pidfd_open.
  return find_process_id(process) == pid ? std::move(descriptor) : FileDescriptor();
}

}  // namespace minitx
