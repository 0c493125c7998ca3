// Selective undo: node 0 applies commits that depend on node 1, which then loses its log tail.
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

class RollbackTest : public testing::Test {
 protected:
  void commit_transaction(const Minitransaction& transaction) {
    ASSERT_EQ(client_.execute_transaction(transaction), Verdict::kCommitted);
  }
  // Commits `transaction` together with an add on `node_id`, which conflicts with no other.
  void commit_with_node(Minitransaction transaction, NodeId node_id) {
    commit_transaction(transaction.add(node_id, 1024, 1));
  }
  // The attempt waits on node 0 for an old point of node 1, and holds a lock on node 2.
  ScriptedClient::Attempt start_dependent_attempt() {
    commit_with_node(Minitransaction().write(0, 0, "\x07"), 1);
    cluster_.persist_log(0);
    cluster_.run_for(2 * kSpeculationLimit);
    ScriptedClient::Attempt attempt =
        client_.create_attempt(Minitransaction().add(0, 0, 1).write(2, 0, "x"));
    EXPECT_EQ(client_.deliver_prepare(attempt, 0), std::nullopt);
    EXPECT_EQ(client_.deliver_prepare(attempt, 2), Verdict::kYes);
    return attempt;
  }
  uint64_t read_integer() { return *decode<uint64_t>(cluster_.read_image(0, 0, 8)); }

  ScriptedCluster cluster_{3};
  ScriptedClient client_{cluster_, 1};
};

TEST_F(RollbackTest, UndoesDependentsAndKeepsTheRest) {
  commit_transaction(Minitransaction().write(0, 0, "abc"));
  commit_with_node(Minitransaction().write(0, 0, "X"), 1);
  commit_transaction(Minitransaction().compare(0, 0, "X").write(0, 1, "Y"));
  commit_transaction(Minitransaction().write(0, 2, "Z"));
  cluster_.crash_node(1);
  EXPECT_EQ(cluster_.read_image(0, 0, 3), "abZ");
  EXPECT_EQ(cluster_.get_statistics(0).undone_count, 2);
}

TEST_F(RollbackTest, NewPrimaryLogsThePersistedLsnsThatItKnows) {
  commit_with_node(Minitransaction().write(0, 0, "a"), 1);
  cluster_.persist_log(1);
  const Lsn persisted_lsn = cluster_.get_log(1).get_persisted_lsn();
  cluster_.run_for(30ms);
  cluster_.persist_log(0);
  cluster_.crash_node(0);
  cluster_.run_for(30ms);

  VectorImage image;
  NodeState follower(0, image);
  for (const auto& [lsn, record] : cluster_.get_log(0).get_records()) {
    // The follower has missed the watermarks of the first ballot.
    const bool is_watermark = record[0] == static_cast<char>(RecordType::kWatermarks);
    if (is_watermark && get_lsn_ballot(lsn) != cluster_.get_log(0).get_ballot()) continue;
    ASSERT_TRUE(follower.apply_record(lsn, record).ok());
  }
  EXPECT_EQ(follower.get_durability().get_persisted_lsn(1), persisted_lsn);
  EXPECT_EQ(follower.get_speculative_commits().get_commit_count(), 0);
}

TEST(NodeStateTest, RejectsACommitWithAnLsnThatItsSnapshotContains) {
  const Bytes record =
      encode(CommitRecord::kType, CommitRecord{.remote_points = {{1, make_lsn(1, 1)}}});
  VectorImage image;
  NodeState original(0, image);
  ASSERT_TRUE(original.apply_record(make_lsn(1, 1), record).ok());
  NodeState restored(0, image);
  ASSERT_TRUE(restored.restore_snapshot(original.serialize_snapshot()).ok());
  EXPECT_EQ(restored.apply_record(make_lsn(1, 1), record).code(), StatusCode::kCorruption);
}

TEST(WideCommitTest, RetiresOnItsClientsNoticeOrElseAfterTheTimeout) {
  constexpr NodeId kNodeCount = kMinAnnouncedParticipantCount;
  ScriptedCluster cluster(kNodeCount);
  ScriptedClient client(cluster, 1);
  Minitransaction transaction;
  for (NodeId id = 0; id < kNodeCount; ++id) transaction.write(id, 0, "x");
  ScriptedClient::Attempt attempt = client.create_attempt(transaction);
  for (NodeId id = 0; id < kNodeCount; ++id) client.deliver_prepare(attempt, id);
  for (NodeId id = 0; id < kNodeCount; ++id) client.deliver_commit(attempt, id);
  for (NodeId id = 0; id < kNodeCount; ++id) cluster.persist_log(id);
  client.deliver_durable_notice(attempt, 0);
  EXPECT_EQ(cluster.get_statistics(0).speculative_commit_count, 0);
  EXPECT_EQ(cluster.get_statistics(1).speculative_commit_count, 1);
  cluster.run_for(600ms);
  EXPECT_EQ(cluster.get_statistics(1).speculative_commit_count, 0);
}

