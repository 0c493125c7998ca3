// A follower whose link to the leading manager is broken, while it reaches the standby managers.
#include "control/control_messages.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ManagerRelayTest : public TestCluster {
 protected:
  ManagerRelayTest() {
    config_.managers = {{"manager:1"}, {"second:1"}, {"third:1"}};
    // The standbys start while start_cluster waits for a leader.
    world_.schedule_task(100ms, [this] {
      for (const size_t index : {1, 2}) {
        standbys_.push_back(&add_machine(config_.managers[index].address, std::nullopt));
        start_machine(*standbys_.back());
      }
    });
    start_cluster(3);
    increment_counter();
    world_.get_network().partition_hosts(get_manager().address, get_replica(1).address);
  }

  std::vector<TestMachine*> standbys_;
};

TEST_F(ManagerRelayTest, FailoverSucceedsIfAFollowerReachesOnlyStandbyManagers) {
  get_replica(0).kill();
  EXPECT_LT(increment_counter(), 2 * replica_options_.manager_timeout);
}

TEST_F(ManagerRelayTest, EitherStandbyRelays) {
  for (TestMachine* standby : standbys_) {
    world_.run_for(kTimeout);
    standby->kill();
    world_.run_for(kTimeout);
    EXPECT_EQ(get_node_status().replicas.at(1).role, ReplicaRole::kFollower);
    start_machine(*standby);
  }
}

TEST_F(ManagerRelayTest, FollowerReturnsToTheRepairedLink) {
  world_.run_for(kTimeout);
  world_.get_network().heal_partitions();
  world_.run_for(kTimeout);
  const auto reports_directly = std::make_shared<bool>(false);
  world_.get_network().add_observer([this, reports_directly](const MessageEvent& event) {
    *reports_directly |= event.source_host == get_replica(1).address &&
                         event.destination_host == get_manager().address &&
                         get_message_type(event.data) == Report::kType;
  });
  world_.run_for(2 * replica_options_.report_interval);
  EXPECT_TRUE(*reports_directly);
}

}  // namespace
}  // namespace minitx
