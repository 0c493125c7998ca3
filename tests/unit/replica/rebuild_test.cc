// The managers' rebuild of replicas that stay down.
#include <gmock/gmock.h>

#include <list>

#include "config/address.h"
#include "control/agent_link.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using ::testing::HasSubstr;

class RebuildTest : public TestCluster {
 protected:
  class Agent final : public AgentLink::Observer {
   public:
    Agent(RebuildTest& test, std::string host, std::string zone, uint64_t free_bytes)
        : test_(test),
          host_(std::move(host)),
          offer_{.zone = std::move(zone), .directory = "/data", .free_bytes = free_bytes},
          process_(test.world_, host_ + "-agent"),
          link_(test.config_.cluster_id, 1s, process_, process_, *this) {}

   private:
    std::vector<ManagerConfig> get_managers() override { return test_.config_.managers; }
    HostOffer create_offer(const Membership& membership) override {
      offer_.address = join_address(host_, membership.version + 1);
      return offer_;
    }
    void handle_membership(const Membership& /*membership*/) override {}

    RebuildTest& test_;
    const std::string host_;
    HostOffer offer_;
    SimulatedProcess process_;
    AgentLink link_;
  };

  RebuildTest() { manager_options_.rebuild_delay = kDelay; }

  void start_agent(const std::string& host, const std::string& zone = "",
                   uint64_t free_bytes = 1 << 30) {
    agents_.emplace_back(*this, host, zone, free_bytes);
  }
  std::string get_address(size_t index, NodeId node_id = 0) {
    return get_node_status(node_id).config.replicas.at(index).address;
  }
  bool is_replaced(size_t index, NodeId node_id = 0) {
    return get_address(index, node_id) != get_replica(index, node_id).address;
  }
  void start_new_replica(size_t index, NodeId node_id = 0) {
    wait_until([&] { return is_replaced(index, node_id); });
    start_machine(add_machine(get_address(index, node_id), node_id));
    wait_until([&] { return is_voter(get_node_status(node_id).replicas[index]); });
  }

  static constexpr Duration kDelay = 20s;
  std::list<Agent> agents_;
};

TEST_F(RebuildTest, LostPrimaryIsRebuiltAfterTheDelayAndRefusedWhenItReturns) {
  start_cluster(3);
  start_agent("spare");
  increment_counter();
  isolate_machine(get_replica(0));
  increment_counter();
  world_.run_for(kDelay - 2s);
  EXPECT_FALSE(is_replaced(0));
  EXPECT_THAT(get_node_status().replicas[0].problem, HasSubstr("its rebuild is due in"));
  start_new_replica(0);
  world_.get_network().heal_partitions();
  wait_until([&] { return !get_replica(0).fatal_error.ok(); });
  get_replica(1).lose_power();
  increment_counter();
  EXPECT_EQ(read_counter(), 3);
}

TEST_F(RebuildTest, ReplicaThatReturnsInTimeStays) {
  start_cluster(3);
  start_agent("spare");
  for (int round = 0; round < 3; ++round) {
    get_replica(2).kill();
    world_.run_for(kDelay - 3s);
    start_machine(get_replica(2));
    world_.run_for(3s);
  }
  EXPECT_FALSE(is_replaced(2));
}

TEST_F(RebuildTest, NoReplicaIsDiscardedWhileItsNodeNeedsIt) {
  start_cluster(3, 2);
  start_agent("spare");
  get_replica(1).kill();
  get_replica(2).kill();
  world_.get_network().partition_hosts(get_manager().address, get_replica(2, 1).address);
  world_.run_for(3 * kDelay);
  EXPECT_FALSE(is_replaced(1) || is_replaced(2) || is_replaced(2, 1));
  EXPECT_THAT(get_node_status().replicas[1].problem, HasSubstr("the node does not serve"));
  EXPECT_THAT(get_node_status(1).replicas[2].problem, HasSubstr("its primary still reaches it"));
}

TEST_F(RebuildTest, TargetHasRoomAndNoReplicaOfTheNodeAndPreferablyAnotherZone) {
  start_cluster(3);
  write_bulk_data();
  start_agent(get_address_host(get_replica(1).address), "other");
  start_agent("full", "other", 4096);
  get_replica(2).kill();
  world_.run_for(2 * kDelay);
  EXPECT_THAT(get_node_status().replicas[2].problem, HasSubstr("no idle host"));
  start_agent("a-same-zone");
  start_agent("b-other-zone", "other");
  start_new_replica(2);
  EXPECT_THAT(get_address(2), HasSubstr("b-other-zone"));
}

TEST_F(RebuildTest, NodeRebuildsOneReplicaAtATime) {
  start_cluster(5);
  start_agent("spare1");
  start_agent("spare2");
  get_replica(3).kill();
  get_replica(4).kill();
  wait_until([&] { return is_replaced(3); });
  world_.run_for(kDelay / 2);
  EXPECT_FALSE(is_replaced(4));
  start_new_replica(3);
  start_new_replica(4);
  EXPECT_NE(get_address_host(get_address(3)), get_address_host(get_address(4)));
}

TEST_F(RebuildTest, HostReceivesOneReplicaAtATime) {
  start_cluster(3, 2);
  start_agent("spare");
  get_replica(2, 0).kill();
  get_replica(2, 1).kill();
  wait_until([&] { return is_replaced(2, 0); });
  world_.run_for(kDelay / 2);
  EXPECT_FALSE(is_replaced(2, 1));
  start_new_replica(2, 0);
  start_new_replica(2, 1);
}

TEST_F(RebuildTest, ReplicaThatNeverStartsIsRebuiltOnAnotherHost) {
  start_cluster(3);
  start_agent("spare1");
  start_agent("spare2");
  get_replica(2).kill();
  wait_until([&] { return get_address(2).starts_with("spare1"); });
  wait_until([&] { return get_address(2).starts_with("spare2"); });
  start_new_replica(2);
}

}  // namespace
}  // namespace minitx
