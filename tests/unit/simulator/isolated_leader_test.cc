// When a standby on a shared store takes over from a leader that keeps writing to it.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "control/control_messages.h"
#include "control/membership_messages.h"
#include "manager/manager.h"
#include "protocol/message_channel.h"
#include "simulator/shared_state_store.h"

namespace minitx::simulator {
namespace {

class IsolatedLeaderTest : public testing::Test {
 protected:
  IsolatedLeaderTest() {
    spdlog::set_level(spdlog::level::off);
    config_.etcd_endpoints = {"http://etcd:2379"};
    config_.nodes = {{1 << 20, {{"replica:1"}, {"replica:2"}, {"replica:3"}}}};
    // Each connection of connect_replica sends only one report.
    options_.replica_timeout = 1h;
  }
  ~IsolatedLeaderTest() override {
    for (SimulatedProcess& process : processes_) process.kill();
  }

  // Manager 0 leads afterwards, and has no replica.
  void SetUp() override {
    config_.managers = {{"first:1"}, {"second:1"}};
    for (const std::string& address : list_manager_addresses(config_.managers)) {
      SimulatedProcess& process = processes_.emplace_back(world_, address);
      stores_.push_back(connect_shared_store(world_, process, shared_store_));
      managers_.emplace_back(config_, address, 1, process, process, *stores_.back(), options_);
      ASSERT_TRUE(managers_.back().start([](const Status&) { ADD_FAILURE(); }).ok());
      if (managers_.size() == 1) confirm_managers();
      world_.run_for(1s);
    }
    ASSERT_TRUE(managers_[0].is_leader());
  }

  // A manager on an empty store leads only after a majority of some node has confirmed its list.
  void confirm_managers() {
    world_.run_for(100ms);
    for (const size_t index : {0, 1}) {
      connect_replica(index, 0);
      channels_.back().send(
          ReplicaMembership{{0, config_.nodes}, list_manager_addresses(config_.managers)});
    }
    wait_for_leader(0, 5s);
    channels_.clear();
  }

  void connect_replica(size_t replica_index, size_t manager_index, uint64_t sender_id = 0,
                       NodeId node_id = 0) {
    MessageChannel& channel = channels_.emplace_back([](ByteView) { return true; }, [] {});
    channel.connect(replica_process_, config_.managers[manager_index].address);
    channel.send(
        Hello{.purpose = ConnectionPurpose::kControl, .node_id = node_id, .sender_id = sender_id});
    channel.send(Registration{config_.nodes[node_id].replicas[replica_index].address});
    channel.send(Report{{.role = ReplicaRole::kRecovering}});
  }

  bool wait_for_leader(size_t index, Duration timeout) {
    return world_.run_until([&] { return managers_[index].is_leader(); }, timeout);
  }

  SimulatedWorld world_{1};
  ClusterConfig config_;
  ManagerOptions options_;
  SharedStore shared_store_;
  std::deque<SimulatedProcess> processes_;
  std::vector<std::unique_ptr<StateStore>> stores_;
  std::deque<Manager> managers_;
  SimulatedProcess replica_process_{world_, "replica"};
  std::deque<MessageChannel> channels_;
};

TEST_F(IsolatedLeaderTest, LeaderWithoutReplicasStaysUntilAReplicaHasTriedAllManagers) {
  EXPECT_FALSE(wait_for_leader(1, 30s));
  connect_replica(0, 1);
  EXPECT_FALSE(wait_for_leader(1, 5s));
  connect_replica(0, 1, kLeaderlessSenderId);
  EXPECT_TRUE(wait_for_leader(1, 1s));
}

TEST_F(IsolatedLeaderTest, LeaderWithAMajorityOfTheReplicasStays) {
  world_.run_for(30s);
  for (const size_t index : {0, 1}) connect_replica(index, 0);
  world_.run_for(1s);
  connect_replica(2, 1, kLeaderlessSenderId);
  EXPECT_FALSE(wait_for_leader(1, 30s));
}

TEST_F(IsolatedLeaderTest, DeposedLeaderWaitsForTheMinimumLeadershipDuration) {
  world_.run_for(30s);
  connect_replica(0, 1, kLeaderlessSenderId);
  ASSERT_TRUE(world_.run_until([&] { return !managers_[0].is_leader(); }, 1s));
  connect_replica(1, 0, kLeaderlessSenderId);
  EXPECT_FALSE(wait_for_leader(0, options_.min_leadership_duration + 1s));
  connect_replica(1, 0, kLeaderlessSenderId);
  EXPECT_TRUE(wait_for_leader(0, 1s));
}

// The leader has 2 of 9 replicas, which are a majority of node 0.
class PartitionedLeaderTest : public IsolatedLeaderTest {
 protected:
  void SetUp() override {
    config_.nodes.push_back({1 << 20, {{"replica:4"}, {"replica:5"}, {"replica:6"}}});
    config_.nodes.push_back({1 << 20, {{"replica:7"}, {"replica:8"}, {"replica:9"}}});
    IsolatedLeaderTest::SetUp();
    for (const size_t index : {0, 1}) connect_replica(index, 0);
    world_.run_for(30s);
  }

  void connect_leaderless_majority(NodeId node_id) {
    for (const size_t index : {0, 1}) connect_replica(index, 1, kLeaderlessSenderId, node_id);
  }
};

TEST_F(PartitionedLeaderTest, RepeatedRequestsOfMinoritiesCauseNoTakeover) {
  for (const NodeId node_id : {0, 1, 2, 0, 1, 2}) {
    connect_replica(2, 1, kLeaderlessSenderId, node_id);
  }
  EXPECT_FALSE(wait_for_leader(1, 30s));
}

TEST_F(PartitionedLeaderTest, StandbyNeedsMajoritiesOfMoreNodesThanTheLeader) {
  connect_leaderless_majority(1);
  EXPECT_FALSE(wait_for_leader(1, 5s));
  connect_leaderless_majority(2);
  EXPECT_TRUE(wait_for_leader(1, 1s));
}

TEST_F(PartitionedLeaderTest, ReplacementTakesOverFromTheLeaderThatItReplaces) {
  config_.managers[0] = {.address = "third:1", .former_addresses = {"first:1"}};
  SimulatedProcess& process = processes_.emplace_back(world_, "third:1");
  stores_.push_back(connect_shared_store(world_, process, shared_store_));
  managers_.emplace_back(config_, "third:1", 1, process, process, *stores_.back(), options_);
  ASSERT_TRUE(managers_.back().start([](const Status&) { ADD_FAILURE(); }).ok());
  for (const size_t index : {0, 1}) connect_replica(index, 0, kLeaderlessSenderId, 1);
  EXPECT_TRUE(wait_for_leader(2, 60s));
}

TEST_F(PartitionedLeaderTest, TakeoverRequestsExpire) {
  connect_leaderless_majority(1);
  world_.run_for(options_.min_leadership_duration + 1s);
  connect_leaderless_majority(2);
  EXPECT_FALSE(wait_for_leader(1, 30s));
}

TEST_F(PartitionedLeaderTest, LeaderThatLosesItsLastMajorityIsReplaced) {
  channels_.front().close();
  world_.run_for(1s);
  connect_leaderless_majority(1);
  EXPECT_TRUE(wait_for_leader(1, 1s));
}

}  // namespace
}  // namespace minitx::simulator
