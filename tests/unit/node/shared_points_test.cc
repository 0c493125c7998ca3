// A participant that commits without a point of another participant is a witness of it (S17).
#include "unit/node/scripted_cluster.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

// The vote of node 1 for an update of nodes 1 and 2 inherits a point of node 0.
class SharedPointsTest : public testing::Test {
 protected:
  SharedPointsTest() {
    other_client_.execute_transaction(Minitransaction().add(0, 0, 1).write(1, 0, "a"));
    inherited_lsn_ = find_point_lsn(
        cluster_.get_state(1).get_speculative_commits().get_commits().at(0)->remote_points, 0);
  }

  void deliver_prepares_and_persist_the_point() {
    for (const NodeId node_id : {1, 2}) client_.deliver_prepare(attempt_, node_id);
    cluster_.persist_log(0);
  }

  void expect_node2_is_a_witness_after_a_crash() {
    ASSERT_EQ(cluster_.read_image(2, 0, 1), "b");
    cluster_.persist_log(2);
    for (const NodeId node_id : {0, 1}) cluster_.set_link_blocked(2, node_id, true);
    cluster_.crash_node(2);
    EXPECT_GE(cluster_.get_state(2).get_known_persisted_lsn(0), inherited_lsn_);
  }

  ScriptedCluster cluster_{3};
  ScriptedClient client_{cluster_, 1};
  ScriptedClient other_client_{cluster_, 2};
  ScriptedClient::Attempt attempt_ =
      client_.create_attempt(Minitransaction().write(1, 0, "b").write(2, 0, "b"));
  Lsn inherited_lsn_ = 0;
};

SAFETY_RULE_TEST_F(SharedPointsTest, VoteProvesThePointThatItOmits, SafetyRule::kSharedPoints) {
  attempt_.prepare.await_persistence = true;
  deliver_prepares_and_persist_the_point();
  for (const NodeId node_id : {1, 2}) cluster_.persist_log(node_id);
  ASSERT_TRUE(client_.get_reply(attempt_, 1).vector.empty());
  client_.deliver_commit(attempt_, 2);
  expect_node2_is_a_witness_after_a_crash();
}

SAFETY_RULE_TEST_F(SharedPointsTest, OutcomeProvesThePointThatItOmits, SafetyRule::kSharedPoints) {
  deliver_prepares_and_persist_the_point();
  client_.deliver_commit(attempt_, 1);
  cluster_.run_for(1s);
  expect_node2_is_a_witness_after_a_crash();
}

}  // namespace
}  // namespace minitx
