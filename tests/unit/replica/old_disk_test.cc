// A node whose replicas all return with old disks, and the cost of detecting that.
#include <gmock/gmock.h>

#include "control/control_messages.h"
#include "protocol/data_loss.h"
#include "protocol/persistence_proof.h"
#include "storage/mirrored_file.h"
#include "unit/replica/late_witness.h"
#include "unit/replica/salvage_helper.h"

namespace minitx {
namespace {

using testing::HasSubstr;

// Two nodes. The parameter is the replica count.
class OldDiskTest : public TestCluster, public testing::WithParamInterface<size_t> {
 protected:
  using Snapshots = std::vector<SimulatedDisk::Snapshot>;

  OldDiskTest() {
    start_cluster(GetParam(), 2);
    increment_both_counters();
    world_.run_for(3s);
    old_disks_ = take_snapshots();
  }

  void increment_both_counters() {
    ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  }

  Snapshots take_snapshots() {
    Snapshots snapshots;
    for (size_t index = 0; index < GetParam(); ++index) {
      snapshots.push_back(get_replica(index).disk.take_snapshot());
    }
    return snapshots;
  }

  void kill_node(NodeId node_id) {
    for (size_t index = 0; index < GetParam(); ++index) get_replica(index, node_id).kill();
  }

  void start_node(NodeId node_id) {
    for (size_t index = 0; index < GetParam(); ++index) start_machine(get_replica(index, node_id));
  }

  // Restarts node 0 on `disks`, and returns its previous disks.
  Snapshots swap_disks(const Snapshots& disks) {
    kill_node(0);
    Snapshots previous_disks = take_snapshots();
    for (size_t index = 0; index < GetParam(); ++index) {
      get_replica(index).disk.restore_snapshot(disks[index]);
    }
    start_node(0);
    return previous_disks;
  }

  // Makes an update of which only node 1 has a record, and replaces the client. After a `delay` of
  // some seconds node 1 has node 0's persisted LSN, and before that only the client's decision.
  void update_without_manager(Duration delay = 20ms) {
    get_manager().kill();
    increment_both_counters();
    world_.run_for(delay);
    coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
    session_id_ = coordinator_->create_session({});
  }

  // Node 1 runs on blank directories until node 0 serves from `old_disks_`.
  void serve_old_disks_before_the_witness_returns() {
    kill_node(1);
    Snapshots witness_disks;
    for (size_t index = 0; index < GetParam(); ++index) {
      TestMachine& machine = get_replica(index, 1);
      witness_disks.push_back(machine.disk.take_snapshot());
      machine.disk.restore_snapshot();
      format_directory(machine, config_.cluster_id);
    }
    start_node(1);
    swap_disks(old_disks_);
    start_machine(get_manager());
    wait_until([&] { return get_node_status().is_available; });
    kill_node(1);
    for (size_t index = 0; index < GetParam(); ++index) {
      get_replica(index, 1).disk.restore_snapshot(witness_disks[index]);
    }
    start_node(1);
  }

  void expect_wait_reason(const std::string& reason) {
    wait_until_operator_is_needed();
    EXPECT_THAT(get_node_status().wait_reason, HasSubstr(reason));
    EXPECT_FALSE(execute(Minitransaction().read(0, 0, 8)).status.ok());
  }

  void resume_without_peer() {
    wait_until([&] { return get_node_status().wait_reason.starts_with("the restart waits"); });
    wait_until([&] { return get_node_status().needs_operator; });
    ASSERT_EQ(resume_without(list_replicas(1)).message(), "");
  }

  void expect_refused_resume() {
    std::vector<const TestMachine*> machines;
    for (const TestMachine& machine : machines_) machines.push_back(&machine);
    EXPECT_EQ(resume_without(machines).code(), StatusCode::kFailedPrecondition);
  }

  void expect_salvaged_counter(uint64_t expected_counter) {
    const StatusOr<SalvageResult> result = salvage_machines(world_, config_, machines_);
    ASSERT_EQ(result.status().message(), "");
    EXPECT_EQ(result->read_counter(), expected_counter);
  }

