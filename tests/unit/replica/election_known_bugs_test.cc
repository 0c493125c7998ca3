// Open bugs in which a node stops committing although a majority of its replicas could serve.
#include "control/control_messages.h"
#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ElectionKnownBugsTest : public TestCluster {
 protected:
  void partition_machines(const TestMachine& first, const TestMachine& second) {
    world_.get_network().partition_hosts(first.address, second.address);
  }

  // Returns whether an update commits once elections and failbacks have had kTimeout to finish.
  bool commits_after_timeout() {
    world_.run_for(kTimeout);
    return execute(Minitransaction().add(0, 0, 1)).committed;
  }
};

TEST_F(ElectionKnownBugsTest, PrimaryWithAStalledDiskServesWithoutAManager) {
  start_cluster(3);
  get_manager().kill();
  increment_counter();
  get_replica(0).disk.stall_for(2 * replica_options_.disk_stall_timeout);
  increment_counter();
  EXPECT_KNOWN_BUG("REP6", EXPECT_TRUE(commits_after_timeout()));
}

TEST_F(ElectionKnownBugsTest, NodeServesIfTheManagerCrashesAtAFailback) {
  start_cluster(3);
  get_replica(0).kill();
  increment_counter();
  start_machine(get_replica(0));
  const auto is_sent = std::make_shared<bool>(false);
  world_.get_network().add_observer([this, is_sent](const MessageEvent& event) {
    *is_sent |= event.source_host == get_manager().address &&
                get_message_type(event.data) == HandOver::kType;
  });
  const Ballot ballot = get_node_status().ballot;
  wait_until([&] { return *is_sent; });
  ASSERT_EQ(get_node_status().ballot, ballot);
  get_manager().kill();
  EXPECT_KNOWN_BUG("KB21", EXPECT_TRUE(commits_after_timeout()));
}

TEST_F(ElectionKnownBugsTest, ManagerWithoutAQuorumStartsNoFailback) {
  start_cluster(5);
  get_replica(0).kill();
  increment_counter();
  ASSERT_TRUE(get_replica(1).get_status().is_serving);
  for (const size_t index : {2, 3, 4}) partition_machines(get_manager(), get_replica(index));
  ASSERT_TRUE(commits_after_timeout());
  start_machine(get_replica(0));
  EXPECT_KNOWN_BUG("REP15", EXPECT_TRUE(commits_after_timeout()));
}

TEST_F(ElectionKnownBugsTest, NewPrimaryThatLosesItsManagerLinkIsReplaced) {
  start_cluster(3);
  get_replica(0).kill();
  wait_until([&] { return get_replica(1).get_status().role == ReplicaRole::kPrimary; });
  ASSERT_FALSE(get_replica(1).get_status().is_serving);
  partition_machines(get_manager(), get_replica(1));
  start_machine(get_replica(0));
  wait_until([&] { return is_voter(get_node_status().replicas[0]); });
  EXPECT_KNOWN_BUG("REP11", EXPECT_TRUE(commits_after_timeout()));
}

TEST_F(ElectionKnownBugsTest, ConnectedMajorityOfFiveReplicasGetsAPrimary) {
  start_cluster(5);
  increment_counter();
  for (const size_t minority_index : {0, 1}) {
    for (const size_t majority_index : {2, 3, 4}) {
      partition_machines(get_replica(minority_index), get_replica(majority_index));
    }
  }
  EXPECT_KNOWN_BUG("REP4", EXPECT_TRUE(commits_after_timeout()));
}

TEST_F(ElectionKnownBugsTest, FailbacksToAReplicaThatFailsAsPrimaryBackOff) {
  start_cluster(3);
  Duration failback_delay{};
  for (int round = 0; round < 4; ++round) {
    // Replica 0 reaches its peers only as a follower, as if its host dropped large packets.
    for (const size_t index : {1, 2}) partition_machines(get_replica(0), get_replica(index));
    increment_counter();
    ASSERT_FALSE(get_replica(0).get_status().is_serving);
    world_.get_network().heal_partitions();
    const WorldTime start_time = world_.get_time();
    wait_until([&] { return get_replica(0).get_status().is_serving; });
    failback_delay = world_.get_time() - start_time;
  }
  EXPECT_KNOWN_BUG("CORE4", EXPECT_GE(failback_delay, 2 * manager_options_.failback_delay));
}

}  // namespace
}  // namespace minitx
