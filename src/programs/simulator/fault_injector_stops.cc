// Graceful stops of whole machines. If no other fault is active, they must end promptly and leave
// every replicated node with a serving primary.
#include <algorithm>

#include "control/quorum.h"
#include "simulator/fault_injector.h"

namespace minitx::simulator {
namespace {

// Covers the takeover of a standby manager, and is below every stop_timeout.
constexpr Duration kMaxStopDuration = 6s;
// The longest election that a stop may leave to a leading manager on another machine.
constexpr Duration kMaxFailbackDuration = 1s;

}  // namespace

bool FaultInjector::is_undisturbed() {
  const auto is_registered = [](const ReplicaStatus& replica) { return is_voter(replica); };
  const auto knows_all_replicas = [&](const auto& host) {
    return host->get_leader() != nullptr &&
           std::ranges::all_of(host->get_leader()->get_cluster_status().nodes,
                               [&](const NodeStatus& node) {
                                 return std::ranges::all_of(node.replicas, is_registered);
                               });
  };
  const auto is_up = [](const auto& host) { return host->is_running() && !host->is_stopping(); };
  return active_fault_count_ == 0 && cluster_.is_healthy() &&
         std::ranges::none_of(replicas_, &ReplicaHost::has_flipped_bit) &&
         std::ranges::all_of(cluster_.get_managers(), is_up) &&
         std::ranges::any_of(cluster_.get_managers(), knows_all_replicas);
}

void FaultInjector::stop_servers(const std::vector<ServerHost*>& hosts) {
  for (ServerHost* host : hosts) host->stop_gracefully([] {});
  cluster_.update_impairments();
  if (!state_.world.run_until([&] { return std::ranges::none_of(hosts, &Host::is_running); },
                              kMaxStopDuration)) {
    state_.report_violation(make_violation("slow_stop", cluster_.describe_replicas()));
  }
}

void FaultInjector::restart_machine() {
  const Scenario& scenario = state_.scenario;
  const bool stops_all = random_.draw_chance(0.15);
  const size_t replica_index = random_.draw_index(scenario.replica_count);
  std::vector<ServerHost*> replicas;
  for (size_t index = 0; index < replicas_.size(); ++index) {
    if (stops_all || index % scenario.replica_count == replica_index) {
      replicas.push_back(replicas_[index]);
    }
  }
  std::vector<ServerHost*> managers;
  const ManagerHost* local_manager = &draw_host(cluster_.get_managers());
  for (const auto& host : cluster_.get_managers()) {
    if (stops_all || host.get() == local_manager) managers.push_back(host.get());
  }
  std::vector<ServerHost*> servers = replicas;
  servers.insert(servers.end(), managers.begin(), managers.end());

  if (random_.draw_chance(0.5))
    state_.world.run_until([&] { return active_fault_count_ == 0; }, 2s);
  if (random_.draw_chance(0.5)) state_.world.run_for(scenario.max_fault_duration);
  if (!is_undisturbed()) {
    for (ServerHost* host : servers) host->restart_gracefully(draw_fault_duration());
    return cluster_.update_impairments();
  }
  // `minitx down` and systemd stop the manager last; a container runtime signals all at once.
  const bool is_simultaneous = random_.draw_chance(0.5);
  const WorldTime start_time = state_.world.get_time();
  if (is_simultaneous) {
    for (ServerHost* host : servers) host->stop_gracefully([] {});
  }
  stop_servers(replicas);
  std::vector<bool> had_successor(scenario.node_count);
  for (NodeId node_id = 0; node_id < scenario.node_count; ++node_id) {
    had_successor[node_id] = cluster_.find_primary(node_id) != nullptr;
  }
  stop_servers(managers);
  if (is_simultaneous && state_.world.get_time() - start_time > kMaxStopDuration) {
    state_.report_violation(make_violation("slow_stop", cluster_.describe_replicas()));
  }
  // A leader on another machine may have started a failback since the replicas exited.
  const bool has_leader = std::ranges::any_of(
      cluster_.get_managers(), [](const auto& host) { return host->get_leader() != nullptr; });
  const bool keeps_majority =
      !stops_all && scenario.replica_count > get_majority_count(scenario.replica_count);
  for (NodeId node_id = 0; node_id < scenario.node_count && keeps_majority; ++node_id) {
    const auto has_primary = [&] { return cluster_.find_primary(node_id) != nullptr; };
    if (!has_primary() && had_successor[node_id] && has_leader) {
      state_.world.run_until(has_primary, kMaxFailbackDuration);
    }
    if (has_primary()) continue;
    state_.report_violation(make_violation("stop_without_successor", cluster_.describe_replicas()));
  }
  for (Host* host : servers) begin_fault({host}, draw_fault_duration(), [host] { host->start(); });
}

}  // namespace minitx::simulator
