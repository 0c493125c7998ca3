// Which witnesses stop a node whose disks or memory were reverted.
#include "control/control_messages.h"
#include "protocol/persistence_proof.h"
#include "unit/known_bugs.h"
#include "unit/replica/late_witness.h"
#include "unit/replica/recovery_cluster.h"

namespace minitx {
namespace {

class RevertDetectionTest : public RecoveryCluster {
 protected:
  TransactionResult execute_on_second_client(const Minitransaction& transaction) {
    if (!second_coordinator_) {
      second_coordinator_ =
          std::make_unique<Coordinator>(config_, second_process_, second_process_);
      second_session_id_ = second_coordinator_->create_session({});
    }
    std::optional<TransactionResult> result;
    second_coordinator_->execute(second_session_id_, transaction, {},
                                 [&](TransactionResult value) { result = std::move(value); });
    wait_until([&] { return result.has_value(); });
    return *result;
  }

  // Returns whether counter_read_ committed with the value from before increment_counter.
  static bool has_initial_counter(const TransactionResult& result) {
    return result.committed && decode<uint64_t>(result.reads[0]) == uint64_t{0};
  }

  // Reverts a sole replica to before a durable update that only the first client has seen.
  void revert_update_without_manager() {
    start_cluster(1);
    const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
    get_manager().kill();
    increment_counter();
    restart_on_snapshot(get_replica(0), old_disk);
  }

  void isolate_client() {
    for (const TestMachine& machine : machines_) {
      world_.get_network().partition_hosts(client_process_.get_host_name(), machine.address);
    }
  }

