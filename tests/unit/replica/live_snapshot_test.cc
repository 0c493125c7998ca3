// Servers whose memory and disk are reverted together, as by a live snapshot of their machines.
#include "control/control_messages.h"
#include "unit/known_bugs.h"
#include "unit/replica/recovery_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

constexpr int kForgottenUpdateCount = 10;

// A simulated process cannot be reverted, but the simulation is deterministic. A second cluster
// with the same seed therefore runs ahead, and the servers that are not reverted restart on its
// disks.
class LiveSnapshotTest : public RecoveryCluster {
 protected:
  // Leaves this cluster at the time of the snapshot. In the second cluster, the machines at
  // `stopped_indexes` miss the later updates.
  void run_ahead(size_t replica_count, const std::vector<size_t>& stopped_indexes = {}) {
    LiveSnapshotTest later;
    for (LiveSnapshotTest* cluster : {this, &later}) {
      cluster->start_cluster(replica_count);
      cluster->increment_counter();
      cluster->world_.run_for(3s);
    }
    for (const size_t index : stopped_indexes) later.machines_[index].kill();
    for (int count = 0; count < kForgottenUpdateCount; ++count) later.increment_counter();
    later.world_.run_for(3s);
    later.world_.get_network().set_message_editor([&](const MessageEvent& event) {
      const std::optional<Hello> hello = decode_message<Hello>(event.data);
      if (hello && hello->purpose == ConnectionPurpose::kClient) later_hello_ = *hello;
      return std::vector{Bytes(event.data)};
    });
    later_lsn_ = later.get_replica(0).get_status().last_lsn;
    later_disks_ = later.take_snapshots();
    later.restart_replica(0);
    later.execute(Minitransaction().read(0, 0, 1), {.timeout = 1s});
  }

  // The indexes are those of machines_, in which the manager is the first.
  void restart_on_later_disks(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) restart_on_snapshot(machines_[index], later_disks_[index]);
  }

  // The primary gives the LSNs of the forgotten updates to other updates.
  void reuse_lsns(int update_count) {
    for (int count = 0; count < update_count; ++count) {
      coordinator_->execute(session_id_, Minitransaction().add(0, 8 + 8 * count, 1), {},
                            [](const TransactionResult&) {});
    }
    world_.run_for(20ms);
  }

  // The primary is the only reverted server. Of four replicas, the others depose it meanwhile.
  void revert_primary(size_t replica_count, int reused_lsn_count, bool restarts_primary = false) {
    run_ahead(replica_count);
    std::vector<size_t> other_indexes = {0, 2, 3, 4};
    other_indexes.resize(replica_count);
    for (const size_t index : other_indexes) machines_[index].process->pause();
    reuse_lsns(reused_lsn_count);
    replace_client();
    get_replica(0).process->pause();
    restart_on_later_disks(other_indexes);
    world_.run_for(10s);
    get_replica(0).process->resume();
    if (restarts_primary) restart_replica(0);
    world_.run_for(10s);
  }

  void restart_replica(size_t index) {
    get_replica(index).kill();
    start_machine(get_replica(index));
  }

  void expect_later_updates() {
    wait_until_healthy();
    EXPECT_EQ(read_counter(), 1 + kForgottenUpdateCount);
    expect_equal_images();
  }

  void expect_data_loss() {
    world_.run_for(10s);
    EXPECT_FALSE(get_replica(0).get_status().is_serving);
    EXPECT_EQ(get_node_status().wait_kind, WaitKind::kDataLoss);
  }

  // The end of the log in the second cluster.
  Lsn later_lsn_ = 0;
  // What the client of the second cluster sends when it reconnects.
  Hello later_hello_;

 private:
  void TestBody() override {}

  Snapshots later_disks_;
};

TEST_F(LiveSnapshotTest, RestartedManagerFencesAPrimaryBelowTheStoredLsn) {
  run_ahead(1);
  restart_on_later_disks({0});
  world_.run_for(10s);
  ASSERT_FALSE(get_replica(0).get_status().is_serving);
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kOldCopies);
  restart_on_later_disks({1});
  EXPECT_EQ(read_counter(), 1 + kForgottenUpdateCount);
}

// The parameter is whether the manager's first answers are lost.
class RegainedLengthTest : public LiveSnapshotTest, public testing::WithParamInterface<bool> {};

TEST_P(RegainedLengthTest, RestartedManagerStopsAPrimaryThatNeverReportedItsWatermark) {
  run_ahead(1);
  get_manager().kill();
  reuse_lsns(4 * kForgottenUpdateCount);
  int lost_count = GetParam() ? 3 : 0;
  world_.get_network().set_message_editor([&](const MessageEvent& event) -> std::vector<Bytes> {
    if (get_message_type(event.data) == CurrentBallot::kType && lost_count-- > 0) return {};
    return {Bytes(event.data)};
  });
  restart_on_later_disks({0});
  world_.run_for(10s);
  world_.get_network().set_message_editor({});
  EXPECT_FALSE(get_replica(0).get_status().is_serving);
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kDataLoss);
}

