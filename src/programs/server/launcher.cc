#include "server/launcher.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <deque>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/errors.h"
#include "config/files.h"
#include "config/units.h"
#include "control/repair_problem.h"
#include "proxy/proxy_socket.h"
#include "runtime/tcp_network.h"
#include "server/process_lock.h"
#include "server/program_paths.h"

namespace minitx {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kQuotedLogLineCount = 3;
constexpr size_t kMaxReportedFailureCount = 5;
constexpr Duration kKillTimeout = 30s;
constexpr Duration kRepairPollInterval = 1s;
// The time after a replica's last report of a repair, in which it must exit or report it again.
constexpr Duration kRepairReportTimeout = 30s;
// However short the timeout is, a replica gets this long to handle the signal and report a repair.
constexpr Duration kSignalHandlingTimeout = 5s;
constexpr Duration kProxyStartTimeout = 10s;
constexpr Duration kProxyPollInterval = 5ms;

std::vector<std::string> build_arguments(const ClusterProcess& process) {
  const std::string index = std::to_string(process.index);
  if (process.is_manager()) return {"manager", "--manager", index};
  return {"node", "--node", std::to_string(*process.node_id), "--replica", index};
}

std::string describe_exit(const std::string& name, const std::string& log_path, int wait_status,
                          uint64_t log_offset) {
  std::ifstream log(log_path, std::ios::ate);
  const auto start_offset = static_cast<std::streamoff>(log_offset);
  const bool was_rotated = log.tellg() < start_offset;
  log.seekg(was_rotated ? 0 : start_offset);
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kQuotedLogLineCount) lines.pop_front();
  }
  const std::string cause = WIFSIGNALED(wait_status)
                                ? fmt::format("received SIG{}", sigabbrev_np(WTERMSIG(wait_status)))
                                : fmt::format("exited with code {}", WEXITSTATUS(wait_status));
  return fmt::format("{} {}; {} ends with:\n  {}", name, cause, log_path, fmt::join(lines, "\n  "));
}

// Succeeds if the process has already exited.
bool send_signal(const FileDescriptor& process, int signal_number) {
  return syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0) == 0 ||
         errno == ESRCH;
}

bool wait_for_exit(const FileDescriptor& process, Clock::time_point deadline) {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
  pollfd request{.fd = process.get(), .events = POLLIN};
  return poll(&request, 1, std::clamp<int64_t>(timeout.count(), 0, INT32_MAX)) == 1;
}

// The owner of cluster.toml can give it the id of any cluster, and that id alone finds the proxy.
bool is_proxy_of_owner(const ClusterConfig& config, pid_t pid) {
  if (geteuid() != 0 || config.owner_id == 0) return true;
  const std::string directory = fmt::format("/proc/{}", pid);
  std::error_code error;
  const std::filesystem::path log_path = std::filesystem::read_symlink(directory + "/fd/1", error);
  // An error means that the proxy has exited.
  return error == std::errc::no_such_file_or_directory ||
         find_file_owner(directory) == config.owner_id ||
         find_file_owner(log_path.parent_path()) == config.owner_id;
}

struct StopTarget {
  std::string name;
  FileDescriptor descriptor;                // A pidfd.
  const ClusterProcess* process = nullptr;  // Null for the proxy.
  bool is_sole_replica = false;
  Clock::time_point deadline;
  // The highest result of find_stop_count, or 1. A higher value reports a repair.
  off_t stop_count = 1;
};

// A replica that repairs its files may have the only intact copy in memory. Unless it is a sole
// replica, it exits by itself if the repair stalls; see ReplicaCore::schedule_exit_timeout.
void extend_repair_deadlines(std::span<StopTarget* const> targets, Clock::time_point signal_time) {
  for (StopTarget* target : targets) {
    if (target->process == nullptr || target->process->is_manager()) continue;
    const off_t count = find_stop_count(*target->process);
    // A sole replica cannot report while it reads its log back, and limits its stop by itself.
    if (count == 0 ? Clock::now() < signal_time + kSignalHandlingTimeout
                   : target->is_sole_replica) {
      target->deadline = std::max(target->deadline, Clock::now() + kRepairPollInterval);
    }
    if (count <= target->stop_count) continue;
    target->deadline = std::max(target->deadline, Clock::now() + kRepairReportTimeout);
    if (std::exchange(target->stop_count, count) != 1) continue;
    fmt::print(stderr, "waiting; {} is verifying its files, or {}, which needs free disk space\n",
               target->name, kRepairProblem);
  }
}

