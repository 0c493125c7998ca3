// A client's false claim that a vote is persisted makes no node a witness of that vote (S17).
#include "unit/replica/test_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class FalseDecisionTest : public TestCluster {
 protected:
  // Returns the messages that replace a decision.
  using DecisionEditor = std::function<std::vector<Bytes>(const Envelope&, Decision)>;

  static ProvenWatermarks make_false_watermarks(const Decision& decision) {
    ProvenWatermarks watermarks;
    for (const VoteSummary& vote : decision.votes)
      watermarks.push_back({vote.node_id, vote.lsn, 1});
    watermarks.push_back({kMarkerNodeId, make_lsn(1, 1), 1});
    return watermarks;
  }

  void expect_rollback_after_a_crash_loses_a_vote(const DecisionEditor& edit_decision) {
    start_cluster(1, 2);
    const Minitransaction transaction = Minitransaction().add(0, 0, 1).add(1, 0, 1);
    ASSERT_TRUE(execute(transaction).committed);
    world_.run_for(100ms);
    size_t point_count = 0;
    world_.get_network().set_message_editor([&](const MessageEvent& event) {
      Decoder decoder(event.data);
      MessageType type = 0;
      Envelope envelope;
      Decision decision;
      if (event.source_host != client_process_.get_host_name() || !decoder.read(type) ||
          type != Decision::kType || !decoder.read(envelope) || !decoder.read(decision)) {
        return std::vector{Bytes(event.data)};
      }
      point_count += decision.vector.size();
      return edit_decision(envelope, decision);
    });
    TestMachine& machine = get_replica(0, 1);
    machine.disk.stall_for(20ms);
    ASSERT_TRUE(execute(transaction, {Acknowledgment::kEarly}).committed);
    world_.run_for(5ms);
    world_.get_network().set_message_editor({});
    ASSERT_GT(point_count, 0);
    machine.kill();
    machine.disk.lose_power(/*keep_probability=*/0);
    start_machine(machine);
    world_.run_for(kTimeout);
    ASSERT_TRUE(get_node_status(1).is_available) << get_node_status(1).wait_reason;
    EXPECT_EQ(rollback_count_, 1);
    session_id_ = coordinator_->create_session({});
    for (const NodeId node_id : {0, 1}) EXPECT_EQ(read_counter(node_id), 1);
  }
};

SAFETY_RULE_TEST_F(FalseDecisionTest, NodeServesAfterItsCrashLosesTheVote,
                   SafetyRule::kPersistenceProofs) {
  expect_rollback_after_a_crash_loses_a_vote([](const Envelope& envelope, Decision decision) {
    decision.vector.clear();
    return std::vector{encode(Decision::kType, envelope, decision)};
  });
}

TEST_F(FalseDecisionTest, DecisionWithAFalseProofStaysSpeculative) {
  expect_rollback_after_a_crash_loses_a_vote([](const Envelope& envelope, Decision decision) {
    decision.vector.clear();
    decision.watermarks = make_false_watermarks(decision);
    return std::vector{encode(Decision::kType, envelope, decision)};
  });
}

TEST_F(FalseDecisionTest, NoticeWithAFalseProofRetiresNothing) {
  expect_rollback_after_a_crash_loses_a_vote(
      [](const Envelope& envelope, const Decision& decision) {
        return std::vector{
            encode(Decision::kType, envelope, decision),
            encode(DurableNotice::kType, envelope, DurableNotice{make_false_watermarks(decision)})};
      });
}

}  // namespace
}  // namespace minitx
