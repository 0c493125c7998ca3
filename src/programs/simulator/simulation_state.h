// What the parts of one simulation share.
#pragma once

#include <map>
#include <utility>

#include "simulated_env/world.h"
#include "simulator/history.h"
#include "simulator/scenario.h"
#include "simulator/simulation.h"

namespace minitx::simulator {

struct SimulationState {
  SimulationState(uint64_t seed, Scenario run_scenario)
      : world(seed), scenario(std::move(run_scenario)), layout(scenario.register_count, random) {}

  // For a cluster that is restored from a backup of `original`.
  SimulationState(uint64_t seed, const SimulationState& original)
      : world(seed), scenario(original.scenario), layout(original.layout) {}

  // Keeps the first error.
  void report_violation(Status status) {
    if (violation.ok()) violation = std::move(status);
  }

  SimulatedWorld world;
  Random& random = world.get_random();
  const Scenario scenario;
  const Layout layout;
  // SimulatedCluster fills these in. `config` has every confirmed membership change.
  ClusterConfig config;
  std::vector<NodeConfig> initial_nodes;
  std::vector<std::string> machines;  // Empty in a scenario without proxies.
  // The ballot of each node when a disk loss last emptied a majority of the managers.
  std::map<NodeId, Ballot> ballots_at_manager_loss;
  History history;
  SimulationCounters counters;
  Status violation;
};

}  // namespace minitx::simulator
