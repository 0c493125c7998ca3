// A live client's update that cannot finish must not keep the locks of a healthy node.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class BlockedAttemptTest : public TestCluster {
 protected:
  struct Client {
    Client(SimulatedWorld& world, const ClusterConfig& config, const std::string& name)
        : process(world, name), coordinator(config, process, process) {}
    void start_update(const Minitransaction& update) {
      coordinator.execute(coordinator.create_session({}), update, {.timeout = kTimeout},
                          [](const TransactionResult&) {});
    }
    SimulatedProcess process;
    Coordinator coordinator;
  };

  Client& connect_client() {
    Client& client =
        clients_.emplace_back(world_, config_, "client" + std::to_string(clients_.size()));
    Minitransaction update;
    for (NodeId node_id = 0; node_id < config_.nodes.size(); ++node_id) update.add(node_id, 8, 1);
    client.start_update(update);
    world_.run_for(3s);
    return client;
  }

  void expect_short_waits_on_node1() {
    for (const WorldTime end_time = world_.get_time() + 10s; world_.get_time() < end_time;) {
      const WorldTime start_time = world_.get_time();
      ASSERT_TRUE(execute(Minitransaction().write(1, 0, "b")).committed);
      ASSERT_LT((world_.get_time() - start_time) / 1ms, 150);
      world_.run_for(5ms);
    }
  }

  std::deque<Client> clients_;
};

TEST_F(BlockedAttemptTest, PrimaryWithoutAQuorumKeepsNoLockOfAnotherNode) {
  start_cluster(3, 2);
  Client& client = connect_client();
  for (const size_t index : {1, 2}) get_replica(index).kill();
  client.start_update(Minitransaction().add(0, 0, 1).write(1, 0, "a"));
  expect_short_waits_on_node1();
  for (const size_t index : {1, 2}) start_machine(get_replica(index));
  wait_until([&] { return read_counter() == 1; });
  world_.run_for(5s);
  EXPECT_EQ(read_counter(), 1);
  EXPECT_EQ(read_counter(1), 'a');
}

TEST_F(BlockedAttemptTest, WaitForBytesInDoubtKeepsNoLockOfAnotherNode) {
  start_cluster(1, 3);
  Client& dead_client = connect_client();
  Client& client = connect_client();
  get_replica(0, 2).process->pause();
  dead_client.start_update(Minitransaction().write(0, 0, "d").write(2, 0, "d"));
  world_.run_for(5ms);
  dead_client.process.kill();
  client.start_update(Minitransaction().write(0, 0, "a").write(1, 0, "a"));
  expect_short_waits_on_node1();
}

TEST_F(BlockedAttemptTest, SlowLargeUpdateOfAContendedWordCommits) {
  start_cluster(1, 2);
  Client& client = connect_client();
  world_.get_network().get_options().large_message_duration = 3s;
  client.start_update(
      Minitransaction().write(0, 64, Bytes(kLargeMessageBytes, 'x')).add(0, 0, 1).write(1, 0, "a"));
  for (const WorldTime end_time = world_.get_time() + 20s; world_.get_time() < end_time;) {
    execute(Minitransaction().write(1, 0, "b"));
    world_.run_for(10ms);
  }
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(BlockedAttemptTest, ConcurrentSlowUpdatesOfContendedWordsCommit) {
  start_cluster(1, 2);
  Client& client = connect_client();
  world_.get_network().get_options().large_message_duration = 3s;
  for (const uint64_t index : {1, 2}) {
    client.start_update(Minitransaction()
                            .write(0, index * kLargeMessageBytes, Bytes(kLargeMessageBytes, 'x'))
                            .add(0, 0, 1)
                            .write(1, index, "a"));
  }
  for (const WorldTime end_time = world_.get_time() + 25s; world_.get_time() < end_time;) {
    execute(Minitransaction().write(1, 1, "bb"));
    world_.run_for(10ms);
  }
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(BlockedAttemptTest, DeferredPreparesThatArrivePromptlyRunTogether) {
  start_cluster(1, 2);
  Client& client = connect_client();
  const auto send_times = std::make_shared<std::vector<WorldTime>>();
  world_.get_network().add_observer([this, send_times](const MessageEvent& event) {
    if (!event.is_delivery && get_message_type(event.data) == RunPrepare::kType) {
      send_times->push_back(world_.get_time());
    }
  });
  world_.get_network().get_options().large_message_duration = 50ms;
  client.start_update(
      Minitransaction().write(0, 64, Bytes(kLargeMessageBytes, 'x')).write(1, 0, "a"));
  world_.run_for(5ms);
  ASSERT_TRUE(execute(Minitransaction().write(1, 0, "b")).committed);
  world_.run_for(1s);
  ASSERT_EQ(send_times->size(), 2);
  EXPECT_EQ(send_times->front(), send_times->back());
}

}  // namespace
}  // namespace minitx
