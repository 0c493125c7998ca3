#include "mount/watchdog.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/file_descriptor.h"

namespace minitx::mount {
namespace {

// The result is not open on an error.
FileDescriptor open_abort_file(std::optional<dev_t> device_number) {
  if (!device_number) return {};
  const std::string name = fmt::format("{}/abort", minor(*device_number));
  FileDescriptor file(open(("/sys/fs/fuse/connections/" + name).c_str(), O_WRONLY | O_CLOEXEC));
  if (file.is_open()) return file;
  // Without systemd, fusectl is usually not mounted. This instance is attached to no directory.
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return {};
  const FileDescriptor directory(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  return FileDescriptor(openat(directory.get(), name.c_str(), O_WRONLY | O_CLOEXEC));
}

// Makes only async-signal-safe calls.
[[noreturn]] void abort_after_parent_exit(pid_t parent_id, int abort_descriptor) {
  dup2(abort_descriptor, STDIN_FILENO);
  close_range(STDIN_FILENO + 1, ~0U, 0);
  // A signal to the process group of the mount must not end this process too.
  setsid();
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  // Unlike the end of a pipe, this signal arrives as soon as the parent's main thread has exited.
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  siginfo_t signal_info = {};
  while (getppid() == parent_id && signal_info.si_pid != parent_id) {
    sigwaitinfo(&signals, &signal_info);
  }
  _exit(write(STDIN_FILENO, "1", 1) == 1 ? 0 : 1);
}

}  // namespace

Watchdog::Watchdog(const std::string& mount_point, std::optional<dev_t> device_number) {
  const FileDescriptor abort_file = open_abort_file(device_number);
  const pid_t parent_id = getpid();
  if (abort_file.is_open()) process_id_ = fork();
  if (process_id_ == 0) abort_after_parent_exit(parent_id, abort_file.get());
  if (process_id_ < 0) {
    spdlog::warn(
        "cannot watch the connection through /sys/fs/fuse/connections; if this process is killed, "
        "users of mapped files can hang until `umount -f`: mount_point={}",
        mount_point);
  }
}

Watchdog::~Watchdog() {
  if (process_id_ < 0) return;
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

}  // namespace minitx::mount
