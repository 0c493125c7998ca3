#include "mount/mount_point.h"

#include <fcntl.h>
#include <mntent.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <memory>

#include "base/errors.h"

namespace minitx::mount {
namespace {

bool is_disconnected(const std::string& path) {
  // Unlike stat, statfs never answers from the kernel's cache.
  struct statfs values = {};
  return statfs(path.c_str(), &values) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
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

bool detach_mount(std::string resolved_path) {
  if (umount2(resolved_path.c_str(), MNT_DETACH) == 0) return true;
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

std::string resolve_path(const std::string& path) {
  const int descriptor = open(path.c_str(), O_PATH | O_CLOEXEC);
  std::error_code error;
  std::string resolved_path =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error);
  close(descriptor);
  return resolved_path;
}

Status prepare_mount_point(const std::string& path) {
  while (is_disconnected(path)) {
    const std::string resolved_path = resolve_path(path);
    if (find_mount_type(resolved_path) != "fuse.minitx" || !detach_mount(resolved_path)) {
      return make_error(StatusCode::kIoError,
                        "mount_point={} is in a FUSE mount whose process has ended; unmount that "
                        "with `fusermount3 -uz`",
                        path);
    }
    spdlog::info("detached the mount of a process that has ended: mount_point={}", path);
  }
  if (find_mount_type(resolve_path(path)) == "fuse.minitx") {
    return make_error(StatusCode::kFailedPrecondition,
                      "mount_point={} already has a minitx mount whose process is running", path);
  }
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return {};
  return make_error(StatusCode::kInvalidArgument, "cannot use mount_point={}: {}", path,
                    error ? error.message() : std::strerror(ENOTDIR));
}

std::optional<dev_t> find_device_number(const std::string& path) {
  struct statx values = {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &values) != 0) return std::nullopt;
  return makedev(values.stx_dev_major, values.stx_dev_minor);
}

}  // namespace minitx::mount
