// The races of in-doubt resolution, one script each.
#include <gtest/gtest.h>

#include "unit/known_bugs.h"
#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

const Bytes kZero(1, '\0');

class ResolutionTest : public testing::Test {
 protected:
  void deliver_both_prepares() {
    ASSERT_EQ(client_->deliver_prepare(attempt_, 0), Verdict::kYes);
    ASSERT_EQ(client_->deliver_prepare(attempt_, 1), Verdict::kYes);
  }
  void crash_coordinator() {
    client_.reset();
    cluster_.run_for(1ms);
  }
  void expect_outcome(bool is_committed) {
    for (const NodeId node_id : {0, 1}) {
      EXPECT_EQ(cluster_.read_image(node_id, 0, 1), is_committed ? "a" : kZero);
      EXPECT_EQ(cluster_.get_statistics(node_id).lock_count, 0);
    }
  }

  ScriptedCluster cluster_{2};
  std::optional<ScriptedClient> client_{std::in_place, cluster_, 1};
  ScriptedClient other_client_{cluster_, 2};
  ScriptedClient::Attempt attempt_ =
      client_->create_attempt(Minitransaction().write(0, 0, "a").write(1, 0, "a"));
};

TEST_F(ResolutionTest, OrphanWithEveryVoteCommits) {
  deliver_both_prepares();
  crash_coordinator();
  expect_outcome(true);
}

TEST_F(ResolutionTest, OrphanWithAMissingVoteAborts) {
  ASSERT_EQ(client_->deliver_prepare(attempt_, 0), Verdict::kYes);
  crash_coordinator();
  expect_outcome(false);
}

TEST_F(ResolutionTest, OrphanIsResolvedAsSoonAsItsVoteIsReplicated) {
  cluster_.pause_replication(0);
  ASSERT_EQ(client_->deliver_prepare(attempt_, 0), std::nullopt);
  crash_coordinator();
  cluster_.run_for(30ms);
  EXPECT_EQ(cluster_.get_statistics(0).lock_count, 1);
  cluster_.persist_log(0);
  expect_outcome(false);
}

TEST_F(ResolutionTest, OrphanLearnsTheCommitFromAKeptOutcome) {
  deliver_both_prepares();
  client_->deliver_commit(attempt_, 0);
  crash_coordinator();
  expect_outcome(true);
}

TEST_F(ResolutionTest, ForcedRecoveryAbortsAVoteWhoseRevocationItLost) {
  deliver_both_prepares();
  cluster_.persist_log(0);
  cluster_.persist_log(1);
  // The record that is not persisted stands for one that only the lost replicas held.
  client_->deliver_revocation(attempt_, 0);
  cluster_.force_recovery(0);
  crash_coordinator();
  expect_outcome(false);
}

TEST_F(ResolutionTest, ForcedRecoveryKeepsAVoteThatAParticipantHasCommitted) {
  deliver_both_prepares();
  cluster_.persist_log(0);
  client_->deliver_commit(attempt_, 1);
  cluster_.force_recovery(0);
  // A crash of node 1 could still lose its commit record.
  EXPECT_EQ(cluster_.get_statistics(0).lock_count, 1);
  cluster_.persist_log(1);
  expect_outcome(true);
}

TEST_F(ResolutionTest, LatePrepareAfterForcedAbortIsRejected) {
  ASSERT_EQ(client_->deliver_prepare(attempt_, 0), Verdict::kYes);
  ScriptedClient::Attempt waiter = other_client_.create_attempt(Minitransaction().read(0, 0, 1));
  other_client_.deliver_prepare(waiter, 0);
  cluster_.run_for(2ms);
  EXPECT_EQ(other_client_.get_verdict(waiter, 0), Verdict::kCommitted);
  EXPECT_EQ(client_->deliver_prepare(attempt_, 1), Verdict::kAborted);
  expect_outcome(false);
}

TEST_F(ResolutionTest, ForcedAbortOutlastsManyLaterOnes) {
  ASSERT_EQ(client_->deliver_revocation(attempt_, 1), Verdict::kAborted);
  for (int count = 0; count < 5000; ++count) {
    client_->deliver_revocation(client_->create_attempt(Minitransaction().write(1, 0, "b")), 1);
  }
  EXPECT_EQ(client_->deliver_prepare(attempt_, 1), Verdict::kAborted);
  EXPECT_EQ(client_->execute_transaction(Minitransaction().write(1, 8, "c")), Verdict::kCommitted);
}