  std::vector<const TestMachine*> list_replicas(NodeId node_id) {
    std::vector<const TestMachine*> replicas;
    for (size_t index = 0; index < GetParam(); ++index)
      replicas.push_back(&get_replica(index, node_id));
    return replicas;
  }

  Ballot get_entry_ballot() {
    return get_manager().manager->get_failure_log().find_latest_entry(0)->ballot;
  }

  uint64_t count_manager_writes() {
    uint64_t count = 0;
    for (const char* name : {"manager-state", "manager-changes"}) {
      const StatusOr<MirroredValue> value = read_mirrored_value(*get_manager().mount, name);
      count += value.ok() ? value->generation : 0;
    }
    return count;
  }

  Snapshots old_disks_;
};

TEST_P(OldDiskTest, ManagerWritesAtMostTwiceASecondAndNotWhenIdle) {
  const auto update_for = [this](Duration duration) {
    for (const WorldTime end_time = world_.get_time() + duration; world_.get_time() < end_time;) {
      increment_both_counters();
      world_.run_for(10ms);
    }
  };
  update_for(2s);
  const uint64_t initial_count = count_manager_writes();
  update_for(10s);
  EXPECT_THAT(count_manager_writes() - initial_count,
              testing::AllOf(testing::Ge(10), testing::Le(20)));
  world_.run_for(10s);
  const uint64_t idle_count = count_manager_writes();
  world_.run_for(60s);
  EXPECT_EQ(count_manager_writes(), idle_count);
}

TEST_P(OldDiskTest, ManagerWaitsForAPeerThatRestartsLater) {
  update_without_manager();
  start_machine(get_manager());
  kill_node(0);
  world_.run_for(5s);
  kill_node(1);
  const Snapshots current_disks = swap_disks(old_disks_);
  world_.run_for(manager_options_.absent_peer_timeout / 2);
  start_node(1);
  expect_wait_reason("the data directory is old");
  swap_disks(current_disks);
  EXPECT_EQ(read_counter(), 2);
}

TEST_P(OldDiskTest, RestartWaitsForAnAbsentPeerWithoutATimeout) {
  update_without_manager();
  kill_node(1);
  const Snapshots current_disks = swap_disks(old_disks_);
  start_machine(get_manager());
  expect_wait_reason("waits for the replicas of node 1");
  start_node(1);
  expect_wait_reason("the data directory is old");
  swap_disks(current_disks);
  EXPECT_EQ(read_counter(), 2);
}

TEST_P(OldDiskTest, RestartWaitsForAPeerThatHasLostOnlyItsManagerLink) {
  const auto cut_manager_links = [this](NodeId node_id) {
    for (size_t index = 0; index < GetParam(); ++index) {
      world_.get_network().partition_hosts(get_manager().address,
                                           get_replica(index, node_id).address);
    }
  };
  cut_manager_links(1);
  world_.run_for(10s);
  old_disks_ = take_snapshots();
  cut_manager_links(0);
  increment_both_counters();
  world_.run_for(20ms);
  kill_node(0);
  world_.run_for(10s);
  for (size_t index = 0; index < GetParam(); ++index) {
    world_.get_network().unblock_link(get_manager().address, get_replica(index).address);
    world_.get_network().unblock_link(get_replica(index).address, get_manager().address);
  }
  swap_disks(old_disks_);
  expect_wait_reason("waits for the replicas of node 1");
  world_.get_network().heal_partitions();
  expect_wait_reason("the data directory is old");
}

TEST_P(OldDiskTest, AnswerAfterThePollTimeoutEndsTheWait) {
  manager_options_.poll_timeout = 1us;
  get_manager().kill();
  kill_node(0);
  start_machine(get_manager());
  start_node(0);
  wait_until([&] { return get_replica(0).get_status().is_serving; });
}

TEST_P(OldDiskTest, EmptiedManagerWaitsForAPeerOfWhichItHasNoRecord) {
  update_without_manager();
  kill_node(1);
  get_manager().disk.restore_snapshot();
  config_.nodes.push_back({kNodeBytes, {{"added:1"}}});
  swap_disks(take_snapshots());
  start_machine(get_manager());
  start_node(1);
  expect_wait_reason("waits for the replicas of node 2");
}

TEST_P(OldDiskTest, RestartWaitsForAPeerThatOnlyTheClusterFileLists) {
  get_manager().kill();
  config_.nodes.push_back({kNodeBytes, {{"added:1"}}});
  start_machine(get_manager());
  kill_node(0);
  start_node(0);
  expect_wait_reason("waits for the replicas of node 2");
}

TEST_P(OldDiskTest, RestartWaitsForAPausedPeer) {
  for (size_t index = 0; index < GetParam(); ++index) get_replica(index, 1).process->pause();
  kill_node(0);
  start_node(0);
  expect_wait_reason("waits for the replicas of node 1");
  for (size_t index = 0; index < GetParam(); ++index) get_replica(index, 1).process->resume();
  EXPECT_EQ(read_counter(), 1);
}

TEST_P(OldDiskTest, RestartAfterAGracefulStopWaitsForNoPeer) {
  kill_node(1);
  std::vector<TestMachine*> replicas;
  for (size_t index = 0; index < GetParam(); ++index) replicas.push_back(&get_replica(index));
  stop_gracefully(replicas);
  start_node(0);
  EXPECT_LT(increment_counter(), 300ms);
}

TEST_P(OldDiskTest, ResumeWithoutAPeerLosesNothing) {
  increment_both_counters();
  kill_node(0);
  kill_node(1);
  start_node(0);
  resume_without_peer();
  wait_until([&] { return get_node_status().is_available; });
  start_node(1);
  EXPECT_EQ(read_counter(0), 2);
  EXPECT_EQ(read_counter(1), 2);
}

TEST_P(OldDiskTest, AnswerAfterThePromotionPreventsTheFailureEntry) {
  // The paused witnesses must stay registered beyond the polls of the clients.
  manager_options_.replica_timeout = 10s;
  update_without_manager();
  start_machine(get_manager());
  kill_node(0);
  world_.run_for(5s);
  const Ballot entry_ballot = get_entry_ballot();
  for (size_t index = 0; index < GetParam(); ++index) get_replica(index, 1).process->pause();
  const Snapshots current_disks = swap_disks(old_disks_);
  resume_without_peer();
  wait_until([&] { return get_replica(0).get_status().role == ReplicaRole::kPrimary; });
  for (size_t index = 0; index < GetParam(); ++index) {
    get_replica(index).disk.stall_for(100ms);
    get_replica(index).process->pause();
    get_replica(index, 1).process->resume();
  }
  world_.run_for(50ms);
  for (size_t index = 0; index < GetParam(); ++index) get_replica(index).process->resume();
  expect_wait_reason("the data directory is old");
  EXPECT_EQ(get_entry_ballot(), entry_ballot);
  swap_disks(current_disks);
  EXPECT_EQ(read_counter(), 2);
}

TEST_P(OldDiskTest, LateProofStopsTheNodePermanently) {
  update_without_manager(5s);
  serve_old_disks_before_the_witness_returns();
  expect_wait_reason("durable updates are lost");

  kill_node(1);
  get_manager().kill();
  start_machine(get_manager());
  expect_wait_reason("durable updates are lost");

  expect_refused_resume();
  start_node(1);
  expect_wait_reason("durable updates are lost");
  expect_salvaged_counter(1);
}

TEST_P(OldDiskTest, LateProofFromADecisionStopsTheNode) {
  update_without_manager();
  serve_old_disks_before_the_witness_returns();
  expect_wait_reason("durable updates are lost");
}

TEST_P(OldDiskTest, ProofOfAClientStopsTheNodePermanently) {
  get_manager().kill();
  increment_counter();
  pause_beyond_client_poll(world_, client_process_);
  swap_disks(old_disks_);
  start_machine(get_manager());
  world_.run_for(kSecondPollDelay);
  expect_wait_reason("durable updates are lost");
  EXPECT_EQ(read_counter(1), 1);
  expect_refused_resume();
  expect_wait_reason("durable updates are lost");
  expect_salvaged_counter(1);
}

TEST_P(OldDiskTest, ClaimWithoutAValidProofStopsNothing) {
  // No manager has the key with which the replicas prove the update.
  get_manager().kill();
  increment_counter();
  get_manager().disk.restore_snapshot();
  config_.server_secret = "rotated";
  swap_disks(old_disks_);
  start_machine(get_manager());
  wait_until_healthy();
  EXPECT_EQ(execute(Minitransaction().read(0, 0, 8)).status.code(), StatusCode::kDataLoss);
  EXPECT_EQ(read_counter(1), 1);

  // The client repeats its claim to the next manager.
  get_manager().kill();
  start_machine(get_manager());
  world_.run_for(5s);
  const NodeStatus status = get_node_status();
  EXPECT_TRUE(status.is_available);
  EXPECT_NE(status.claimed_lost_lsn, 0);

  expect_refused_resume();
  EXPECT_EQ(execute(Minitransaction().read(0, 0, 8)).status.code(), StatusCode::kDataLoss);
  EXPECT_EQ(get_node_status().ballot, status.ballot);
  expect_salvaged_counter(1);
}

TEST_P(OldDiskTest, FalseClaimDoesNotDelayTheNextElection) {
  // The default delay of the poll would hide a concurrent wait for the claimed records.
  manager_options_.witness_attempt_timeout = 0s;
  manager_options_.client_reconnect_timeout = 0s;
  get_manager().kill();
  start_machine(get_manager());
  wait_until_healthy();
  kill_node(0);
  start_node(0);
  increment_counter();
  MessageChannel channel([](ByteView) { return true; }, [] {});
  channel.connect(client_process_, get_manager().address);
  channel.send(Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kSubscriber});
  const uint64_t term_id =
      std::ranges::find(get_manager().manager->get_failure_log().get_entries_after(0), 0,
                        &FailureEntry::node_id)
          ->term_id;
  const uint64_t proof = PersistenceProver(config_).compute_proof(0, make_lsn(1, 1), term_id);
  channel.send(DataLossClaim{0, make_lsn(1, 1), proof, term_id});
  channel.send(DataLossClaim{0, make_lsn(1, 1), proof, term_id + 1});
  for (const Ballot ballot : {1, 2, 9}) {
    channel.send(DataLossClaim{0, make_lsn(ballot, 1 << 20), proof, term_id});
  }
  world_.run_for(1s);
  EXPECT_EQ(get_node_status().claimed_lost_lsn, make_lsn(1, 1 << 20));
  kill_node(0);
  start_node(0);
  EXPECT_LT(increment_counter(), 300ms);

