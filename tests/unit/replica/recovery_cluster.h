// A TestCluster with the disk faults and the operator's steps of the recovery tests.
#pragma once

#include "unit/replica/salvage_helper.h"

namespace minitx {

class RecoveryCluster : public TestCluster {
 protected:
  // In the order of `machines_`.
  using Snapshots = std::vector<SimulatedDisk::Snapshot>;
  using Machines = std::vector<const TestMachine*>;

  void replace_client();
  void kill_replicas();
  // Waits until the replica has synced what replica 0 of its node has now. A durable update may be
  // on any two disks, also without that of the primary.
  void wait_until_synced(size_t replica_index, NodeId node_id = 0);
  // Restarts the three replicas of node 0, all but one on an empty disk.
  void lose_disks_except(size_t survivor_index);
  void restart_on_snapshot(TestMachine& machine, const SimulatedDisk::Snapshot& snapshot);
  // Cuts every link between the replicas of nodes 0 and 1.
  void partition_nodes();

  Snapshots take_snapshots();
  // Also replaces the client, which could be a witness.
  Snapshots crash_cluster();
  void start_on_snapshots(const Snapshots& snapshots);

  // Waits until node 0 needs an operator, and expects that `resume` succeeds.
  void expect_resume(const Machines& destroyed_machines);
  // Expects that the node does not serve, even if `resume` names every machine.
  void expect_refusal(NodeId node_id = 0);
  // Throws if the salvage fails.
  SalvageResult salvage_cluster(const SalvageChoices& choices = {});
  // Runs both steps for node 0, and expects that the salvage reports a possible loss.
  SalvageResult salvage_after_refusal(const SalvageChoices& choices = {});
};

}  // namespace minitx
