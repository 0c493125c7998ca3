#include "administration/recovery_advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "config/address.h"
#include "control/quorum.h"

namespace minitx {
namespace {

using NameSet = std::set<std::string>;

constexpr std::string_view kSalvageAdvice =
    "stop the cluster and run `minitx salvage`, or `minitx restore` a backup";

constexpr std::string_view kFormatAdvice =
    "if the node is new, stop its replicas, run `minitx format` on their hosts, and start them";

NameSet list_running_hosts(const ClusterReport& report) {
  NameSet hosts;
  for (const ManagerStatus& manager : report.managers) {
    if (manager.role != ManagerRole::kDown) hosts.insert(get_address_host(manager.address));
  }
  for (const NodeStatus& node : report.status.nodes) {
    for (size_t index = 0; index < node.replicas.size(); ++index) {
      if (node.replicas[index].role == ReplicaRole::kDown) continue;
      hosts.insert(get_address_host(node.config.replicas[index].address));
    }
  }
  return hosts;
}

// Replaces the hosts of each zone of several hosts by that zone, if `names` has them all.
void merge_hosts_into_zones(const ClusterReport& report, NameSet& names) {
  std::map<std::string, NameSet> hosts_by_zone;
  for (const NodeStatus& node : report.status.nodes) {
    for (const ReplicaConfig& replica : node.config.replicas) {
      hosts_by_zone[replica.zone].insert(get_address_host(replica.address));
    }
  }
  for (const auto& [zone, hosts] : hosts_by_zone) {
    if (zone.empty() || hosts.size() == 1 || !std::ranges::includes(names, hosts)) continue;
    for (const std::string& host : hosts) names.erase(host);
    names.insert(zone);
  }
}

size_t count_down_replicas(const NodeStatus& node) {
  return std::ranges::count(node.replicas, ReplicaRole::kDown, &ReplicaStatus::role);
}

std::string advise_on_replacement(const NodeStatus& node) {
  const auto is_replaceable = [](const ReplicaStatus& replica) {
    return replica.is_declared_destroyed && replica.role == ReplicaRole::kDown;
  };
  const size_t index = std::ranges::find_if(node.replicas, is_replaceable) - node.replicas.begin();
  return fmt::format(
      "its remaining copy is complete, and serves once a majority has it: run `minitx replace "
      "--host {} --with NEW_HOST`, and do not restart the running replica before that",
      get_address_host(node.config.replicas[index].address));
}

}  // namespace

std::string format_resume_command(const ClusterReport& report) {
  const NameSet running_hosts = list_running_hosts(report);
  NameSet names;
  for (const NodeStatus& node : report.status.nodes) {
    for (const std::string& address : node.resume_addresses) {
      const std::string host = get_address_host(address);
      names.insert(running_hosts.contains(host) ? address : host);
    }
  }
  merge_hosts_into_zones(report, names);
  return fmt::format("minitx resume --without {} --disks-destroyed", fmt::join(names, ","));
}

bool needs_replacement(const NodeStatus& node) {
  const size_t remaining_count =
      std::ranges::count_if(node.replicas, [](const ReplicaStatus& replica) {
        return !replica.is_declared_destroyed || replica.role != ReplicaRole::kDown;
      });
  return !is_majority(remaining_count, node.replicas.size());
}

std::string advise_on_wait(const NodeStatus& node, std::string_view resume_command) {
  if (!node.resume_addresses.empty()) {
    return fmt::format(
        "bring back the missing servers with their disks, and run `minitx up` there; only if those "
        "disks are destroyed, run `{}`",
        resume_command);
  }
  if (needs_replacement(node)) return advise_on_replacement(node);
  switch (node.wait_kind) {
    case WaitKind::kCommitStall:
      return "check the disks of its replicas";
    case WaitKind::kAbsentWitness:
      return "start the other nodes and the managers, or repair their network";
    case WaitKind::kNotJoined:
      if (node.needs_operator) return std::string(kFormatAdvice);
      return "start the stopped replicas with `minitx up`, and with --format if the node is new; "
             "`minitx add-nodes --cancel` removes a planned node";
    case WaitKind::kLostCopies:
      if (node.ballot == 0 && count_down_replicas(node) == 0) {
        return fmt::format("{}; otherwise bring back its disks, or {}", kFormatAdvice,
                           kSalvageAdvice);
      }
      [[fallthrough]];
    case WaitKind::kAbsentReplica:
    case WaitKind::kOldCopies:
      return fmt::format(
          "bring back its replicas on their current disks; if those disks are destroyed, {}",
          kSalvageAdvice);
    case WaitKind::kDivergedCopies:
    case WaitKind::kDataLoss:
    case WaitKind::kNoBallots:
      return std::string(kSalvageAdvice);
    case WaitKind::kNone:
    case WaitKind::kElection:
    case WaitKind::kNoFollowers:
      break;
  }
  return count_down_replicas(node) > 0 ? "start its stopped replicas with `minitx up`"
                                       : "wait for the election";
}

}  // namespace minitx
