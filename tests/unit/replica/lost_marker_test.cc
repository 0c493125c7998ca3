// A client that holds a backup's marker which no server has any more.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using LostMarkerTest = TestCluster;

TEST_F(LostMarkerTest, ClientIsServedAgain) {
  world_.get_network().assign_client_credential(client_process_.get_host_name());
  start_cluster(1);
  increment_counter();
  world_.run_for(3s);
  const SimulatedDisk::Snapshot old_disk = get_manager().disk.take_snapshot();
  world_.get_network().set_message_editor([this](const MessageEvent& event) {
    const bool is_dropped = event.destination_host == get_replica(0).address;
    return is_dropped ? std::vector<Bytes>() : std::vector{Bytes(event.data)};
  });
  SimulatedProcess tool_process(world_, "tool");
  MessageChannel tool([](ByteView) { return true; }, [] {});
  tool.connect(tool_process, get_manager().address);
  tool.send(Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kAdministration});
  tool.send(AppendMarker{});
  wait_until([&] { return coordinator_->get_failure_epoch() == 2; });
  tool.close();
  get_manager().kill();
  get_manager().disk.restore_snapshot(old_disk);
  world_.run_for(10ms);
  world_.get_network().set_message_editor({});
  start_machine(get_manager());
  world_.run_for(1s);
  ASSERT_EQ(get_failure_epoch(), 1);
  EXPECT_TRUE(execute(Minitransaction().add(0, 0, 1), {.timeout = 20s}).committed);
}

class MissedMarkerTest : public TestCluster {
 protected:
  void expect_service_without_a_manager_link(size_t replica_count, NodeId node_count) {
    world_.get_network().assign_client_credential(client_process_.get_host_name());
    start_cluster(replica_count, node_count);
    increment_counter();
    world_.run_for(3s);
    world_.get_network().partition_hosts(get_replica(0).address, get_manager().address);
    expect_commit_after_marker(900ms);
  }

  void expect_commit_after_marker(Duration timeout) {
    const FailureEpoch old_epoch = get_failure_epoch();
    SimulatedProcess tool_process(world_, "tool");
    MessageChannel tool([](ByteView) { return true; }, [] {});
    tool.connect(tool_process, get_manager().address);
    tool.send(
        Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kAdministration});
    tool.send(AppendMarker{});
    wait_until([&] { return coordinator_->get_failure_epoch() > old_epoch; });
    EXPECT_TRUE(execute(Minitransaction().add(0, 0, 1), {.timeout = timeout}).committed);
    EXPECT_EQ(get_failure_epoch(), old_epoch + 1);
  }
};

TEST_F(MissedMarkerTest, PrimaryGetsItFromAFollower) {
  expect_service_without_a_manager_link(3, 1);
}

TEST_F(MissedMarkerTest, SoleReplicaGetsItFromAnotherNode) {
  expect_service_without_a_manager_link(1, 2);
}

// The first request goes to the node's own replica after 100 ms.
TEST_F(MissedMarkerTest, SoleReplicaSendsItsSecondRequestToAnotherNode) {
  expect_service_without_a_manager_link(1, 2);
  for (int index = 0; index < 10; ++index) expect_commit_after_marker(290ms);
}

TEST_F(LostMarkerTest, FalseEpochAddsABoundedNumberOfMarkers) {
  start_cluster(1);
  MessageChannel channel([](ByteView) { return true; }, [] {});
  channel.connect(client_process_, get_manager().address);
  channel.send(Hello{.cluster_id = config_.cluster_id,
                     .purpose = ConnectionPurpose::kSubscriber,
                     .failure_log = {.epoch = 1'000'000}});
  world_.run_for(20s);
  EXPECT_LT(get_failure_epoch(), 100);
  increment_counter();
}

}  // namespace
}  // namespace minitx
