// After release 0.4.0 has forced one participant, the others still reach one decision.
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

constexpr NodeId kNodeCount = 4;

class AcceptedLossTest : public testing::Test {
 protected:
  void deliver_prepares() {
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
      ASSERT_EQ(client_.deliver_prepare(attempt_, node_id), Verdict::kYes);
    }
  }
  void persist_logs_repeatedly() {
    for (int round = 0; round < 10; ++round) {
      cluster_.run_for(1s);
      for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) cluster_.persist_log(node_id);
    }
  }
  void expect_outcome(std::initializer_list<NodeId> node_ids, bool is_committed) {
    cluster_.run_for(10s);
    for (const NodeId node_id : node_ids) {
      EXPECT_EQ(cluster_.read_image(node_id, 0, 1) == "a", is_committed) << "node_id=" << node_id;
      EXPECT_EQ(cluster_.get_statistics(node_id).lock_count, 0) << "node_id=" << node_id;
    }
  }

  ScriptedCluster cluster_{kNodeCount};
  ScriptedClient client_{cluster_, 1};
  ScriptedClient::Attempt attempt_ = client_.create_attempt(
      Minitransaction().write(0, 0, "a").write(1, 0, "a").write(2, 0, "a").write(3, 0, "a"));
};

TEST_F(AcceptedLossTest, TallyFromBeforeTheRecoveryCommitsNothing) {
  deliver_prepares();
  for (const NodeId node_id : {0, 1, 3}) cluster_.set_link_blocked(2, node_id, true);
  for (const NodeId node_id : {0, 1}) cluster_.persist_log(node_id);
  // Node 1 collects the sealed votes of nodes 0 and 3.
  cluster_.crash_node(1);
  cluster_.run_for(10ms);
  cluster_.set_link_blocked(1, 3, true);
  // Node 0 hears of nodes 1, 2 and 3 in turn. Its decision reaches only node 3.
  cluster_.set_link_blocked(0, 3, true);
  cluster_.force_recovery(0);
  cluster_.set_link_blocked(0, 1, true);
  cluster_.set_link_blocked(0, 2, false);
  cluster_.run_for(50ms);
  cluster_.set_link_blocked(0, 2, true);
  cluster_.set_link_blocked(0, 3, false);
  expect_outcome({0, 3}, false);

  cluster_.set_link_blocked(1, 2, false);
  cluster_.run_for(10s);
  cluster_.set_link_blocked(1, 3, false);
  expect_outcome({1, 2}, false);
}

TEST_F(AcceptedLossTest, LateDecisionOfTheClientCommitsNothing) {
  deliver_prepares();
  cluster_.persist_log(0);
  for (const NodeId node_id : {0, 1, 2}) cluster_.set_link_blocked(3, node_id, true);
  cluster_.force_recovery(0);
  for (const NodeId node_id : {0, 2}) cluster_.set_link_blocked(1, node_id, true);
  cluster_.set_link_blocked(0, 3, false);
  expect_outcome({0, 2, 3}, false);

  client_.deliver_commit(attempt_, 1);
  cluster_.set_link_blocked(1, 2, false);
  expect_outcome({1}, false);
}

TEST_F(AcceptedLossTest, CompleteVotesCommitIfNoRevocationCanBeLost) {
  deliver_prepares();
  cluster_.persist_log(0);
  cluster_.force_recovery(0, AcceptanceScope::kWitnesses);
  persist_logs_repeatedly();
  expect_outcome({0, 1, 2, 3}, true);
}

class AcceptanceScopeTest : public AcceptedLossTest,
                            public testing::WithParamInterface<AcceptanceScope> {};

TEST_P(AcceptanceScopeTest, LostVoteDoesNotAbortWhatAnotherParticipantHasCommitted) {
  deliver_prepares();
  // The vote of node 0 counts as persisted on the disks that are then lost.
  Decision decision{.attempt_id = {1, attempt_.prepare.sequence}, .is_commit = true};
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    decision.votes.push_back(client_.get_reply(attempt_, node_id).votes[0]);
  }
  decision.watermarks.push_back(
      PersistenceProver(ClusterConfig())
          .prove_watermark(0, decision.votes[0].lsn, cluster_.get_state(0).get_failure_log()));
  client_.deliver_message(1, decision);
  for (const NodeId node_id : {2, 3}) cluster_.set_link_blocked(1, node_id, true);
  cluster_.force_recovery(0, GetParam());
  cluster_.run_for(5s);
  for (const NodeId node_id : {2, 3}) cluster_.set_link_blocked(1, node_id, false);
  persist_logs_repeatedly();
  expect_outcome({1, 2, 3}, true);
}

INSTANTIATE_TEST_SUITE_P(, AcceptanceScopeTest,
                         testing::Values(AcceptanceScope::kWitnesses, AcceptanceScope::kRevocations,
                                         AcceptanceScope::kDependencies));

}  // namespace
}  // namespace minitx
