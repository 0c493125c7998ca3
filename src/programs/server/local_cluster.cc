#include "server/local_cluster.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "administration/health.h"
#include "config/units.h"
#include "control/quorum.h"
#include "server/directory_ownership.h"
#include "server/launcher.h"
#include "server/process_filter.h"
#include "server/process_lock.h"
#include "server/server.h"

namespace minitx {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kProgressInterval = 5s;
// Once only catch-up is left, or only an operator can help, the start waits this much longer.
constexpr Duration kSettleTimeout = 5s;
// How long `down` waits for an election that is running when the stopped replicas have exited.
constexpr Duration kSuccessorTimeout = 3s;
constexpr size_t kMaxReportedProblemCount = 5;

// Ordered from the furthest from ready.
enum class Readiness : uint8_t { kStarting, kNeedsOperator, kCatchingUp, kReady };

bool is_waiting_for_replica(const NodeStatus& node) {
  return !node.is_available &&
         std::ranges::count(node.replicas, ReplicaRole::kDown, &ReplicaStatus::role) != 0;
}

// Observes the start of some of a cluster's processes.
class StartMonitor {
 public:
  explicit StartMonitor(AdministrationClient& client) : client_(client) {}

  Readiness poll_readiness(std::span<const ClusterProcess> processes) {
    local_addresses_.clear();
    for (const ClusterProcess& process : processes) local_addresses_.insert(process.address);
    report_ = client_.poll_managers();
    if (!report_.has_leader()) {
      // The local replicas may be the ones that confirm the managers.
      if (poll_replica_readiness(processes) != Readiness::kReady) return Readiness::kStarting;
      return get_manager_readiness(!awaits_absent_replicas());
    }
    Readiness readiness = get_manager_readiness(/*may_be_confirmed=*/true);
    for (const NodeStatus& node : report_.status.nodes) {
      readiness = std::min(readiness, get_node_readiness(node));
    }
    // A replica that is not a member exits as soon as the manager tells it so.
    size_t member_count = 0;
    for (const ClusterProcess& member : list_processes(client_.get_config())) {
      member_count += local_addresses_.contains(member.address);
    }
    if (member_count < processes.size()) return Readiness::kStarting;
    if (!processes.empty() && processes.back().node_id >= report_.status.nodes.size()) {
      readiness = std::min(readiness, poll_unlisted_nodes(*processes.back().node_id));
    }
    const bool has_manager = std::ranges::any_of(processes, &ClusterProcess::is_manager);
    return readiness == Readiness::kReady && has_manager && has_unregistered_replica()
               ? Readiness::kCatchingUp
               : readiness;
  }

  std::string describe_cluster() {
    const ClusterReport report = client_.get_cluster_report();
    std::string text = format_health(report, assess_health(report), kMaxReportedProblemCount);
    text.pop_back();
    return text;
  }

 private:
  // These nodes are planned, or the manager has an old state and is yet to adopt them. A planned
  // node waits for those before it, and for replicas whose hosts may start later.
  Readiness poll_unlisted_nodes(NodeId last_node_id) {
    const std::vector<NodeStatus> nodes = client_.get_cluster_report().status.nodes;
    Readiness readiness = std::ranges::any_of(report_.status.nodes, is_waiting_for_replica)
                              ? Readiness::kReady
                              : Readiness::kStarting;
    for (NodeId node_id = report_.status.nodes.size(); node_id <= last_node_id; ++node_id) {
      const NodeStatus& node = nodes[node_id];
      if (node.needs_operator) readiness = std::max(readiness, Readiness::kNeedsOperator);
      for (size_t index = 0; index < node.replicas.size(); ++index) {
        if (node.replicas[index].role != ReplicaRole::kDown) continue;
        if (local_addresses_.contains(node.config.replicas[index].address)) {
          return Readiness::kStarting;
        }
        readiness = Readiness::kReady;
      }
    }
    return readiness;
  }

  // Returns whether a manager without a state waits for replicas whose hosts may start later.
  bool awaits_absent_replicas() {
    const auto is_unconfirmed = [](const ManagerStatus& manager) {
      return manager.problem == kUnconfirmedManagerReason;
    };
    if (std::ranges::none_of(report_.managers, is_unconfirmed)) return false;
    const bool has_stored_membership = client_.survey_replicas().membership.version != 0;
    return lacks_confirming_replicas(client_.get_cluster_report(), has_stored_membership);
  }