StatusOr<size_t> stop_targets(std::span<StopTarget> targets, int signal_number, Duration timeout) {
  std::vector<StopTarget*> running_targets;
  for (StopTarget& target : targets) {
    // A second signal would interrupt a graceful stop.
    const bool is_stopping =
        signal_number != SIGKILL && target.process && find_stop_count(*target.process) > 0;
    // A paused process handles the signal only after SIGCONT.
    if ((!is_stopping && !send_signal(target.descriptor, signal_number)) ||
        !send_signal(target.descriptor, SIGCONT)) {
      return make_system_error("signal", target.name);
    }
    target.deadline = Clock::now() + timeout;
    running_targets.push_back(&target);
  }
  const Clock::time_point signal_time = Clock::now();
  std::vector<std::string> killed_names;
  while (!running_targets.empty()) {
    const Clock::time_point poll_time = Clock::now() + kRepairPollInterval;
    std::erase_if(running_targets, [&](const StopTarget* target) {
      return wait_for_exit(target->descriptor, std::min(poll_time, target->deadline));
    });
    if (signal_number != SIGKILL) extend_repair_deadlines(running_targets, signal_time);
    std::erase_if(running_targets, [&](const StopTarget* target) {
      if (wait_for_exit(target->descriptor, Clock::now())) return true;
      if (Clock::now() < target->deadline) return false;
      send_signal(target->descriptor, SIGKILL);
      wait_for_exit(target->descriptor, target->deadline + kKillTimeout);
      killed_names.push_back(target->name);
      return true;
    });
  }
  if (killed_names.empty()) return targets.size();
  return make_error(StatusCode::kTimeout, "sent SIGKILL after timeout={} to {}",
                    format_duration(timeout), fmt::join(killed_names, ", "));
}

}  // namespace

ProcessLauncher::ProcessLauncher(std::string cluster_file, const ClusterConfig& config,
                                 std::span<const ClusterProcess> processes)
    : cluster_file_(std::move(cluster_file)),
      config_(config),
      processes_(processes.begin(), processes.end()),
      proxy_{"the proxy",
             get_parent_directory(processes.front().data_directory) + "/proxy.log",
             {"proxy"}} {
  for (const ClusterProcess& process : processes) {
    children_.push_back(
        {process.get_name(), process.data_directory + ".log", build_arguments(process)});
  }
}

void ProcessLauncher::start_stopped_processes() {
  if (config_.settings.use_proxy && proxy_.pid == 0) start_proxy();
  for (size_t index = 0; index < children_.size(); ++index) {
    if (children_[index].pid == 0 && !find_process_id(processes_[index])) {
      start_child(children_[index]);
    }
  }
}

// Servers that started before the proxy would open direct connections, and replace them later.
void ProcessLauncher::start_proxy() {
  const Clock::time_point deadline = Clock::now() + kProxyStartTimeout;
  while (!find_proxy_process_id(config_) && proxy_.failure.empty() && Clock::now() < deadline) {
    if (proxy_.pid == 0) start_child(proxy_);
    std::this_thread::sleep_for(kProxyPollInterval);
    check_child(proxy_);
  }
}

void ProcessLauncher::start_child(Child& child) const {
  if (!child.failure.empty()) return;
  if (const Status status = spawn_child(child); !status.ok()) {
    child.failure = fmt::format("{} did not start: {}", child.name, status.message());
  }
}

