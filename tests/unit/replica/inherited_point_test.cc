// The points that an update inherits from a node that is not among its participants (S17).
#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

constexpr NodeId kNodeCount = kMinAnnouncedParticipantCount + 1;

class InheritedPointTest : public TestCluster {
 protected:
  InheritedPointTest() {
    start_cluster(1, kNodeCount);
    for (const NodeId node_id : {0, 2, 3, 4}) {
      const Minitransaction update = Minitransaction().add(node_id, 8, 1).add(1, 8, 1);
      EXPECT_TRUE(execute(update, {Acknowledgment::kEarly}).committed);
    }
    world_.run_for(3s);
  }

  // A durable update of node 1 and `other_node_ids` overwrites an early one of nodes 0 and 1. After
  // `crash_delay`, the cluster restarts with an old disk of node 0, and without the client.
  void overwrite_and_revert_node0(std::initializer_list<NodeId> other_node_ids,
                                  Duration crash_delay) {
    const SimulatedDisk::Snapshot old_disk = get_replica(0).disk.take_snapshot();
    world_.get_network().partition_hosts(get_replica(0).address, get_replica(0, 1).address);
    const Minitransaction first = Minitransaction().add(0, 0, 1).write(1, 0, "first");
    ASSERT_TRUE(execute(first, {Acknowledgment::kEarly}).committed);
    session_id_ = coordinator_->create_session({});
    Minitransaction later = Minitransaction().write(1, 0, "later");
    for (const NodeId node_id : other_node_ids) later.write(node_id, 0, "later");
    ASSERT_TRUE(execute(later).durable);
    world_.run_for(crash_delay);
    for (TestMachine& machine : machines_) machine.kill();
    coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
    session_id_ = coordinator_->create_session({});
    get_replica(0).disk.restore_snapshot(old_disk);
    world_.get_network().heal_partitions();
    for (TestMachine& machine : machines_) start_machine(machine);
    world_.run_for(10s);
  }

  void expect_whole_update_and_a_stopped_node0() {
    EXPECT_EQ(execute(Minitransaction().read(1, 0, 5).read(2, 0, 5)).reads,
              std::vector<Bytes>(2, "later"));
    EXPECT_FALSE(get_node_status().is_available);
  }

  uint64_t count_speculative_commits() {
    uint64_t commit_count = 0;
    for (const TestMachine& machine : machines_) {
      for (const Statistic& statistic : machine.get_status().statistics) {
        if (statistic.name == "speculative_commit_count") commit_count += statistic.value;
      }
    }
    return commit_count;
  }
};

SAFETY_RULE_TEST_F(InheritedPointTest, OldDiskTearsNoUpdateWhoseDecisionOmitsThePoint,
                   SafetyRule::kSharedPoints) {
  get_replica(0).disk.get_options().sync_latency = {1ms, 1ms};
  get_replica(0, 2).disk.get_options().sync_latency = {4ms, 4ms};
  overwrite_and_revert_node0({2}, 31ms);
  expect_whole_update_and_a_stopped_node0();
}

TEST_F(InheritedPointTest, OldDiskTearsNoUpdateThatANoticeHasRetired) {
  get_replica(0).disk.get_options().sync_latency = {2ms, 2ms};
  overwrite_and_revert_node0({2, 3, 4}, 12ms);
  expect_whole_update_and_a_stopped_node0();
}

TEST_F(InheritedPointTest, SpeculativeStateIsBoundedUnderLoadAndDrains) {
  uint64_t max_commit_count = 0;
  for (NodeId index = 0; index < 3000; ++index) {
    Minitransaction update;
    for (NodeId count = 0; count < 2 + index % 3; ++count) {
      update.write((index + count) % kNodeCount, 0, "x");
    }
    ASSERT_TRUE(execute(update, {Acknowledgment::kEarly}).committed);
    max_commit_count = std::max(max_commit_count, count_speculative_commits());
  }
  EXPECT_GT(max_commit_count, 0);
  EXPECT_LT(max_commit_count, 100);
  world_.run_for(kSpeculationLimit);
  EXPECT_EQ(count_speculative_commits(), 0);
}

}  // namespace
}  // namespace minitx
