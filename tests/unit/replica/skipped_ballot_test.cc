// Two histories of a node that have diverged without a common ballot.
#include "unit/replica/recovery_cluster.h"

namespace minitx {
namespace {

// The parameter is the number of terms that serve in the abandoned history.
class SkippedBallotTest : public RecoveryCluster, public testing::WithParamInterface<int> {
 protected:
  void restart_cluster(const Snapshots& snapshots) {
    for (size_t index = 0; index < machines_.size(); ++index) {
      restart_on_snapshot(machines_[index], snapshots[index]);
    }
  }
};

TEST_P(SkippedBallotTest, AbandonedDiskWithHigherBallotTruncatesNoDurableUpdate) {
  start_cluster(3);
  increment_counter();
  const Snapshots common_disks = crash_cluster();

  restart_cluster(common_disks);
  wait_until([&] { return get_replica(0).get_status().ballot == 2; });
  for (int term_index = 0; term_index < GetParam(); ++term_index) {
    restart_cluster(crash_cluster());
    wait_until_healthy();
    ASSERT_TRUE(execute(Minitransaction().add(0, 0, 100)).committed);
  }
  wait_until_synced(2);
  const SimulatedDisk::Snapshot abandoned_disk = crash_cluster().back();

  restart_cluster(common_disks);
  wait_until_healthy();
  ASSERT_EQ(get_node_status().ballot, 2);
  increment_counter();
  wait_until_synced(0);
  Snapshots mixed_disks = crash_cluster();
  mixed_disks.back() = abandoned_disk;
  start_on_snapshots(mixed_disks);

  ASSERT_FALSE(get_node_status().is_available);
  expect_refusal();
  EXPECT_EQ(salvage_cluster({.chosen_addresses = {get_replica(0).address}}).read_counter(), 2);
}

INSTANTIATE_TEST_SUITE_P(TermCounts, SkippedBallotTest, testing::Values(1, 2));

// The abandoned disk has only the records that start its ballots, the last of which is 3. The
// parameter is the first of them. The current history has a durable update in ballot 2.
class AbandonedStartRecordTest : public SkippedBallotTest {
 protected:
  void start_with_abandoned_disk(bool is_second_replica_lagging) {
    start_cluster(3);
    increment_counter();
    world_.run_for(1s);
    const Snapshots common_disks = crash_cluster();

    // Replica 2 then gets no record that does not start a ballot.
    world_.get_network().set_message_editor([](const MessageEvent& event) -> std::vector<Bytes> {
      if (get_message_type(event.data) == FailureEntries::kType) return {};
      return {Bytes(event.data)};
    });
    restart_cluster(common_disks);
    for (const Ballot ballot : {2, 3}) {
      if (ballot == 3) restart_cluster(crash_cluster());
      wait_until([&] { return get_replica(0).get_status().ballot == ballot; });
      if (static_cast<int>(ballot) < GetParam()) continue;
      wait_until([&] { return get_replica(2).get_status().synced_lsn == make_lsn(ballot, 0); });
    }
    const SimulatedDisk::Snapshot abandoned_disk = crash_cluster().back();
    world_.get_network().set_message_editor(nullptr);

    if (is_second_replica_lagging) {
      world_.get_network().block_link(get_replica(0).address, get_replica(1).address);
    }
    restart_cluster(common_disks);
    increment_counter();
    ASSERT_EQ(get_node_status().ballot, 2);
    wait_until_synced(0);
    if (!is_second_replica_lagging) wait_until_synced(1);
    Snapshots mixed_disks = crash_cluster();
    mixed_disks.back() = abandoned_disk;
    world_.get_network().heal_partitions();
    restart_cluster(mixed_disks);
    world_.run_for(10s);
  }
};

TEST_P(AbandonedStartRecordTest, MajorityContinuesItsHistory) {
  start_with_abandoned_disk(/*is_second_replica_lagging=*/false);
  EXPECT_EQ(read_counter(), 2);
}

TEST_P(AbandonedStartRecordTest, LaggingReplicaDoesNotFollowAbandonedDisk) {
  start_with_abandoned_disk(/*is_second_replica_lagging=*/true);
  ASSERT_EQ(get_node_status().wait_kind, WaitKind::kDivergedCopies);
  EXPECT_THROW(salvage_cluster(), std::runtime_error);
  EXPECT_EQ(salvage_cluster({.chosen_addresses = {get_replica(0).address}}).read_counter(), 2);
}

INSTANTIATE_TEST_SUITE_P(FirstBallots, AbandonedStartRecordTest, testing::Values(2, 3));

using UnservedTermTest = RecoveryCluster;

TEST_F(UnservedTermTest, SalvageNeedsNoChoice) {
  start_cluster(3);
  increment_counter();
  world_.run_for(1s);
  isolate_machine(get_replica(0));
  world_.get_network().partition_hosts(get_replica(1).address, get_replica(2).address);
  wait_until([&] { return get_replica(1).get_status().synced_lsn == make_lsn(2, 0); });
  get_replica(1).lose_power();
  world_.get_network().get_options().reset_after_partition_probability = 1;
  world_.get_network().heal_partitions();
  increment_counter();
  EXPECT_EQ(salvage_cluster().read_counter(), 2);
}

}  // namespace
}  // namespace minitx