INSTANTIATE_TEST_SUITE_P(, RegainedLengthTest, testing::Bool());

SAFETY_RULE_TEST_F(LiveSnapshotTest, PrimaryThatReportsTheSameLsnAgainIsStopped,
                   SafetyRule::kLogDigests) {
  run_ahead(1);
  get_manager().kill();
  for (int count = 0; count < kForgottenUpdateCount; ++count) {
    ASSERT_TRUE(execute(Minitransaction().add(0, 8, 1)).committed);
  }
  world_.run_for(3s);
  ASSERT_EQ(get_replica(0).get_status().last_lsn, later_lsn_);
  restart_on_later_disks({0});
  expect_data_loss();
}

// The parameters are the replica count, and whether the replicas restart.
class RecycledForkTest : public LiveSnapshotTest,
                         public testing::WithParamInterface<std::tuple<size_t, bool>> {};

TEST_P(RecycledForkTest, ManagerStopsANodeWhoseCheckpointsHavePassedTheFork) {
  const auto [replica_count, restarts_replicas] = GetParam();
  run_ahead(replica_count);
  get_manager().kill();
  reuse_lsns(4 * kForgottenUpdateCount);
  write_bulk_data();
  world_.run_for(3s);
  ASSERT_GT(get_replica(0).get_status().checkpoint_lsn, later_lsn_);
  for (size_t index = 0; restarts_replicas && index < replica_count; ++index)
    restart_replica(index);
  restart_on_later_disks({0});
  expect_data_loss();
}

INSTANTIATE_TEST_SUITE_P(, RecycledForkTest,
                         testing::Combine(testing::Values(1, 3), testing::Bool()));

// The parameter is the number of updates after the revert.
class RestartedForkTest : public LiveSnapshotTest, public testing::WithParamInterface<int> {};

TEST_P(RestartedForkTest, DiskOfTheOtherBranchDoesNotServe) {
  run_ahead(1);
  get_manager().kill();
  reuse_lsns(GetParam());
  replace_client();
  restart_replica(0);
  restart_on_later_disks({0});
  wait_until_operator_is_needed();
  restart_on_later_disks({1});
  expect_data_loss();
}

INSTANTIATE_TEST_SUITE_P(, RestartedForkTest, testing::Values(2, 4 * kForgottenUpdateCount));

// A reverted primary would send another message under that sequence number.
TEST_F(LiveSnapshotTest, ClientPresentsItsPositionAfterARepeatedSequenceNumber) {
  start_cluster(1);
  increment_counter();
  bool is_repeated = false;
  Lsn seen_lsn = 0;
  world_.get_network().set_message_editor([&](const MessageEvent& event) {
    if (const auto hello = decode_message<Hello>(event.data))
      seen_lsn = std::max(seen_lsn, hello->seen_lsn);
    const bool repeats =
        get_message_type(event.data) == Reply::kType && !std::exchange(is_repeated, true);
    return std::vector(repeats ? 2 : 1, Bytes(event.data));
  });
  const Lsn old_lsn = get_replica(0).get_status().last_lsn;
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
  world_.get_network().set_message_editor({});
  EXPECT_GT(seen_lsn, old_lsn);
}

TEST_F(LiveSnapshotTest, SalvageReportsAForkThatNoManagerHasSeen) {
  run_ahead(1);
  get_manager().kill();
  reuse_lsns(4 * kForgottenUpdateCount);
  get_replica(0).kill();
  restart_on_later_disks({0});
  EXPECT_FALSE(salvage_cluster().plan.nodes.at(0).problems.empty());
}

// The parameters are the replica count, and whether the primary restarts before it meets the
// others.
class RevertedPrimaryTest : public LiveSnapshotTest,
                            public testing::WithParamInterface<std::tuple<size_t, bool>> {};

TEST_P(RevertedPrimaryTest, PrimaryWithAShorterLogReplacesItsCopy) {
  revert_primary(std::get<0>(GetParam()), /*reused_lsn_count=*/2, std::get<1>(GetParam()));
  expect_later_updates();
}

TEST_P(RevertedPrimaryTest, PrimaryWithALongerLogReplacesItsCopy) {
  revert_primary(std::get<0>(GetParam()), 4 * kForgottenUpdateCount, std::get<1>(GetParam()));
  expect_later_updates();
}

INSTANTIATE_TEST_SUITE_P(, RevertedPrimaryTest,
                         testing::Combine(testing::Values(2, 3, 4), testing::Bool()));

