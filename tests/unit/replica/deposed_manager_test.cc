// A leading manager that has not yet learned of its successor.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using DeposedManagerTest = TestCluster;

TEST_F(DeposedManagerTest, ValidReplacementIsNotRefused) {
  config_.managers = {{"manager:1"}, {"second:1"}, {"third:1"}};
  world_.schedule_task(100ms, [this] {
    for (const size_t index : {1, 2}) {
      start_machine(add_machine(config_.managers[index].address, std::nullopt));
    }
  });
  start_cluster(3);
  world_.run_for(5s);
  get_manager().process->pause();
  for (const size_t index : {1, 2}) {
    world_.get_network().partition_hosts(get_manager().address, config_.managers[index].address);
  }
  world_.run_for(1s);
  get_manager().process->resume();
  world_.run_for(1ms);
  ASSERT_TRUE(get_manager().manager->is_leader());
  ASSERT_EQ(get_node_status().replicas[0].role, ReplicaRole::kDown);

  std::optional<Refusal> refusal;
  MessageChannel channel(
      [&](ByteView message) {
        refusal = decode_message<Refusal>(message);
        return false;
      },
      [] {});
  channel.connect(client_process_, get_manager().address);
  channel.send(
      Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kAdministration});
  channel.send(ReplaceReplica{0, get_replica(2).address, {"spare:1"}});
  wait_until([&] { return !channel.is_open(); });
  EXPECT_FALSE(refusal) << refusal->message;
}

}  // namespace
}  // namespace minitx
