#include "administration/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "config/address.h"
#include "config/cluster_process.h"
#include "config/text.h"
#include "config/units.h"
#include "control/quorum.h"

namespace minitx {
namespace {

struct HostState {
  size_t replica_count = 0;
  size_t down_count = 0;
  bool is_slow = false;
  std::set<std::string> detoured_hosts;
  // The detail of the host's first replica that is down and has a detail.
  std::string down_detail;

  bool is_down() const { return replica_count > 1 && down_count == replica_count; }
};
using HostStates = std::map<std::string, HostState>;

HostStates get_host_states(const ClusterStatus& status) {
  HostStates hosts;
  for (const NodeStatus& node : status.nodes) {
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      HostState& host = hosts[get_address_host(node.config.replicas[index].address)];
      ++host.replica_count;
      const ReplicaStatus& replica = node.replicas[index];
      host.detoured_hosts.insert(replica.detoured_hosts.begin(), replica.detoured_hosts.end());
      host.is_slow |= replica.is_on_slow_host;
      if (replica.role != ReplicaRole::kDown) continue;
      ++host.down_count;
      if (host.down_detail.empty() && !replica.problem.empty()) {
        host.down_detail =
            fmt::format("; {}: {}", node.config.replicas[index].address, replica.problem);
      }
    }
  }
  return hosts;
}

void find_manager_problems(const ClusterReport& report, std::vector<Problem>& problems) {
  for (size_t index = 0; index < report.managers.size(); ++index) {
    const ManagerStatus& manager = report.managers[index];
    const std::string name = ClusterProcess{std::nullopt, index, manager.address}.get_name();
    if (manager.role == ManagerRole::kDown) {
      problems.push_back({name,
                          fmt::format("down: {}{}", manager.problem,
                                      report.has_leader() ? "" : "; failovers and restarts wait"),
                          fmt::format("run `minitx up` on {}; if the host is lost, run `minitx "
                                      "replace --manager {} --with NEW_HOST`",
                                      get_address_host(manager.address), index)});
    } else if (!report.has_leader()) {
      problems.push_back({name, fmt::format("not leading: {}", manager.problem),
                          "start the other managers; if they run, wait a few seconds, and then "
                          "check the manager's log and its state store"});
    } else if (std::ranges::count(report.status.lagging_managers, manager.address) != 0) {
      problems.push_back({name, "does not have the leader's state",
                          "wait a few seconds; then check the manager's log, its disk, and that "
                          "its cluster.toml lists the current managers"});
    }
  }
}

Problem describe_unavailable_node(NodeId node_id, const NodeStatus& node) {
  const bool has_down_replica =
      std::any_of(node.replicas.begin(), node.replicas.end(),
                  [](const ReplicaStatus& replica) { return replica.role == ReplicaRole::kDown; });
  std::string next_step =
      has_down_replica ? "start its stopped replicas with `minitx up`" : "wait for the election";
  if (node.needs_operator) {
    next_step = fmt::format(
        "bring back the missing replica or its disk; if that is impossible, `minitx force-recovery "
        "--node {}` resumes from the remaining replicas and may lose durable updates",
        node_id);
    if (std::ranges::none_of(node.replicas, &ReplicaStatus::is_intact)) {
      next_step += ". That needs one intact copy; without any, `minitx restore` a backup";
    }
  }
  return {fmt::format("node {}", node_id), "unavailable: " + node.wait_reason, next_step};
}

Problem describe_claimed_loss(NodeId node_id, const NodeStatus& node) {
  return {fmt::format("node {}", node_id),
          fmt::format("a client reports data loss that no server confirms: persisted_lsn={:#x}",
                      node.claimed_lost_lsn),
          fmt::format("check whether the node restarted on an old disk; `minitx force-recovery "
                      "--node {}` accepts the loss and ends the client's errors",
                      node_id)};
}

std::optional<Problem> find_replica_problem(const ClusterProcess& process,
                                            const ReplicaStatus& replica, size_t replica_count) {
  const std::string detail = replica.problem.empty() ? "" : ": " + replica.problem;
  const std::string host = get_address_host(process.address);
  if (replica.role == ReplicaRole::kDown) {
    std::string next_step = fmt::format("read its log, then run `minitx up` on {}", host);
    if (replica_count > 1) {
      next_step += fmt::format(
          "; if the host is lost, run `minitx replace --node {} --replica {} --with NEW_HOST`",
          *process.node_id, process.index);
    }
    return Problem{process.get_name(), "down" + detail, next_step};
  }
  if (replica.copy_total_bytes > 0) {
    return Problem{process.get_name(),
                   fmt::format("recovering: copied {} of {} ({}%)",
                               format_approximate_size(replica.copied_bytes),
                               format_approximate_size(replica.copy_total_bytes),
                               100 * replica.copied_bytes / replica.copy_total_bytes),
                   "wait; catch_up_bytes_per_second limits the copy"};
  }
  if (replica.role == ReplicaRole::kRecovering) {
    return Problem{process.get_name(), "recovering" + detail,
                   "wait; it catches up once its node has a primary"};
  }
  if (detail.empty()) return std::nullopt;
  return Problem{process.get_name(), std::string(get_role_name(replica.role)) + detail,
                 fmt::format("check its log, its network, and the disk of {} on {}",
                             process.data_directory, host)};
}

std::optional<Problem> find_lag_problem(const ClusterProcess& process, const NodeStatus& node) {
  const ReplicaStatus* primary = find_primary(node);
  if (primary == nullptr) return std::nullopt;
  const auto follower =
      std::ranges::find(primary->followers, process.address, &FollowerStatus::address);
  if (follower == primary->followers.end() || follower->lag < kMaxFollowerLag) return std::nullopt;
  return Problem{
      process.get_name(),
      fmt::format("lagging: has not synced records of {:.1f} s ago", follower->lag / 1.0s),
      fmt::format(
          "stop no other host until it has caught up; check the disk of {} and its link to {}",
          get_address_host(process.address),
          get_address_host(node.config.replicas[primary - node.replicas.data()].address))};
}

// Loopback addresses are one machine, whose user expects no redundancy of hosts.
std::optional<Problem> find_placement_problem(NodeId node_id, const NodeConfig& node) {
  const size_t replica_count = node.replicas.size();
  const size_t max_count = replica_count - get_majority_count(replica_count);
  std::map<std::string, size_t> counts;
  for (const ReplicaConfig& replica : node.replicas) ++counts[get_address_host(replica.address)];
  for (const auto& [host, count] : counts) {
    if (max_count == 0 || count <= max_count || counts.size() == 1 || is_loopback_host(host))
      continue;
    return Problem{
        fmt::format("node {}", node_id),
        fmt::format("would stop with {}, which has {} of its {} replicas", host, count,
                    replica_count),
        fmt::format("move one with `minitx replace --node {} --replica INDEX --with NEW_HOST`",
                    node_id)};
  }
  return std::nullopt;
}

void append_problems(const std::vector<Problem>& problems, std::string_view kind,
                     std::string_view prefix, size_t max_count, std::string& text) {
  const size_t shown_count = std::min(problems.size(), max_count);
  for (size_t index = 0; index < shown_count; ++index) {
    const Problem& problem = problems[index];
    text += fmt::format("\n{}{}: {}\n  next: {}\n", prefix, problem.subject,
                        escape_text(problem.cause), escape_text(problem.next_step));
  }
  if (shown_count < problems.size()) {
    text += fmt::format("\n{} not shown: {}; `minitx status --all` lists them\n", kind,
                        problems.size() - shown_count);
  }
}

}  // namespace