  const Minitransaction counter_read_ = Minitransaction().read(0, 0, sizeof(uint64_t));
  SimulatedProcess second_process_{world_, "second-client"};
  std::unique_ptr<Coordinator> second_coordinator_;
  SessionId second_session_id_ = 0;
};

TEST_F(RevertDetectionTest, OldDiskWithoutAWitnessServesNoOldBytes) {
  revert_update_without_manager();
  coordinator_.reset();
  start_machine(get_manager());
  world_.run_for(10s);
  const TransactionResult result = execute_on_second_client(counter_read_);
  EXPECT_KNOWN_BUG("KB7(a)", EXPECT_FALSE(has_initial_counter(result)));
}

TEST_F(RevertDetectionTest, ClientWithoutAManagerLinkStopsAnOldDisk) {
  revert_update_without_manager();
  world_.get_network().partition_hosts(client_process_.get_host_name(), get_manager().address);
  start_machine(get_manager());
  ASSERT_EQ(execute(counter_read_).status.code(), StatusCode::kAborted);
  world_.run_for(10s);
  EXPECT_FALSE(has_initial_counter(execute_on_second_client(counter_read_)));
  // The node has not served at all.
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies);
}

TEST_F(RevertDetectionTest, LateClientWithoutAManagerLinkStopsAnOldDisk) {
  revert_update_without_manager();
  world_.get_network().partition_hosts(client_process_.get_host_name(), get_manager().address);
  pause_beyond_client_poll(world_, client_process_);
  start_machine(get_manager());
  ASSERT_EQ(execute(counter_read_).status.code(), StatusCode::kDataLoss);
  world_.run_for(10s);
  EXPECT_FALSE(has_initial_counter(execute_on_second_client(counter_read_)));
}

TEST_F(RevertDetectionTest, OldDiskServesNoOldBytesWhileItsWitnessIsDown) {
  start_cluster(1, 2);
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  get_manager().kill();
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  // Node 1 learns the persisted LSN of node 0 meanwhile.
  world_.run_for(5s);
  coordinator_.reset();
  get_replica(0, 1).kill();
  restart_on_snapshot(get_replica(0), old_disk);
  start_machine(get_manager());
  const TransactionResult result = execute_on_second_client(counter_read_);
  EXPECT_FALSE(has_initial_counter(result));
  start_machine(get_replica(0, 1));
  wait_until_operator_is_needed();
}

TEST_F(RevertDetectionTest, OldDiskServesNoOldBytesWhileItsWitnessHasNoManagerLink) {
  start_cluster(1, 2);
  SimulatedNetwork& network = world_.get_network();
  network.partition_hosts(get_manager().address, get_replica(0, 1).address);
  world_.run_for(10s);
  const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  // Node 1 receives the decision, and node 0 crashes before its next report.
  world_.run_for(1ms);
  coordinator_.reset();
  restart_on_snapshot(get_replica(0), old_disk);
  const TransactionResult result = execute_on_second_client(counter_read_);
  EXPECT_FALSE(has_initial_counter(result));
  network.heal_partitions();
  wait_until(
      [&] { return get_node_status().needs_operator || get_node_status().claimed_lost_lsn != 0; });
}

TEST_F(RevertDetectionTest, OldDiskThatAClientHasDetectedServesNoOtherClient) {
  revert_update_without_manager();
  pause_beyond_client_poll(world_, client_process_);
  start_machine(get_manager());
  ASSERT_EQ(execute(counter_read_).status.code(), StatusCode::kDataLoss);
  world_.run_for(10s);
  ASSERT_NE(get_node_status().claimed_lost_lsn, 0);
  const TransactionResult result = execute_on_second_client(counter_read_);
  EXPECT_FALSE(has_initial_counter(result));
}

TEST_F(RevertDetectionTest, DataLossEndsARequestThatAwaitsTheStoppedNode) {
  revert_update_without_manager();
  world_.run_for(1s);
  world_.get_network().partition_hosts(client_process_.get_host_name(), get_replica(0).address);
  pause_beyond_client_poll(world_, client_process_);
  start_machine(get_manager());
  const WorldTime start_time = world_.get_time();
  EXPECT_EQ(execute(counter_read_, {.timeout = 20s}).status.code(), StatusCode::kDataLoss);
  EXPECT_LT(world_.get_time() - start_time, kLateWitnessDelay + 750ms);
}

TEST_F(RevertDetectionTest, IdleClientDetectsALossInAReusedBallot) {
  start_cluster(1);
  get_replica(0).kill();
  const std::array old_disks = {machines_[0].disk.take_snapshot(),
                                machines_[1].disk.take_snapshot()};
  start_machine(get_replica(0));
  increment_counter();
  const Ballot ballot = get_node_status().ballot;

  // The client's proof would stop the node before the updates below.
  SimulatedNetwork& network = world_.get_network();
  isolate_client();
  for (const size_t index : {0, 1}) restart_on_snapshot(machines_[index], old_disks[index]);
  // The reused ballot ends above the LSN that the first client has seen.
  for (int count = 0; count < 5; ++count) {
    ASSERT_TRUE(execute_on_second_client(Minitransaction().add(0, 8, 1)).committed);
  }
  ASSERT_EQ(get_node_status().ballot, ballot);
  get_replica(0).kill();
  start_machine(get_replica(0));
  wait_until_healthy();
  network.heal_partitions();
  const TransactionResult result = execute(counter_read_);
  EXPECT_EQ(result.status.code(), StatusCode::kDataLoss);
}

// The parameters are the number of restarts after the snapshot, and whether the client updates the
// node after the last one.
class RevertedClusterTest : public RevertDetectionTest,
                            public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(RevertedClusterTest, ClientOfALaterBallotStopsARevertedCluster) {
  const auto [restart_count, has_last_update] = GetParam();
  start_cluster(1);
  const std::array old_disks = {machines_[0].disk.take_snapshot(),
                                machines_[1].disk.take_snapshot()};
  for (int count = 0; count < restart_count; ++count) {
    increment_counter();
    get_replica(0).kill();
    start_machine(get_replica(0));
    read_counter();
  }
  if (has_last_update) increment_counter();
  pause_beyond_client_poll(world_, client_process_);
  for (const size_t index : {0, 1}) restart_on_snapshot(machines_[index], old_disks[index]);
  world_.run_for(5s);
  ASSERT_EQ(execute(counter_read_).status.code(), StatusCode::kDataLoss);
  world_.run_for(5s);
  EXPECT_FALSE(execute_on_second_client(counter_read_).committed);

  // The evidence is stored, so the node also waits without that client.
  SimulatedNetwork& network = world_.get_network();
  isolate_client();
  for (TestMachine& machine : machines_) machine.kill();
  for (TestMachine& machine : machines_) start_machine(machine);
  EXPECT_FALSE(execute_on_second_client(counter_read_).committed);
  network.heal_partitions();
  EXPECT_EQ(salvage_after_refusal().read_counter(), 0);
}

INSTANTIATE_TEST_SUITE_P(, RevertedClusterTest,
                         testing::Combine(testing::Values(1, 2), testing::Bool()));

TEST_F(RevertDetectionTest, ClientStopsAClusterThatIsRevertedAcrossAResume) {
  start_cluster(3);
  const Snapshots old_disks = take_snapshots();
  for (const size_t index : {0, 1, 2}) get_replica(index).kill();
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  expect_resume({&get_replica(2)});
  increment_counter();
  start_on_snapshots(old_disks);
  EXPECT_FALSE(execute_on_second_client(counter_read_).committed);
  EXPECT_EQ(salvage_after_refusal().read_counter(), 0);
}

// A simulated process cannot be reverted. The test builds the state after a revert instead: the
// manager has received one report with a persisted LSN that the running primary does not have.
TEST_F(RevertDetectionTest, RunningPrimaryBelowItsReportedPersistedLsnIsFenced) {
  start_cluster(1);
  increment_counter();
  bool is_reported = false;
  world_.get_network().set_message_editor([&](const MessageEvent& event) -> std::vector<Bytes> {
    if (event.source_host != get_replica(0).address ||
        event.destination_host != get_manager().address) {
      return {Bytes(event.data)};
    }
    std::optional<Report> report = decode_message<Report>(event.data);
    if (!report) return {Bytes(event.data)};
    report->status.persisted_lsn = report->status.synced_lsn = report->status.last_lsn += 100;
    is_reported = true;
    return {encode(Report::kType, *report)};
  });
  wait_until([&] { return is_reported; });
  world_.get_network().set_message_editor({});
  const Lsn reported_lsn = get_node_status().replicas[0].persisted_lsn;
  world_.run_for(10s);
  ASSERT_LT(get_replica(0).get_status().last_lsn, reported_lsn);
  EXPECT_FALSE(get_replica(0).get_status().is_serving);
  EXPECT_TRUE(get_node_status().needs_operator);
}

// The second half of that state: the primary's log regains its length before the next report.
class RevertedMemoryTest : public RevertDetectionTest {
 protected:
  void regain_log_length(bool is_pinned, bool restarts_replica = false) {
    start_cluster(1);
    increment_counter();
    world_.run_for(3s);
    SimulatedNetwork& network = world_.get_network();
    bool is_reported = false;
    network.set_message_editor([&](const MessageEvent& event) -> std::vector<Bytes> {
      const std::set hosts = {std::string(event.source_host), std::string(event.destination_host)};
      if (hosts != std::set{get_replica(0).address, get_manager().address})
        return {Bytes(event.data)};
      if (is_reported) return {};
      std::optional<Report> report = decode_message<Report>(event.data);
      if (!report) return {Bytes(event.data)};
      report->status.persisted_lsn = report->status.synced_lsn = report->status.last_lsn += 5;
      report->persisted_position.position.lsn = report->status.persisted_lsn;
      if (!is_pinned) report->persisted_position.replica_id = 0;
      is_reported = true;
      return {encode(Report::kType, *report)};
    });
    wait_until([&] { return is_reported; });
    for (int count = 0; count < 10; ++count) increment_counter();
    world_.run_for(100ms);
    if (restarts_replica) {
      get_replica(0).kill();
      start_machine(get_replica(0));
    }
    network.set_message_editor({});
    world_.run_for(10s);
  }
};

TEST_F(RevertedMemoryTest, PrimaryThatHasRegainedItsLogLengthIsFenced) {
  regain_log_length(/*is_pinned=*/true);
  EXPECT_FALSE(get_replica(0).get_status().is_serving);
  EXPECT_EQ(salvage_after_refusal().read_counter(), 11);
}

// The parameter is whether the manager restarts after the proof.
class LaterProofTest : public RevertedMemoryTest, public testing::WithParamInterface<bool> {};

TEST_P(LaterProofTest, ProofOfAnAbandonedTermHidesNoRevertedMemory) {
  regain_log_length(/*is_pinned=*/true);
  constexpr Ballot kAbandonedBallot = 100;
  DataLossClaim claim{.persisted_lsn = make_lsn(kAbandonedBallot, 1), .term_id = 1};
  claim.persistence_proof =
      PersistenceProver(config_).compute_proof(0, claim.persisted_lsn, claim.term_id);
  MessageChannel channel([](ByteView) { return true; }, [] {});
  channel.connect(client_process_, get_manager().address);
  channel.send(Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kSubscriber});
  channel.send(claim);
  wait_until([&] { return get_node_status().ballot > kAbandonedBallot; });
  if (GetParam()) {
    get_manager().kill();
    start_machine(get_manager());
  }
  world_.run_for(10s);
  EXPECT_EQ(salvage_after_refusal().read_counter(), 11);
}

INSTANTIATE_TEST_SUITE_P(, LaterProofTest, testing::Bool());

TEST_F(RevertedMemoryTest, RevertBeforeACrashIsDetected) {
  regain_log_length(/*is_pinned=*/true, /*restarts_replica=*/true);
  EXPECT_FALSE(get_replica(0).get_status().is_serving);
}

TEST_F(RevertedMemoryTest, RevertWithinTwoReportIntervalsIsDetected) {
  regain_log_length(/*is_pinned=*/false);
  EXPECT_FALSE(get_replica(0).get_status().is_serving);
}

}  // namespace
}  // namespace minitx
