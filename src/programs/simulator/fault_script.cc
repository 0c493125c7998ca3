#include "simulator/fault_script.h"

#include <algorithm>

namespace minitx::simulator {

FaultScript::FaultScript(SimulationState& state, SimulatedCluster& cluster,
                         SimulatedClients& clients)
    : state_(state), cluster_(cluster), clients_(clients), managers_(cluster.get_managers()) {}

bool FaultScript::wait_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const WorldTime deadline = state_.world.get_time() + timeout;
  while (!condition()) {
    if (state_.world.get_time() >= deadline || !state_.violation.ok()) return false;
    state_.world.run_for(kPollInterval);
  }
  return true;
}

bool FaultScript::wait_until_intact(Duration timeout) {
  for (NodeId node_id = 0; node_id < state_.scenario.node_count; ++node_id) {
    for (const auto& host : cluster_.get_replicas(node_id)) {
      if (host->has_flipped_bit) return false;
    }
  }
  const auto is_intact = [](const NodeStatus& node) {
    return node.is_available && std::ranges::all_of(node.replicas, is_voter);
  };
  return wait_until(
      [&] { return cluster_.is_healthy() && std::ranges::all_of(get_node_statuses(), is_intact); },
      timeout);
}

void FaultScript::run_burst(DurationRange duration) {
  clients_.start_burst(state_.scenario.burst_operation_count);
  state_.world.run_for(state_.random.draw_duration(duration));
}

const Manager* FaultScript::find_leader() const {
  for (const auto& host : managers_) {
    if (const Manager* leader = host->get_leader()) return leader;
  }
  return nullptr;
}

std::vector<NodeStatus> FaultScript::get_node_statuses() const {
  const Manager* leader = find_leader();
  return leader != nullptr ? leader->get_cluster_status().nodes : std::vector<NodeStatus>();
}

NodeStatus FaultScript::get_node_status(NodeId node_id) const {
  std::vector<NodeStatus> nodes = get_node_statuses();
  return node_id < nodes.size() ? std::move(nodes[node_id]) : NodeStatus();
}

}  // namespace minitx::simulator