Duration get_max_follower_lag(const ClusterStatus& status) {
  Duration max_lag{};
  for (const NodeStatus& node : status.nodes) {
    const ReplicaStatus* primary = find_primary(node);
    if (primary == nullptr) continue;
    for (const FollowerStatus& follower : primary->followers) {
      max_lag = std::max(max_lag, follower.lag);
    }
  }
  return max_lag;
}

ClusterHealth assess_health(const ClusterReport& report) {
  ClusterHealth health;
  for (const ManagerStatus& manager : report.managers) {
    health.running_manager_count += manager.role != ManagerRole::kDown;
  }
  find_manager_problems(report, health.problems);

  HostStates hosts = get_host_states(report.status);
  for (const auto& [name, host] : hosts) {
    for (const std::string& source : host.detoured_hosts) {
      health.problems.push_back({fmt::format("link from {} to {}", escape_text(source), name),
                                 "broken; its traffic passes through a third host",
                                 "repair the network before you stop a host"});
    }
    if (host.is_slow) {
      health.warnings.push_back(
          {"host " + name, "answers many times slower than the others, and gets no primaries",
           "check its CPU and its network; they return some time after it recovers"});
    }
    if (!host.is_down()) continue;
    health.problems.push_back(
        {"host " + name,
         fmt::format("all {} replicas are down{}", host.replica_count, host.down_detail),
         fmt::format("run `minitx up` there; if the host is lost, run `minitx replace --host {} "
                     "--with NEW_HOST`",
                     name)});
  }

  std::vector<Problem> replica_problems;
  for (NodeId node_id = 0; node_id < report.status.nodes.size(); ++node_id) {
    const NodeStatus& node = report.status.nodes[node_id];
    health.available_node_count += node.is_available;
    if (!node.is_available) health.problems.push_back(describe_unavailable_node(node_id, node));
    if (node.is_available && node.claimed_lost_lsn != 0) {
      health.problems.push_back(describe_claimed_loss(node_id, node));
    }
    if (auto problem = find_placement_problem(node_id, node.config)) {
      health.problems.push_back(*std::move(problem));
    }
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      const ReplicaConfig& config = node.config.replicas[index];
      const ReplicaRole role = node.replicas[index].role;
      ++health.replica_count;
      health.running_replica_count += role != ReplicaRole::kDown;
      health.current_replica_count += is_voter(node.replicas[index]);
      if (hosts[get_address_host(config.address)].is_down()) continue;
      const ClusterProcess process{node_id, index, config.address, config.data_directory};
      auto problem = find_replica_problem(process, node.replicas[index], node.replicas.size());
      if (!problem) problem = find_lag_problem(process, node);
      if (problem) replica_problems.push_back(*std::move(problem));
    }
  }
  health.problems.insert(health.problems.end(), replica_problems.begin(), replica_problems.end());
  if (health.running_manager_count + health.running_replica_count == 0) {
    health.problems = {{"cluster", "no process answers; manager 0: " + report.managers[0].problem,
                        "run `minitx up` on every host, or check the network and cluster.toml"}};
  }
  return health;
}

std::string format_health(const ClusterReport& report, const ClusterHealth& health,
                          size_t max_problem_count) {
  const size_t node_count = report.status.nodes.size();
  const char* state = health.problems.empty()                    ? "healthy"
                      : health.available_node_count < node_count ? "unavailable"
                                                                 : "degraded";
  std::string text = fmt::format(
      "{}: {}/{} nodes available, failure epoch {}\n"
      "replicas: {} current, {} recovering, {} down\n"
      "managers: {}/{} running, leader {}\n",
      state, health.available_node_count, node_count, report.status.failure_epoch,
      health.current_replica_count, health.running_replica_count - health.current_replica_count,
      health.replica_count - health.running_replica_count, health.running_manager_count,
      report.managers.size(), report.has_leader() ? report.status.manager_address : "none");
  append_problems(health.problems, "problems", "", max_problem_count, text);
  append_problems(health.warnings, "warnings", "warning: ", max_problem_count, text);
  return text;
}

}  // namespace minitx