  Readiness get_manager_readiness(bool may_be_confirmed) const {
    // Without etcd, an election may have to wait for a manager on another host.
    const bool expects_leader =
        !client_.get_config().etcd_endpoints.empty() ||
        std::ranges::count(report_.managers, ManagerRole::kDown, &ManagerStatus::role) == 0;
    for (const ManagerStatus& manager : report_.managers) {
      const bool is_starting = manager.role == ManagerRole::kDown
                                   ? local_addresses_.contains(manager.address)
                                   : expects_leader && may_be_confirmed && !report_.has_leader();
      if (is_starting) return Readiness::kStarting;
    }
    return Readiness::kReady;
  }

  // Returns whether an unavailable node has a running replica that the manager has not heard of, as
  // happens briefly after the manager's restart.
  bool has_unregistered_replica() {
    std::vector<std::pair<NodeId, std::string>> targets;
    for (NodeId node_id = 0; node_id < report_.status.nodes.size(); ++node_id) {
      const NodeStatus& node = report_.status.nodes[node_id];
      for (size_t index = 0; index < node.replicas.size() && !node.is_available; ++index) {
        if (node.replicas[index].role != ReplicaRole::kDown) continue;
        targets.emplace_back(node_id, node.config.replicas[index].address);
      }
    }
    return std::ranges::any_of(client_.poll_replicas(targets), [](const ReplicaStatus& replica) {
      return replica.role != ReplicaRole::kDown;
    });
  }

  Readiness poll_replica_readiness(std::span<const ClusterProcess> processes) {
    std::vector<std::pair<NodeId, std::string>> targets;
    targets.reserve(processes.size());
    for (const ClusterProcess& process : processes) {
      if (!process.is_manager()) targets.emplace_back(*process.node_id, process.address);
    }
    for (const ReplicaStatus& replica : client_.poll_replicas(targets)) {
      if (replica.role == ReplicaRole::kDown) return Readiness::kStarting;
    }
    return Readiness::kReady;
  }

  Readiness get_node_readiness(const NodeStatus& node) const {
    bool has_local_replica = false;
    bool has_down_replica = false;
    bool is_catching_up = false;
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      const bool is_local = local_addresses_.contains(node.config.replicas[index].address);
      const ReplicaRole role = node.replicas[index].role;
      if (is_local && role == ReplicaRole::kDown) return Readiness::kStarting;
      has_local_replica |= is_local;
      has_down_replica |= role == ReplicaRole::kDown;
      is_catching_up |=
          is_local && (role == ReplicaRole::kRecovering || !node.replicas[index].problem.empty());
    }
    if (node.is_available) return is_catching_up ? Readiness::kCatchingUp : Readiness::kReady;
    if (!has_local_replica || has_down_replica) return Readiness::kReady;
    // A node's first start waits for the other nodes, whose hosts may start later.
    if (std::ranges::all_of(node.replicas, &ReplicaStatus::is_blank)) {
      return std::ranges::any_of(report_.status.nodes, is_waiting_for_replica)
                 ? Readiness::kReady
                 : Readiness::kStarting;
    }
    if (node.wait_kind == WaitKind::kAbsentWitness && has_absent_witness())
      return Readiness::kReady;
    return node.needs_operator ? Readiness::kNeedsOperator : Readiness::kStarting;
  }

  // Returns whether a server is down that a restarted node may need. Its host may start later.
  bool has_absent_witness() const {
    return std::ranges::any_of(report_.status.nodes, is_waiting_for_replica) ||
           std::ranges::count(report_.managers, ManagerRole::kDown, &ManagerStatus::role) != 0;
  }

  AdministrationClient& client_;
  absl::flat_hash_set<std::string> local_addresses_;
  ClusterReport report_;
};

// Fails if one of `new_replicas` runs on an unformatted directory, which format_replicas would
// skip.
Status check_running_replicas(AdministrationClient& client,
                              std::span<const ClusterProcess> new_replicas) {
  for (const ClusterProcess& process : new_replicas) {
    if (!find_process_id(process)) continue;
    const ReplicaStatus replica = client.poll_replicas({{*process.node_id, process.address}})[0];
    if (replica.role == ReplicaRole::kDown || replica.is_intact || !replica.is_fenced) {
      continue;
    }
    return make_error(
        StatusCode::kFailedPrecondition,
        "{} runs on an unformatted directory; stop it, run `minitx format`, and start it",
        process.get_name());
  }
  return {};
}

bool lacks_successor(const NodeStatus& node) {
  const size_t staying_count =
      std::ranges::count_if(node.replicas, [](const ReplicaStatus& replica) {
        return replica.role != ReplicaRole::kDown && !replica.is_stopping;
      });
  return !node.is_available && is_majority(staying_count, node.replicas.size());
}

