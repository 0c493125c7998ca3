#include "mount/mount_point.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <mntent.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <memory>

#include "base/errors.h"
#include "config/files.h"

namespace minitx::mount {
namespace {

bool is_disconnection_error(int error_number) {
  return error_number == ENOTCONN || error_number == ECONNABORTED;
}

bool is_disconnected(const FileDescriptor& directory) {
  // Unlike stat, statfs never answers from the kernel's cache.
  struct statfs values = {};
  return fstatfs(directory.get(), &values) != 0 && is_disconnection_error(errno);
}

// Returns the type of the topmost mount at `resolved_path`, or "".
std::string find_mount_type(const std::string& resolved_path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent("/proc/self/mounts", "r"), endmntent);
  std::string type;
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (entry->mnt_dir == resolved_path) type = entry->mnt_type;
  }
  return type;
}

bool detach_mount(const FileDescriptor& root) {
  if (geteuid() == 0) return umount2(get_descriptor_path(root.get()).c_str(), MNT_DETACH) == 0;
  std::string resolved_path = resolve_path(root);
  std::string program = "fusermount3";
  std::string options = "-uz";
  const std::array<char*, 4> arguments = {program.data(), options.data(), resolved_path.data()};
  pid_t process_id = 0;
  int exit_status = 0;
  return posix_spawnp(&process_id, arguments[0], nullptr, nullptr, arguments.data(), environ) ==
             0 &&
         waitpid(process_id, &exit_status, 0) == process_id && exit_status == 0;
}

}  // namespace

std::string resolve_path(const FileDescriptor& file) {
  std::error_code error;
  return std::filesystem::read_symlink(get_descriptor_path(file.get()), error);
}

std::string get_mount_target(const FileDescriptor& directory) {
  // For any other user, libfuse passes the path to fusermount3, which makes its own checks.
  return geteuid() == 0 ? get_descriptor_path(directory.get()) : resolve_path(directory);
}

StatusOr<FileDescriptor> prepare_mount_point(const std::string& path) {
  while (true) {
    FileDescriptor directory(open_path(path, O_PATH | O_DIRECTORY));
    if (!directory.is_open() && errno == ELOOP) return make_system_error("mount on", path);
    if (!directory.is_open() && !is_disconnection_error(errno)) {
      return make_error(StatusCode::kInvalidArgument, "cannot use mount_point={}: {}", path,
                        std::strerror(errno));
    }
    const bool has_minitx_mount = find_mount_type(resolve_path(directory)) == "fuse.minitx";
    if (directory.is_open() && !is_disconnected(directory)) {
      if (!has_minitx_mount) return directory;
      return make_error(StatusCode::kFailedPrecondition,
                        "mount_point={} already has a minitx mount whose process is running", path);
    }
    if (!has_minitx_mount || !detach_mount(directory)) {
      return make_error(StatusCode::kIoError,
                        "mount_point={} is in a FUSE mount whose process has ended; unmount that "
                        "with `fusermount3 -uz`",
                        path);
    }
    spdlog::info("detached the mount of a process that has ended: mount_point={}", path);
  }
}

std::optional<dev_t> find_device_number(const FileDescriptor& directory) {
  // Unlike ".", the parent of a root directory is the topmost mount on that directory.
  const open_how options = {.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT};
  while (true) {
    const FileDescriptor root(
        static_cast<int>(syscall(SYS_openat2, directory.get(), "..", &options, sizeof(options))));
    // Each concurrent rename on the host can cause this error.
    if (!root.is_open() && errno == EAGAIN) continue;
    struct statx values = {};
    if (statx(root.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &values) != 0)
      return std::nullopt;
    return makedev(values.stx_dev_major, values.stx_dev_minor);
  }
}

}  // namespace minitx::mount
