// The base of the faults that take many steps, and exceed what a node tolerates by itself. A script
// runs the world, starts only while no other fault is active, and leaves no durable update missing.
#pragma once

#include <map>
#include <vector>

#include "control/administration_messages.h"
#include "simulator/clients.h"
#include "simulator/cluster.h"

namespace minitx::simulator {

class FaultScript {
 protected:
  // By host name.
  using Snapshots = std::map<std::string, SimulatedDisk::Snapshot>;

  // Until the managers have stored a persisted LSN or a watermark: the bound of
  // docs/guarantees.md, with a margin for slow syncs.
  static constexpr Duration kManagerStoreTime = 1700ms;
  static constexpr Duration kPreconditionTimeout = 1s;
  static constexpr Duration kVerdictTimeout = 15s;
  static constexpr Duration kPollInterval = 10ms;

  FaultScript(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients);

  // Returns false at `timeout`, and after a violation.
  bool wait_until(absl::FunctionRef<bool()> condition, Duration timeout);
  // Waits until every disk is undamaged, and every replica reports to the leading manager.
  bool wait_until_intact(Duration timeout = kPreconditionTimeout);
  void run_burst(DurationRange duration);

  const Manager* find_leader() const;
  // Empty without a leading manager.
  std::vector<NodeStatus> get_node_statuses() const;
  NodeStatus get_node_status(NodeId node_id) const;

  template <typename HostType>
  void crash_hosts(const std::vector<HostType>& hosts) {
    const CrashKind kind = state_.random.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss});
    for (const auto& host : hosts) host->crash(kind);
  }

  template <typename HostType>
  static void start_hosts(const std::vector<HostType>& hosts) {
    for (const auto& host : hosts) host->start();
  }

  template <typename HostType>
  static Snapshots take_snapshots(const std::vector<HostType>& hosts) {
    Snapshots snapshots;
    for (const auto& host : hosts) snapshots[host->get_name()] = host->get_disk().take_snapshot();
    return snapshots;
  }

  template <typename HostType>
  static void restore_snapshots(const std::vector<HostType>& hosts, const Snapshots& snapshots) {
    for (const auto& host : hosts)
      host->get_disk().restore_snapshot(snapshots.at(host->get_name()));
  }

  SimulationState& state_;
  SimulatedCluster& cluster_;
  SimulatedClients& clients_;
  SimulatedCluster::ManagerHosts& managers_;
};

}  // namespace minitx::simulator