SAFETY_RULE_TEST_F(LiveSnapshotTest, DeposedPrimaryThatHasRegainedItsLogLengthReplacesItsCopy,
                   SafetyRule::kLogDigests) {
  revert_primary(4, /*reused_lsn_count=*/4 * kForgottenUpdateCount);
  expect_later_updates();
}

// No manager knows of the forgotten updates, and replica 2 lacks them.
TEST_F(LiveSnapshotTest, RevertedPrimaryWithTheLongestLogLosesTheElection) {
  run_ahead(3, /*stopped_indexes=*/{0, 3});
  for (const size_t index : {1, 2}) get_replica(index).kill();
  reuse_lsns(4 * kForgottenUpdateCount);
  ASSERT_GT(get_replica(0).get_status().synced_lsn, later_lsn_);
  replace_client();
  restart_replica(0);
  // Without the check in the election, replicas 0 and 2 would serve.
  world_.get_network().partition_hosts(get_replica(0).address, get_replica(1).address);
  restart_on_later_disks({2, 3});
  EXPECT_EQ(read_counter(), 1 + kForgottenUpdateCount);
  world_.get_network().heal_partitions();
  expect_later_updates();
}

TEST_F(LiveSnapshotTest, FollowerStopsANodeThatHasPersistedBothBranches) {
  run_ahead(3, /*stopped_indexes=*/{0, 3});
  get_replica(1).kill();
  reuse_lsns(4 * kForgottenUpdateCount);
  restart_on_later_disks({2});
  expect_data_loss();
}

TEST_F(LiveSnapshotTest, SuccessorStopsANodeThatHasPersistedAShorterBranch) {
  run_ahead(3, /*stopped_indexes=*/{0, 3});
  get_replica(1).kill();
  reuse_lsns(2);
  restart_on_later_disks({2});
  world_.run_for(10s);
  EXPECT_TRUE(get_node_status().needs_operator);
}

// Only replica 1 has the forgotten updates, and no manager knows of them.
TEST_F(LiveSnapshotTest, PrimaryResignsBeforeAFollowerWithALongerLog) {
  run_ahead(3, /*stopped_indexes=*/{0, 3});
  restart_on_later_disks({2});
  world_.run_for(10s);
  EXPECT_EQ(read_counter(), 1 + kForgottenUpdateCount);
  expect_equal_images();
}

// The parameter is the number of updates after the revert.
class ClientWitnessOfRevertTest : public LiveSnapshotTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    run_ahead(3, /*stopped_indexes=*/{0});
    reuse_lsns(GetParam());
  }

  void send_hello(const Hello& hello) {
    for (size_t index = 0; index < 3; ++index) {
      MessageChannel channel([](ByteView) { return true; }, [] {});
      channel.connect(client_process_, get_replica(index).address);
      channel.send(hello);
      world_.run_for(100ms);
    }
  }
};

TEST_P(ClientWitnessOfRevertTest, ConnectionOfAClientDeposesThePrimary) {
  send_hello(later_hello_);
  EXPECT_FALSE(get_replica(0).get_status().is_serving);
  // Otherwise the client finds its LSN lost in the successor's failure entry.
  if (GetParam() > kForgottenUpdateCount) return expect_data_loss();
  EXPECT_TRUE(get_manager().manager->get_failure_log().is_lost(0, later_hello_.seen_lsn));
}

TEST_P(ClientWitnessOfRevertTest, LsnOfAnotherNodeDeposesOnlyAPrimaryWithAShorterLog) {
  send_hello({.cluster_id = config_.cluster_id,
              .purpose = ConnectionPurpose::kPeer,
              .sender_id = 1,
              .known_persisted_lsn = later_hello_.seen_lsn});
  EXPECT_EQ(get_replica(0).get_status().is_serving, GetParam() > kForgottenUpdateCount);
}

TEST_P(ClientWitnessOfRevertTest, InvalidProofDeposesNobody) {
  Hello hello = later_hello_;
  ++hello.position_proof;
  hello.known_persisted_lsn = hello.seen_lsn;
  send_hello(hello);
  EXPECT_TRUE(get_replica(0).get_status().is_serving);
}

INSTANTIATE_TEST_SUITE_P(, ClientWitnessOfRevertTest,
                         testing::Values(0, 4 * kForgottenUpdateCount));

TEST_F(LiveSnapshotTest, RevertWithoutAWitnessServesNoOldBytes) {
  run_ahead(1, /*stopped_indexes=*/{0});
  restart_on_later_disks({0});
  world_.run_for(10s);
  const uint64_t counter = read_counter();
  EXPECT_KNOWN_BUG("KB7(e)", EXPECT_EQ(counter, 1 + kForgottenUpdateCount));
}

}  // namespace
}  // namespace minitx
