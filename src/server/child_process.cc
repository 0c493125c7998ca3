#include "server/child_process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <deque>
#include <fstream>

#include "base/errors.h"
#include "config/files.h"
#include "config/rebuild_directory.h"
#include "runtime/file_descriptor.h"
#include "server/program_paths.h"

namespace minitx {
namespace {

constexpr size_t kQuotedLogLineCount = 3;

std::vector<std::string> build_arguments(const ClusterProcess& process) {
  const std::string index = std::to_string(process.index);
  if (process.is_manager()) return {"manager", "--manager", index};
  std::vector<std::string> arguments = {"node", "--node", std::to_string(*process.node_id),
                                        "--replica", index};
  if (is_rebuilt(process)) {
    arguments.insert(arguments.end(),
                     {"--address", process.address, "--data-directory", process.data_directory});
  }
  return arguments;
}

}  // namespace

ChildProcess::ChildProcess(std::string name, std::string log_path,
                           std::vector<std::string> arguments)
    : name_(std::move(name)), log_path_(std::move(log_path)), arguments_(std::move(arguments)) {}

ChildProcess::ChildProcess(const ClusterProcess& process)
    : ChildProcess(process.get_name(), process.data_directory + ".log", build_arguments(process)) {}

Status ChildProcess::start(const std::string& cluster_file) {
  MINITX_RETURN_IF_ERROR(create_directory(get_parent_directory(log_path_)));
  const FileDescriptor log(
      open(log_path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.is_open()) return make_system_error("open", log_path_);
  log_offset_ = lseek(log.get(), 0, SEEK_END);

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_settings = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_adddup2(&actions, log.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.get(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  // The child would inherit the signals that a SignalWatcher of this process blocks.
  sigset_t blocked_signals;
  sigemptyset(&blocked_signals);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  std::vector<std::string> arguments = {get_server_program_path(), arguments_.front(), "--cluster",
                                        cluster_file};
  arguments.insert(arguments.end(), arguments_.begin() + 1, arguments_.end());
  arguments.insert(arguments.end(), {"--log-file", log_path_});
  std::vector<char*> pointers(arguments.size() + 1);
  std::transform(arguments.begin(), arguments.end(), pointers.begin(),
                 [](std::string& argument) { return argument.data(); });
  errno = posix_spawn(&pid_, pointers[0], &actions, &attributes, pointers.data(), environ);
  if (errno != 0) return make_system_error("start", name_);
  wait_status_.reset();
  return {};
}

bool ChildProcess::poll_exit() {
  int wait_status = 0;
  if (has_started() && !wait_status_ && waitpid(pid_, &wait_status, WNOHANG) > 0) {
    wait_status_ = wait_status;
  }
  return wait_status_.has_value();
}

std::optional<int> ChildProcess::get_exit_code() const {
  if (WIFSIGNALED(*wait_status_)) return std::nullopt;
  return WEXITSTATUS(*wait_status_);
}

std::string ChildProcess::describe_exit() const {
  std::ifstream log(log_path_, std::ios::ate);
  const auto start_offset = static_cast<std::streamoff>(log_offset_);
  const bool was_rotated = log.tellg() < start_offset;
  log.seekg(was_rotated ? 0 : start_offset);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kQuotedLogLineCount) lines.pop_front();
  }
  const std::optional<int> exit_code = get_exit_code();
  const std::string cause =
      exit_code ? fmt::format("exited with code {}", *exit_code)
                : fmt::format("received SIG{}", sigabbrev_np(WTERMSIG(*wait_status_)));
  return fmt::format("{} {}; {} ends with:\n  {}", name_, cause, log_path_,
                     fmt::join(lines, "\n  "));
}

}  // namespace minitx