// Fails if a node of `stopped_processes` does not serve, although a majority of its replicas runs.
Status check_successors(const ClusterConfig& config,
                        std::span<const ClusterProcess> stopped_processes) {
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(config));
  const Clock::time_point deadline = Clock::now() + kSuccessorTimeout;
  while (true) {
    const std::vector<NodeStatus> nodes = client->get_cluster_report().status.nodes;
    const auto process = std::ranges::find_if(stopped_processes, [&](const ClusterProcess& each) {
      return *each.node_id < nodes.size() && lacks_successor(nodes[*each.node_id]);
    });
    if (process == stopped_processes.end()) return {};
    if (Clock::now() >= deadline) {
      return make_error(StatusCode::kUnavailable,
                        "{} has stopped, but the other replicas do not serve: {}; `minitx up` "
                        "starts it again",
                        process->get_name(), nodes[*process->node_id].wait_reason);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

StatusOr<size_t> format_new_replicas(const ClusterConfig& config,
                                     std::span<const ClusterProcess> processes) {
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(config));
  std::vector<ClusterProcess> new_replicas(processes.begin(), processes.end());
  if (const StatusOr<ManagerState> state = client->get_manager_state(0s); state.ok()) {
    std::erase_if(new_replicas, [&](const ClusterProcess& process) {
      return process.is_manager() || state->failure_log.find_latest_entry(*process.node_id);
    });
    MINITX_RETURN_IF_ERROR(check_running_replicas(*client, new_replicas));
  }
  for (const ClusterProcess& process : new_replicas) {
    if (process.is_manager() || *process.node_id >= config.restored_node_count) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "{} starts from a backup and cannot be formatted: restored_node_count={}; "
                      "run `minitx restore` on this host, then `minitx up` without --format",
                      process.get_name(), config.restored_node_count);
  }
  return format_replicas(config, new_replicas);
}

StatusOr<size_t> start_local_processes(const std::string& cluster_file, const ClusterConfig& config,
                                       std::span<const ClusterProcess> processes,
                                       Duration timeout) {
  MINITX_RETURN_IF_ERROR(check_directory_ownership(config, processes));
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(config));
  ProcessLauncher launcher(cluster_file, config, processes);
  StartMonitor monitor(*client);
  const Clock::time_point deadline = Clock::now() + timeout;
  Clock::time_point progress_time = Clock::now() + kProgressInterval;
  Clock::time_point settle_deadline = Clock::now() + kSettleTimeout;
  while (true) {
    launcher.start_stopped_processes();
    std::this_thread::sleep_for(kPollInterval);
    const Readiness readiness = monitor.poll_readiness(launcher.get_remaining_processes());
    const Status failures = launcher.check_started_processes();
    const Clock::time_point now = Clock::now();
    if (readiness == Readiness::kStarting && failures.ok()) settle_deadline = now + kSettleTimeout;
    if (readiness == Readiness::kReady || now >= std::min(deadline, settle_deadline)) {
      MINITX_RETURN_IF_ERROR(failures);
      if (readiness >= Readiness::kCatchingUp) return launcher.get_started_count();
      return make_error(StatusCode::kUnavailable, "the cluster does not serve{}\n{}",
                        now >= deadline ? " after timeout=" + format_duration(timeout) : "",
                        monitor.describe_cluster());
    }
    if (now >= progress_time) {
      const std::string description = monitor.describe_cluster();
      fmt::print(stderr, "waiting; {}\n", description.substr(0, description.find('\n')));
      progress_time = now + kProgressInterval;
    }
  }
}

StatusOr<size_t> stop_local_processes(const ClusterConfig& config,
                                      std::span<const ClusterProcess> processes, int signal_number,
                                      Duration timeout) {
  // The managers stop last: they run the hand-overs, and store the replicas' last persisted LSNs.
  const bool stops_whole_cluster = processes.size() == list_processes(config).size();
  std::vector<ClusterProcess> first_group;
  std::vector<ClusterProcess> second_group;
  for (const ClusterProcess& process : processes) {
    (process.is_manager() ? second_group : first_group).push_back(process);
  }
  StatusOr<size_t> first_count = stop_processes(config, first_group, signal_number, timeout);
  if (!stops_whole_cluster && signal_number != SIGKILL && first_count.ok() && *first_count > 0) {
    if (Status status = check_successors(config, first_group); !status.ok()) {
      first_count = std::move(status);
    }
  }
  MINITX_ASSIGN_OR_RETURN(const size_t second_count,
                          stop_processes(config, second_group, signal_number, timeout));
  if (std::ranges::none_of(
          keep_local_processes(list_processes(config)),
          [](const ClusterProcess& process) { return find_process_id(process).has_value(); })) {
    MINITX_RETURN_IF_ERROR(stop_proxy(config, signal_number, timeout));
  }
  MINITX_RETURN_IF_ERROR(first_count.status());
  return *first_count + second_count;
}

}  // namespace minitx