TEST_F(RollbackTest, RestoresOnlyItsOwnBits) {
  commit_with_node(Minitransaction().write(0, 0, "\xff", "\x0f"), 1);
  commit_transaction(Minitransaction().write(0, 0, "\xff", "\x30"));
  cluster_.crash_node(1);
  EXPECT_EQ(read_integer(), 0x30);
}

TEST_F(RollbackTest, SubtractsOnlyItsOwnDelta) {
  commit_with_node(Minitransaction().add(0, 0, 5), 1);
  commit_transaction(Minitransaction().add(0, 0, 30));
  commit_with_node(Minitransaction().add(0, 0, -100), 1);
  cluster_.crash_node(1);
  EXPECT_EQ(read_integer(), 30);
}

TEST_F(RollbackTest, KeepsTheHighestSurvivingMaximum) {
  commit_with_node(Minitransaction().maximize(0, 0, 90), 1);
  commit_transaction(Minitransaction().maximize(0, 0, 20));
  commit_with_node(Minitransaction().maximize(0, 0, 50), 2);
  commit_with_node(Minitransaction().maximize(0, 0, 70), 1);
  cluster_.crash_node(1);
  EXPECT_EQ(read_integer(), 50);
  cluster_.crash_node(2);
  EXPECT_EQ(read_integer(), 20);
}

TEST_F(RollbackTest, UndoesAfterItsOwnRestart) {
  commit_with_node(Minitransaction().write(0, 0, "\x07"), 1);
  cluster_.persist_log(0);
  cluster_.crash_node(0);
  EXPECT_EQ(read_integer(), 7);
  cluster_.crash_node(1);
  EXPECT_EQ(read_integer(), 0);
}

TEST_F(RollbackTest, KeepsACommitWhoseVoteWasPersisted) {
  commit_with_node(Minitransaction().write(0, 0, "\x07"), 1);
  cluster_.persist_log(1);
  EXPECT_EQ(cluster_.get_statistics(0).speculative_commit_count, 0);
  cluster_.crash_node(1);
  EXPECT_EQ(read_integer(), 7);
}

TEST_F(RollbackTest, RequestWaitsInsteadOfInheritingAnOldPoint) {
  commit_with_node(Minitransaction().write(0, 0, "\x07"), 1);
  cluster_.run_for(2 * kSpeculationLimit);
  ScriptedClient::Attempt attempt = client_.create_attempt(Minitransaction().add(0, 0, 1));
  EXPECT_EQ(client_.deliver_prepare(attempt, 0), std::nullopt);
  EXPECT_EQ(cluster_.get_statistics(0).lock_count, 0);
  cluster_.crash_node(1);
  EXPECT_EQ(client_.get_verdict(attempt, 0), Verdict::kCommitted);
  EXPECT_EQ(read_integer(), 1);
}

TEST_F(RollbackTest, SweepFreesTheLocksOfAnAttemptThatWaitsForOldPoints) {
  const ScriptedClient::Attempt attempt = start_dependent_attempt();
  cluster_.run_for(3 * kSpeculationLimit);
  ASSERT_EQ(client_.get_verdict(attempt, 0), Verdict::kAborted);
  EXPECT_NE(find_point_lsn(client_.get_reply(attempt, 0).vector, 1), 0);
  EXPECT_EQ(cluster_.get_statistics(2).lock_count, 0);
}

TEST_F(RollbackTest, AbortNamesTheOldPointsThatThePrepareWaitedFor) {
  const ScriptedClient::Attempt attempt = start_dependent_attempt();
  ScriptedClient::Attempt waiter = client_.create_attempt(Minitransaction().read(2, 0, 1));
  EXPECT_EQ(client_.deliver_prepare(waiter, 2), std::nullopt);
  cluster_.run_for(2ms);
  EXPECT_EQ(client_.get_verdict(waiter, 2), Verdict::kCommitted);
  ASSERT_EQ(client_.get_verdict(attempt, 0), Verdict::kAborted);
  EXPECT_NE(find_point_lsn(client_.get_reply(attempt, 0).vector, 1), 0);
}

}  // namespace
}  // namespace minitx
