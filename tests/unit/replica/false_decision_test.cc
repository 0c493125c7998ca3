// A client's commit decision omits the point of a vote that is not persisted.
#include "protocol/channel.h"
#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using FalseDecisionTest = TestCluster;

TEST_F(FalseDecisionTest, NodeServesAfterItsCrashLosesTheVote) {
  start_cluster(1, 2);
  const Minitransaction transaction = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  ASSERT_TRUE(execute(transaction).committed);
  world_.run_for(100ms);
  size_t edit_count = 0;
  world_.get_network().set_message_editor([&](const MessageEvent& event) {
    Decoder decoder(event.data);
    MessageType type = 0;
    Envelope envelope;
    Decision decision;
    if (event.source_host != client_process_.get_host_name() || !decoder.read(type) ||
        type != Decision::kType || !decoder.read(envelope) || !decoder.read(decision)) {
      return std::vector{Bytes(event.data)};
    }
    edit_count += decision.vector.size();
    decision.vector.clear();
    return std::vector{encode(type, envelope, decision)};
  });
  TestMachine& machine = get_replica(0, 1);
  machine.disk.stall_for(20ms);
  ASSERT_TRUE(execute(transaction, {Acknowledgment::kEarly}).committed);
  world_.run_for(5ms);
  world_.get_network().set_message_editor({});
  ASSERT_GT(edit_count, 0);
  machine.kill();
  machine.disk.lose_power(/*keep_probability=*/0);
  start_machine(machine);
  world_.run_for(kTimeout);
  const NodeStatus status = get_node_status(1);
  EXPECT_TRUE(status.is_available ||
              status.wait_reason.find("the data directory is old") != std::string::npos)
      << status.wait_reason;
  EXPECT_KNOWN_BUG("FUZZ1", EXPECT_TRUE(status.is_available));
}

}  // namespace
}  // namespace minitx
