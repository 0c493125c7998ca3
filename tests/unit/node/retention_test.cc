// The bound on the outcomes, votes and undo items that a node keeps besides its image.
#include <gmock/gmock.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

constexpr uint64_t kLargeBytes = uint64_t{3} << 20;
constexpr uint64_t kDocumentedLimitBytes = uint64_t{128} << 20;
constexpr uint64_t kExcessiveCount = kDocumentedLimitBytes / kLargeBytes + 1;

Minitransaction make_large_read_update() {
  return Minitransaction().read(0, 8, kLargeBytes - 8).add(0, 0, 1);
}

class RetentionTest : public testing::Test {
 protected:
  // Commits an update of both nodes, and tells node 0 that node 1 has voted at `remote_lsn`.
  void commit_with_vote_lsn(Lsn remote_lsn) {
    auto attempt = client_.create_attempt(Minitransaction().add(0, 0, 1).add(1, 0, 1));
    for (const NodeId node_id : {0, 1}) client_.deliver_prepare(attempt, node_id);
    client_.deliver_message(
        0, Decision{.attempt_id = {1, attempt.prepare.sequence},
                    .is_commit = true,
                    .votes = {client_.get_reply(attempt, 0).votes[0], {1, remote_lsn}}});
    client_.deliver_commit(attempt, 1);
  }

  ScriptedCluster cluster_{2, kLargeBytes};
  ScriptedClient client_{cluster_, 1};
};

TEST_F(RetentionTest, ResultsOfDeadClientsStopOnlyLargeResultsUntilTheyExpire) {
  uint64_t commit_count = 0;
  for (ClientId client_id = 2; client_id < 2 + kExcessiveCount; ++client_id) {
    commit_count +=
        ScriptedClient(cluster_, client_id).execute_transaction(make_large_read_update()) ==
        Verdict::kCommitted;
    cluster_.persist_log(0);
  }
  ASSERT_LT(commit_count, kExcessiveCount);
  EXPECT_EQ(cluster_.get_statistics(0).kept_outcome_count, commit_count);
  auto attempt = client_.create_attempt(make_large_read_update());
  ASSERT_EQ(client_.deliver_prepare(attempt, 0), Verdict::kRefused);
  EXPECT_THAT(client_.get_reply(attempt, 0).data, testing::HasSubstr("max_retained_bytes="));
  EXPECT_EQ(client_.execute_transaction(Minitransaction().write(0, 0, Bytes(kLargeBytes, 'a'))),
            Verdict::kCommitted);
  EXPECT_EQ(client_.execute_transaction(Minitransaction().read(0, 0, 4096).add(1, 0, 1)),
            Verdict::kCommitted);
  for (const NodeId node_id : {0, 1}) cluster_.persist_log(node_id);
  cluster_.run_for(2s);
  EXPECT_EQ(client_.execute_transaction(make_large_read_update()), Verdict::kCommitted);
}

TEST_F(RetentionTest, ConfirmationInAPrepareEndsTheRefusalsOfItsClient) {
  uint64_t commit_count = 0;
  while (client_.execute_transaction(make_large_read_update()) == Verdict::kCommitted) {
    ASSERT_LT(++commit_count, kExcessiveCount / 2);
    cluster_.persist_log(0);
  }
  cluster_.persist_log(0);
  EXPECT_EQ(ScriptedClient(cluster_, 2).execute_transaction(make_large_read_update()),
            Verdict::kCommitted);
  auto attempt = client_.create_attempt(make_large_read_update());
  attempt.prepare.confirmation.end_sequence = attempt.prepare.sequence;
  EXPECT_EQ(client_.deliver_prepare(attempt, 0), Verdict::kCommitted);
}

TEST_F(RetentionTest, FollowersAllowTimeForTheSnapshotOfLargeResults) {
  size_t request_bytes = 0;
  for (int count = 0; count < 8; ++count) {
    client_.execute_transaction(make_large_read_update());
    if (count == 0) request_bytes = cluster_.get_log(0).get_announced_bytes();
    cluster_.persist_log(0);
  }
  EXPECT_GT(cluster_.get_log(0).get_announced_bytes(), request_bytes + kLargeBytes);
}

TEST_F(RetentionTest, ReadsOfOpenVotesCountTowardTheLimit) {
  for (uint64_t vote_count = 1;; ++vote_count) {
    ASSERT_LT(vote_count, kExcessiveCount);
    cluster_.persist_log(0);
    auto attempt = client_.create_attempt(make_large_read_update().add(1, 0, 1));
    if (client_.deliver_prepare(attempt, 0) != Verdict::kRefused) continue;
    // max_queued_request_bytes refuses a single client too.
    EXPECT_THAT(client_.get_reply(attempt, 0).data, testing::HasSubstr("max_retained_bytes="));
    return;
  }
}

TEST_F(RetentionTest, RetainedBytesCoverTheSnapshotAndReturnToZero) {
  const Bytes data(64 << 10, 'a');
  const auto make_update = [&](uint64_t offset) {
    return Minitransaction().read(0, offset, data.size()).write(0, offset, data).add(1, 0, 1);
  };
  {
    ScriptedClient client(cluster_, 2);
    ASSERT_EQ(client.execute_transaction(make_update(0)), Verdict::kCommitted);
    auto attempt = client.create_attempt(make_update(data.size()));
    ASSERT_EQ(client.deliver_prepare(attempt, 0), Verdict::kYes);

    const NodeState& state = cluster_.get_state(0);
    const Bytes snapshot = state.serialize_snapshot();
    EXPECT_GT(snapshot.size(), 4 * data.size());
    EXPECT_NEAR(state.get_retained_bytes(), snapshot.size(), 1024);
    VectorImage image;
    NodeState restored(0, image);
    ASSERT_TRUE(restored.restore_snapshot(snapshot).ok());
    EXPECT_EQ(restored.get_retained_bytes(), state.get_retained_bytes());
  }
  cluster_.run_for(1ms);
  for (const NodeId node_id : {0, 1}) cluster_.persist_log(node_id);
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.get_state(0).get_retained_bytes(), 0);
}

TEST_F(RetentionTest, FalseVoteLsnKeepsNoOutcome) {
  for (const Lsn lsn : {make_lsn(1, 1000), ~Lsn{0}}) commit_with_vote_lsn(lsn);
  for (const NodeId node_id : {0, 1}) cluster_.persist_log(node_id);
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.get_state(0).get_outcomes().get_peer_outcome_count(), 0);
}

TEST_F(RetentionTest, FalseVoteLsnDoesNotDisplaceTheOutcomeOfAnotherClient) {
  ScriptedClient other_client(cluster_, 2);
  auto attempt = other_client.create_attempt(Minitransaction().write(0, 8, "a").write(1, 8, "a"));
  client_.execute_transaction(Minitransaction().add(1, 0, 1));
  for (const NodeId node_id : {0, 1}) other_client.deliver_prepare(attempt, node_id);
  commit_with_vote_lsn(other_client.get_reply(attempt, 1).votes[0].lsn);
  other_client.deliver_commit(attempt, 0);
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.read_image(1, 8, 1), "a");
}

}  // namespace
}  // namespace minitx