TEST_F(ResolutionTest, WaiterCommitsTheAttemptOfASilentCoordinator) {
  deliver_both_prepares();
  ScriptedClient::Attempt waiter = other_client_.create_attempt(Minitransaction().read(0, 0, 1));
  other_client_.deliver_prepare(waiter, 0);
  cluster_.run_for(2ms);
  EXPECT_EQ(other_client_.get_reply(waiter, 0).data, "a");
  EXPECT_EQ(client_->deliver_revocation(attempt_, 1), Verdict::kCommitted);
  expect_outcome(true);
}

TEST_F(ResolutionTest, LongArrivalTimeoutDelaysNoAttemptWithEveryVote) {
  attempt_.prepare.arrival_timeout_us = 2s / 1us;
  deliver_both_prepares();
  ScriptedClient::Attempt waiter = other_client_.create_attempt(Minitransaction().read(0, 0, 1));
  other_client_.deliver_prepare(waiter, 0);
  cluster_.run_for(5ms);
  expect_outcome(true);
}

TEST_F(ResolutionTest, YoungerWaiterForcesAnAbortOnlyAfterTheArrivalTimeout) {
  attempt_.prepare.arrival_timeout_us = 100ms / 1us;
  ASSERT_EQ(client_->deliver_prepare(attempt_, 0), Verdict::kYes);
  ScriptedClient::Attempt waiter = other_client_.create_attempt(Minitransaction().read(0, 0, 1));
  other_client_.deliver_prepare(waiter, 0);
  cluster_.run_for(98ms);
  EXPECT_EQ(cluster_.get_statistics(0).lock_count, 1);
  cluster_.run_for(3ms);
  expect_outcome(false);
}

TEST_F(ResolutionTest, SilentCoordinatorWithAMissingPrepareBlocksAWaiterLittle) {
  // The limit that repeated aborts reach.
  attempt_.prepare.arrival_timeout_us = 2s / 1us;
  ASSERT_EQ(client_->deliver_prepare(attempt_, 0), Verdict::kYes);
  ScriptedClient::Attempt waiter = other_client_.create_attempt(Minitransaction().read(0, 0, 1));
  other_client_.deliver_prepare(waiter, 0);
  cluster_.run_for(50ms);
  EXPECT_KNOWN_BUG("H2", EXPECT_EQ(cluster_.get_statistics(0).lock_count, 0));
}

TEST_F(ResolutionTest, RevocationFreesLocksAtOnceButIsReportedOnlyWhenPersisted) {
  deliver_both_prepares();
  EXPECT_EQ(client_->deliver_revocation(attempt_, 0), std::nullopt);
  EXPECT_EQ(cluster_.get_statistics(0).lock_count, 0);
  cluster_.persist_log(0);
  EXPECT_EQ(client_->get_verdict(attempt_, 0), Verdict::kAborted);
  crash_coordinator();
  expect_outcome(false);
}

TEST_F(ResolutionTest, RecoveredVoteOutlivesAnUnpersistedRevocation) {
  deliver_both_prepares();
  cluster_.persist_log(0);
  EXPECT_EQ(client_->deliver_revocation(attempt_, 0), std::nullopt);
  cluster_.crash_node(0);
  EXPECT_EQ(client_->deliver_revocation(attempt_, 0), Verdict::kCommitted);
  expect_outcome(true);
}

TEST_F(ResolutionTest, LostCommitRecordIsRecoveredFromThePersistedVotes) {
  deliver_both_prepares();
  for (const NodeId node_id : {0, 1}) cluster_.persist_log(node_id);
  for (const NodeId node_id : {0, 1}) client_->deliver_commit(attempt_, node_id);
  cluster_.crash_node(0);
  expect_outcome(true);
}

TEST_F(ResolutionTest, DeadlockAbortsTheYoungerAttempt) {
  ScriptedClient::Attempt younger =
      other_client_.create_attempt(Minitransaction().write(0, 0, "b").write(1, 0, "b"));
  ASSERT_EQ(client_->deliver_prepare(attempt_, 0), Verdict::kYes);
  ASSERT_EQ(other_client_.deliver_prepare(younger, 1), Verdict::kYes);
  other_client_.deliver_prepare(younger, 0);
  client_->deliver_prepare(attempt_, 1);
  cluster_.run_for(2ms);
  EXPECT_EQ(other_client_.get_verdict(younger, 0), Verdict::kAborted);
  EXPECT_EQ(client_->get_verdict(attempt_, 1), Verdict::kYes);
  crash_coordinator();
  expect_outcome(true);
}