  channel.send(DataLossClaim{2, make_lsn(1, 1)});
  wait_until([&] { return !channel.is_open(); });
}

INSTANTIATE_TEST_SUITE_P(, OldDiskTest, testing::Values(1, 3));

using OldDiskClusterTest = TestCluster;

// These participants do not watch each other's LSNs: they get a DurableNotice.
TEST_F(OldDiskClusterTest, ParticipantOfAWideEarlyUpdateIsAWitness) {
  start_cluster(1, kMinAnnouncedParticipantCount);
  Minitransaction transaction;
  for (NodeId node_id = 0; node_id < kMinAnnouncedParticipantCount; ++node_id) {
    transaction.add(node_id, 0, 1);
  }
  ASSERT_TRUE(execute(transaction).committed);
  world_.run_for(5s);
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  get_manager().kill();
  ASSERT_TRUE(execute(transaction, {Acknowledgment::kEarly}).committed);
  world_.run_for(10ms);
  get_replica(0).kill();
  get_replica(0).disk.restore_snapshot(old_disk);
  start_machine(get_replica(0));
  start_machine(get_manager());
  wait_until_operator_is_needed();
}

TEST_F(OldDiskClusterTest, OrdinaryFailoverAsksNoOtherNode) {
  start_cluster(3, 2);
  increment_counter();
  size_t poll_count = 0;
  world_.get_network().add_observer([&](const MessageEvent& event) {
    poll_count += get_message_type(event.data) == Poll::kType;
  });
  for (size_t index = 0; index < 3; ++index) get_replica(index, 1).kill();
  get_replica(0).kill();
  EXPECT_LT(increment_counter(), 100ms);
  EXPECT_EQ(poll_count, 0);
}

}  // namespace
}  // namespace minitx
