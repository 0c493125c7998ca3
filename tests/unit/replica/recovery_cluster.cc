#include "unit/replica/recovery_cluster.h"

#include <stdexcept>

namespace minitx {

void RecoveryCluster::replace_client() {
  coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
  session_id_ = coordinator_->create_session({});
}

void RecoveryCluster::wait_until_synced(size_t replica_index, NodeId node_id) {
  const Lsn lsn = get_replica(0, node_id).get_status().last_lsn;
  wait_until([&] { return get_replica(replica_index, node_id).get_status().synced_lsn >= lsn; });
}

void RecoveryCluster::kill_replicas() {
  for (TestMachine& machine : machines_) {
    if (machine.node_id) machine.kill();
  }
}

void RecoveryCluster::lose_disks_except(size_t survivor_index) {
  kill_replicas();
  for (size_t index = 0; index < 3; ++index) {
    if (index != survivor_index) get_replica(index).disk.restore_snapshot();
    start_machine(get_replica(index));
  }
}

void RecoveryCluster::restart_on_snapshot(TestMachine& machine,
                                          const SimulatedDisk::Snapshot& snapshot) {
  machine.kill();
  machine.disk.restore_snapshot(snapshot);
  start_machine(machine);
}

void RecoveryCluster::partition_nodes() {
  for (const ReplicaConfig& left : config_.nodes[0].replicas) {
    for (const ReplicaConfig& right : config_.nodes[1].replicas) {
      world_.get_network().partition_hosts(left.address, right.address);
    }
  }
}

RecoveryCluster::Snapshots RecoveryCluster::take_snapshots() {
  Snapshots snapshots;
  for (TestMachine& machine : machines_) snapshots.push_back(machine.disk.take_snapshot());
  return snapshots;
}

RecoveryCluster::Snapshots RecoveryCluster::crash_cluster() {
  for (TestMachine& machine : machines_) machine.kill();
  replace_client();
  return take_snapshots();
}

void RecoveryCluster::start_on_snapshots(const Snapshots& snapshots) {
  for (TestMachine& machine : machines_) machine.kill();
  for (size_t index = 0; index < machines_.size(); ++index) {
    restart_on_snapshot(machines_[index], snapshots[index]);
  }
  world_.run_for(10s);
}

void RecoveryCluster::expect_resume(const Machines& destroyed_machines) {
  wait_until_operator_is_needed();
  EXPECT_EQ(resume_without(destroyed_machines).message(), "");
}

void RecoveryCluster::expect_refusal(NodeId node_id) {
  wait_until_operator_is_needed(node_id);
  const auto get_entry_ballot = [&] {
    const FailureEntry* entry = get_manager().manager->get_failure_log().find_latest_entry(node_id);
    return entry == nullptr ? 0 : entry->ballot;
  };
  Machines all_machines;
  for (const TestMachine& machine : machines_) all_machines.push_back(&machine);
  size_t waiting_count = 0;
  for (NodeId other_id = 0; other_id < config_.nodes.size(); ++other_id) {
    waiting_count += !get_node_status(other_id).is_available;
  }
  const Ballot entry_ballot = get_entry_ballot();
  // The command also succeeds if it resumes only another node.
  EXPECT_TRUE(!resume_without(all_machines).ok() || waiting_count > 1);
  wait_until_operator_is_needed(node_id);
  EXPECT_EQ(get_entry_ballot(), entry_ballot);
}

SalvageResult RecoveryCluster::salvage_cluster(const SalvageChoices& choices) {
  StatusOr<SalvageResult> result = salvage_machines(world_, config_, machines_, choices);
  if (!result.ok()) throw std::runtime_error("the salvage failed: " + result.status().message());
  return std::move(*result);
}

SalvageResult RecoveryCluster::salvage_after_refusal(const SalvageChoices& choices) {
  expect_refusal();
  SalvageResult result = salvage_cluster(choices);
  EXPECT_FALSE(result.plan.is_lossless());
  return result;
}

}  // namespace minitx