TEST_F(ResolutionTest, OutcomesAreDroppedOnceNobodyCanAsk) {
  deliver_both_prepares();
  crash_coordinator();
  cluster_.persist_log(0);
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.get_statistics(0).kept_outcome_count, 1);
  EXPECT_EQ(cluster_.get_statistics(1).kept_outcome_count, 0);
  cluster_.persist_log(1);
  cluster_.run_for(10s);
  EXPECT_EQ(cluster_.get_statistics(0).kept_outcome_count, 0);
}

TEST_F(ResolutionTest, ExpiredClientIsAnsweredUnknown) {
  ScriptedClient::Attempt attempt = client_->create_attempt(Minitransaction().write(0, 8, "a"));
  ASSERT_EQ(client_->deliver_prepare(attempt, 0), Verdict::kCommitted);
  client_.reset();
  cluster_.run_for(2s);
  client_.emplace(cluster_, 1);
  EXPECT_EQ(client_->deliver_revocation(attempt, 0), Verdict::kUnknown);
}

TEST_F(ResolutionTest, QueuedPreparesOfASilentCoordinatorBlockForMilliseconds) {
  const Minitransaction update = Minitransaction().write(0, 0, "a").write(1, 0, "a");
  std::vector<ScriptedClient::Attempt> attempts(500);
  for (auto& attempt : attempts) attempt = client_->create_attempt(update);
  for (auto& attempt : attempts) {
    attempt.prepare.arrival_timeout_us = 1000;
    for (const NodeId node_id : {0, 1}) client_->send_prepare(attempt, node_id);
  }
  ScriptedClient::Attempt waiter = other_client_.create_attempt(update);
  other_client_.deliver_prepare(waiter, 0);
  cluster_.run_for(30ms);
  EXPECT_EQ(other_client_.get_verdict(waiter, 0), Verdict::kYes);
}

TEST_F(ResolutionTest, LogProgressIsNoProgressOfAPrepareThatAwaitsAResource) {
  cluster_.get_log(1).set_write_status({StatusCode::kUnavailable, "the checkpoint lags"});
  ASSERT_EQ(client_->deliver_prepare(attempt_, 0), Verdict::kYes);
  ASSERT_EQ(client_->deliver_prepare(attempt_, 1), std::nullopt);
  ScriptedClient::Attempt waiter = other_client_.create_attempt(Minitransaction().read(0, 0, 1));
  other_client_.deliver_prepare(waiter, 0);
  for (int count = 0; count < 100; ++count) {
    cluster_.persist_log(1);
    cluster_.run_for(1ms);
  }
  EXPECT_EQ(other_client_.get_verdict(waiter, 0), Verdict::kCommitted);
}

class WideOrphanTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 40;

  WideOrphanTest() {
    Minitransaction update;
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) update.write(node_id, 0, "a");
    attempt_ = client_->create_attempt(update);
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
      client_->send_prepare(attempt_, node_id);
    }
    cluster_.deliver_messages();
  }
  void expect_commit() {
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
      EXPECT_EQ(cluster_.read_image(node_id, 0, 1), "a") << "node_id=" << node_id;
    }
  }

  ScriptedCluster cluster_{kNodeCount};
  std::optional<ScriptedClient> client_{std::in_place, cluster_, 1};
  ScriptedClient::Attempt attempt_;
};

TEST_F(WideOrphanTest, ResolutionOpensALinearNumberOfConnections) {
  client_.reset();
  cluster_.run_for(2ms);
  expect_commit();
  size_t connection_count = 0;
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    connection_count += cluster_.get_statistics(node_id).connection_count;
  }
  EXPECT_LT(connection_count, 4 * kNodeCount);
}

TEST_F(WideOrphanTest, LaterParticipantsResolveIfTheFirstHasTheDecision) {
  client_->deliver_commit(attempt_, 0);
  client_.reset();
  cluster_.run_for(100ms);
  expect_commit();
}

TEST_F(WideOrphanTest, BlockedRequestStartsTheResolutionAtOnce) {
  client_->deliver_commit(attempt_, 0);
  client_.reset();
  ScriptedClient reader(cluster_, 2);
  auto read = reader.create_attempt(Minitransaction().read(kNodeCount - 1, 0, 1));
  reader.deliver_prepare(read, kNodeCount - 1);
  cluster_.run_for(1ms);
  EXPECT_EQ(reader.get_verdict(read, kNodeCount - 1), Verdict::kCommitted);
}

}  // namespace
}  // namespace minitx
