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
  const SimulatedDisk::Snapshot abandoned_disk = crash_cluster().back();

  restart_cluster(common_disks);
  wait_until_healthy();
  ASSERT_EQ(get_node_status().ballot, 2);
  increment_counter();
  Snapshots mixed_disks = crash_cluster();
  mixed_disks.back() = abandoned_disk;
  start_on_snapshots(mixed_disks);

  ASSERT_FALSE(get_node_status().is_available);
  expect_refusal();
  EXPECT_EQ(salvage_cluster({.chosen_addresses = {get_replica(0).address}}).read_counter(), 2);
}

INSTANTIATE_TEST_SUITE_P(TermCounts, SkippedBallotTest, testing::Values(1, 2));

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
