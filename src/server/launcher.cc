#include "server/launcher.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/errors.h"
#include "config/files.h"
#include "config/units.h"
#include "proxy/proxy_socket.h"
#include "runtime/tcp_network.h"
#include "server/process_lock.h"

namespace minitx {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxReportedFailureCount = 5;
constexpr Duration kKillTimeout = 30s;
// Of the proxy and of an agent.
constexpr Duration kServiceStartTimeout = 10s;
constexpr Duration kServicePollInterval = 5ms;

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

// Names and pidfds.
using Targets = std::vector<std::pair<std::string, FileDescriptor>>;

// Does nothing unless `process` runs.
Status add_target(const ProcessLockOwner& process, Targets& targets) {
  MINITX_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_process(process));
  if (descriptor.is_open()) targets.emplace_back(process.name, std::move(descriptor));
  return {};
}

StatusOr<size_t> stop_targets(const Targets& targets, int signal_number, Duration timeout) {
  for (const auto& [name, descriptor] : targets) {
    // A paused process handles the signal only after SIGCONT.
    if (!send_signal(descriptor, signal_number) || !send_signal(descriptor, SIGCONT)) {
      return make_system_error("signal", name);
    }
  }
  const Clock::time_point deadline = Clock::now() + timeout;
  std::vector<std::string> killed_names;
  for (const auto& [name, descriptor] : targets) {
    if (wait_for_exit(descriptor, deadline)) continue;
    send_signal(descriptor, SIGKILL);
    wait_for_exit(descriptor, deadline + kKillTimeout);
    killed_names.push_back(name);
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
      children_(processes.begin(), processes.end()),
      proxy_("the proxy", get_parent_directory(processes.front().data_directory) + "/proxy.log",
             {"proxy"}) {}

Status ProcessLauncher::start_stopped_processes() {
  if (config_.settings.use_proxy && !proxy_.has_started()) MINITX_RETURN_IF_ERROR(start_proxy());
  for (size_t index = 0; index < children_.size(); ++index) {
    if (!children_[index].has_started() && !find_process_id(processes_[index])) {
      MINITX_RETURN_IF_ERROR(children_[index].start(cluster_file_));
    }
  }
  return {};
}

// Servers that started before the proxy would open direct connections, and replace them later.
Status ProcessLauncher::start_proxy() {
  const Clock::time_point deadline = Clock::now() + kServiceStartTimeout;
  while (!find_proxy_process_id(config_) && !proxy_.poll_exit() && Clock::now() < deadline) {
    if (!proxy_.has_started()) MINITX_RETURN_IF_ERROR(proxy_.start(cluster_file_));
    std::this_thread::sleep_for(kServicePollInterval);
  }
  return {};
}

Status ProcessLauncher::check_started_processes() {
  std::vector<std::string> failures;
  for (ChildProcess& child : children_) {
    if (child.poll_exit()) failures.push_back(child.describe_exit());
  }
  // Another command may have started a proxy at the same time.
  if (failures.empty() && proxy_.poll_exit() && !find_proxy_process_id(config_)) {
    return {StatusCode::kUnavailable, proxy_.describe_exit()};
  }
  if (failures.empty()) return {};
  const size_t failure_count = failures.size();
  failures.resize(std::min(failure_count, kMaxReportedFailureCount));
  return make_error(StatusCode::kUnavailable, "{} of {} processes failed to start\n{}",
                    failure_count, get_started_count(), fmt::join(failures, "\n"));
}

size_t ProcessLauncher::get_started_count() const {
  return std::ranges::count_if(children_, &ChildProcess::has_started);
}

std::vector<ClusterProcess> ProcessLauncher::get_remaining_processes() {
  std::vector<ClusterProcess> processes;
  for (size_t index = 0; index < children_.size(); ++index) {
    if (!children_[index].poll_exit()) processes.push_back(processes_[index]);
  }
  return processes;
}

Status start_agents(const std::string& cluster_file, std::span<const AgentHost> hosts) {
  for (const AgentHost& host : hosts) {
    const ProcessLockOwner agent = host.get_agent();
    ChildProcess child(agent.name, agent.path_prefix + ".log", {"agent", "--host", host.name});
    const Clock::time_point deadline = Clock::now() + kServiceStartTimeout;
    while (!find_process_id(agent) && Clock::now() < deadline) {
      if (child.poll_exit()) return {StatusCode::kUnavailable, child.describe_exit()};
      if (!child.has_started()) MINITX_RETURN_IF_ERROR(child.start(cluster_file));
      std::this_thread::sleep_for(kServicePollInterval);
    }
  }
  return {};
}

Status kill_agents(std::span<const AgentHost> hosts) {
  Targets targets;
  for (const AgentHost& host : hosts) MINITX_RETURN_IF_ERROR(add_target(host.get_agent(), targets));
  return stop_targets(targets, SIGKILL, kKillTimeout).status();
}

StatusOr<size_t> stop_processes(std::span<const ClusterProcess> processes, int signal_number,
                                Duration timeout) {
  raise_descriptor_limit();
  Targets targets;
  for (const ClusterProcess& process : processes) {
    MINITX_RETURN_IF_ERROR(add_target(process, targets));
  }
  return stop_targets(targets, signal_number, timeout);
}

Status stop_proxy(const ClusterConfig& config, int signal_number, Duration timeout) {
  const std::optional<pid_t> pid = find_proxy_process_id(config);
  if (!pid) return {};
  Targets targets;
  targets.emplace_back("the proxy", static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
  // The pid may have been reused before the descriptor was opened.
  if (!targets[0].second.is_open() || find_proxy_process_id(config) != pid) return {};
  return stop_targets(targets, signal_number, timeout).status();
}

}  // namespace minitx
