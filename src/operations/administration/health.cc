#include "administration/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "administration/recovery_advice.h"
#include "config/address.h"
#include "config/cluster_process.h"
#include "config/text.h"
#include "config/units.h"
#include "control/quorum.h"
#include "control/replacement_rule.h"

namespace minitx {
namespace {

struct HostState {
  size_t replica_count = 0;
  size_t down_count = 0;
  bool is_replaceable = true;

  bool is_down() const { return replica_count > 1 && down_count == replica_count; }
};
using HostStates = std::map<std::string, HostState>;

// Without a quorum, the silent processes may be the serving side of a partition.
bool is_replaceable(const ClusterReport& report, NodeId node_id, size_t replica_index) {
  return (report.has_leader() || report.managers.size() == 1) &&
         check_replacement(node_id, report.status.nodes[node_id].replicas, replica_index).ok();
}

std::string describe_restart(std::string_view host, bool is_replaceable,
                             std::string_view selection) {
  if (!is_replaceable) return fmt::format("run `minitx up` on {}, or repair its network", host);
  return fmt::format(
      "run `minitx up` on {}; if the host is lost, run `minitx replace {} --with NEW_HOST`", host,
      selection);
}

HostStates get_host_states(const ClusterReport& report) {
  HostStates hosts;
  for (NodeId node_id = 0; node_id < report.status.nodes.size(); ++node_id) {
    const NodeStatus& node = report.status.nodes[node_id];
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      HostState& host = hosts[get_address_host(node.config.replicas[index].address)];
      ++host.replica_count;
      host.down_count += node.replicas[index].role == ReplicaRole::kDown;
      host.is_replaceable = host.is_replaceable && is_replaceable(report, node_id, index);
    }
  }
  return hosts;
}

void find_manager_problems(const ClusterReport& report, std::vector<Problem>& problems) {
  // The only manager leads alone until an added one has connected.
  if (const size_t count = report.status.manager_count;
      count != 0 && count < report.managers.size()) {
    problems.push_back(
        {"managers",
         fmt::format("the leader does not have the file's list: manager_count={}", count),
         "start the added managers with the current cluster.toml"});
  }
  if (!report.status.capacity_problem.empty()) {
    problems.push_back({"manager " + report.status.manager_address, report.status.capacity_problem,
                        "raise the descriptor limit of every manager"});
  }
  for (const std::string& address : report.status.lagging_managers) {
    if (std::ranges::count(report.managers, address, &ManagerStatus::address) != 0) continue;
    problems.push_back(
        {"manager " + address,
         "is in the leader's list but not in cluster.toml, and lacks the leader's state",
         "if a `replace` has failed, repeat it; otherwise install the current cluster.toml"});
  }
  for (size_t index = 0; index < report.managers.size(); ++index) {
    const ManagerStatus& manager = report.managers[index];
    const std::string name = ClusterProcess{std::nullopt, index, manager.address}.get_name();
    if (manager.role == ManagerRole::kDown) {
      problems.push_back({name,
                          fmt::format("down: {}{}", manager.problem,
                                      report.has_leader() ? "" : "; failovers and restarts wait"),
                          describe_restart(get_address_host(manager.address),
                                           report.has_leader() || report.managers.size() == 1,
                                           fmt::format("--manager {}", index))});
    } else if (!report.has_leader()) {
      problems.push_back({name, fmt::format("not leading: {}", manager.problem),
                          "start the other managers; if they run, wait a few seconds, and then "
                          "check the manager's log and its state store"});
    } else if (manager.problem.starts_with(kEtcdFailurePrefix)) {
      problems.push_back({name, manager.problem,
                          "check its route to etcd, its etcd credentials, and etcd_endpoints in "
                          "its cluster.toml"});
    } else if (std::ranges::count(report.status.lagging_managers, manager.address) != 0) {
      problems.push_back({name, "has not stored the leader's state",
                          "wait a few seconds; then check the manager's log, its disk, and that "
                          "its cluster.toml lists the current managers"});
    } else if (const auto link = report.link_problems.find(manager.address);
               link != report.link_problems.end()) {
      problems.push_back({name, link->second,
                          "wait a few seconds; then repair the network between these managers"});
    }
  }
}

// Returns whether a leader could store a new ballot.
bool can_store_state(const ClusterReport& report) {
  const size_t manager_count = report.status.manager_count;
  const size_t lagging_count = std::min(report.status.lagging_managers.size(), manager_count);
  return report.has_leader() &&
         (manager_count == 0 || is_majority(manager_count - lagging_count, manager_count));
}

Problem describe_unsupervised_nodes(const ClusterReport& report) {
  return {"manager " + report.status.manager_address,
          fmt::format("does not reach the replicas of serving nodes, so their failovers wait: "
                      "node_count={} first_node_id={}",
                      report.unsupervised_node_ids.size(), report.unsupervised_node_ids.front()),
          "wait a few seconds; then repair the network between this manager and the replicas"};
}

Problem describe_claimed_loss(NodeId node_id, const NodeStatus& node) {
  return {fmt::format("node {}", node_id),
          fmt::format("a client reports data loss that no server confirms: persisted_lsn={:#x}",
                      node.claimed_lost_lsn),
          "if the node has restarted on old disks, stop the cluster and run `minitx salvage`; "
          "otherwise restart that client, and then the leading manager"};
}

std::optional<Problem> find_replica_problem(const ClusterProcess& process,
                                            const ReplicaStatus& replica, bool is_replaceable) {
  const std::string detail = replica.problem.empty() ? "" : ": " + replica.problem;
  const std::string host = get_address_host(process.address);
  if (replica.role == ReplicaRole::kDown) {
    const std::string selection =
        fmt::format("--node {} --replica {}", *process.node_id, process.index);
    return Problem{process.get_name(), "down" + detail,
                   "read its log, then " + describe_restart(host, is_replaceable, selection)};
  }
  if (replica.copy_total_bytes > 0 && replica.is_disk_full) {
    return Problem{process.get_name(),
                   fmt::format("recovering: no space for a copy of {} beside the old data{}",
                               format_approximate_size(replica.copy_total_bytes), detail),
                   fmt::format("free space on {}; or, if a majority of the node's replicas is "
                               "current, stop this one, empty {} and start it",
                               host, process.data_directory)};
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

}  // namespace

bool lacks_confirming_replicas(const ClusterReport& report, bool has_stored_membership) {
  // A leader calls a replica down until it has registered.
  if (report.has_leader()) return false;
  const std::span nodes(report.status.nodes);
  const size_t node_count =
      has_stored_membership ? nodes.size() : std::min<size_t>(nodes.size(), 1);
  return std::ranges::none_of(nodes.first(node_count), [](const NodeStatus& node) {
    const size_t down_count =
        std::ranges::count(node.replicas, ReplicaRole::kDown, &ReplicaStatus::role);
    return is_majority(node.replicas.size() - down_count, node.replicas.size());
  });
}

ClusterHealth assess_health(const ClusterReport& report) {
  ClusterHealth health;
  for (const ManagerStatus& manager : report.managers) {
    health.running_manager_count += manager.role != ManagerRole::kDown;
  }
  find_manager_problems(report, health.problems);
  if (!report.unsupervised_node_ids.empty()) {
    health.problems.push_back(describe_unsupervised_nodes(report));
  }
  health.can_fail_over = can_store_state(report) && report.unsupervised_node_ids.empty() &&
                         report.link_problems.empty();

  HostStates hosts = get_host_states(report);
  for (const auto& [name, host] : hosts) {
    if (!host.is_down()) continue;
    health.problems.push_back({"host " + name,
                               fmt::format("all {} replicas are down", host.replica_count),
                               describe_restart(name, host.is_replaceable, "--host " + name)});
  }

  const std::string resume_command = format_resume_command(report);
  std::vector<Problem> replica_problems;
  for (NodeId node_id = 0; node_id < report.status.nodes.size(); ++node_id) {
    const NodeStatus& node = report.status.nodes[node_id];
    health.available_node_count += node.is_available;
    if (!node.is_available) {
      health.problems.push_back({fmt::format("node {}", node_id),
                                 "unavailable: " + node.wait_reason,
                                 advise_on_wait(node, resume_command)});
    }
    if (node.is_available && node.claimed_lost_lsn != 0) {
      health.problems.push_back(describe_claimed_loss(node_id, node));
    }
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      const ReplicaConfig& config = node.config.replicas[index];
      const ReplicaRole role = node.replicas[index].role;
      ++health.replica_count;
      health.running_replica_count += role != ReplicaRole::kDown;
      health.current_replica_count += is_current(node.replicas[index]) &&
                                      (node.replicas[index].has_primary || !node.is_available);
      if (hosts[get_address_host(config.address)].is_down()) continue;
      if (auto problem = find_replica_problem(
              {node_id, index, config.address, config.data_directory}, node.replicas[index],
              node.replicas.size() > 1 && is_replaceable(report, node_id, index))) {
        replica_problems.push_back(*std::move(problem));
      }
      if (const auto link = report.link_problems.find(config.address);
          link != report.link_problems.end()) {
        replica_problems.push_back(
            {ClusterProcess{node_id, index, config.address}.get_name(), link->second,
             "repair the network between these servers before you stop a primary or a manager"});
      }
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
  const size_t shown_count = std::min(health.problems.size(), max_problem_count);
  for (size_t index = 0; index < shown_count; ++index) {
    const Problem& problem = health.problems[index];
    text += fmt::format("\n{}: {}\n  next: {}\n", problem.subject, escape_text(problem.cause),
                        escape_text(problem.next_step));
  }
  if (shown_count < health.problems.size()) {
    text += fmt::format("\nproblems not shown: {}; `minitx status --all` lists them\n",
                        health.problems.size() - shown_count);
  }
  return text;
}

}  // namespace minitx