Status ProcessLauncher::spawn_child(Child& child) const {
  const std::string& log_path = child.log_path;
  MINITX_RETURN_IF_ERROR(create_directory(get_parent_directory(log_path), DirectoryOwner::kParent));
  const FileDescriptor log(
      open_path(log_path, O_WRONLY | O_CREAT | O_APPEND, 0644, AT_FDCWD, DirectoryOwner::kParent));
  if (!log.is_open()) return make_system_error("open", log_path);
  child.log_offset = lseek(log.get(), 0, SEEK_END);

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
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  std::vector<std::string> arguments = {get_server_program_path(), child.arguments.front(),
                                        "--cluster", cluster_file_};
  arguments.insert(arguments.end(), child.arguments.begin() + 1, child.arguments.end());
  arguments.insert(arguments.end(), {"--log-file", log_path});
  std::vector<char*> pointers(arguments.size() + 1);
  std::transform(arguments.begin(), arguments.end(), pointers.begin(),
                 [](std::string& argument) { return argument.data(); });
  errno = posix_spawn(&child.pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  return errno == 0 ? Status() : make_system_error("start", child.name);
}

void ProcessLauncher::check_child(Child& child) {
  int wait_status = 0;
  if (child.pid != 0 && child.failure.empty() && waitpid(child.pid, &wait_status, WNOHANG) > 0) {
    child.failure = describe_exit(child.name, child.log_path, wait_status, child.log_offset);
  }
}

Status ProcessLauncher::check_started_processes() {
  std::vector<std::string> failures;
  for (Child& child : children_) {
    check_child(child);
    if (!child.failure.empty()) failures.push_back(child.failure);
  }
  // Another command may have started a proxy at the same time.
  const bool has_proxy_failed = !proxy_.failure.empty() && !find_proxy_process_id(config_);
  if (failures.empty()) {
    return has_proxy_failed ? Status(StatusCode::kUnavailable, proxy_.failure) : Status();
  }
  const size_t failure_count = failures.size();
  failures.resize(std::min(failure_count, kMaxReportedFailureCount));
  if (has_proxy_failed) failures.push_back(proxy_.failure);
  const size_t attempt_count = std::ranges::count_if(
      children_, [](const Child& child) { return child.pid != 0 || !child.failure.empty(); });
  return make_error(StatusCode::kUnavailable, "{} of {} processes failed to start\n{}",
                    failure_count, attempt_count, fmt::join(failures, "\n"));
}

size_t ProcessLauncher::get_started_count() const {
  return std::count_if(children_.begin(), children_.end(),
                       [](const Child& child) { return child.pid != 0; });
}

std::vector<ClusterProcess> ProcessLauncher::get_remaining_processes() const {
  std::vector<ClusterProcess> processes;
  for (size_t index = 0; index < children_.size(); ++index) {
    if (children_[index].failure.empty()) processes.push_back(processes_[index]);
  }
  return processes;
}

StatusOr<size_t> stop_processes(const ClusterConfig& config,
                                std::span<const ClusterProcess> processes, int signal_number,
                                Duration timeout) {
  raise_descriptor_limit();
  std::vector<StopTarget> targets;
  for (const ClusterProcess& process : processes) {
    MINITX_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_process(config, process));
    if (!descriptor.is_open()) continue;
    const bool is_sole_replica =
        !process.is_manager() && config.nodes[*process.node_id].replicas.size() == 1;
    targets.push_back({process.get_name(), std::move(descriptor), &process, is_sole_replica});
  }
  return stop_targets(targets, signal_number, timeout);
}

Status stop_proxy(const ClusterConfig& config, int signal_number, Duration timeout) {
  const std::optional<pid_t> pid = find_proxy_process_id(config);
  if (!pid) return {};
  StopTarget target{"the proxy",
                    FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)))};
  // The pid may have been reused before the descriptor was opened.
  if (!target.descriptor.is_open() || find_proxy_process_id(config) != pid) return {};
  if (!is_proxy_of_owner(config, *pid)) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "root stops only a proxy that runs as the owner of cluster.toml, or logs to a "
        "directory of that user: pid={} user_id={}; stop it with kill",
        *pid, config.owner_id);
  }
  return stop_targets({&target, 1}, signal_number, timeout).status();
}

}  // namespace minitx
