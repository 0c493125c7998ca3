// Prepares that arrive after the budget of their pass is used.
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

constexpr uint64_t kMaxQueuedBytes = 1 << 20;

class QueuedPrepareTest : public testing::Test {
 protected:
  QueuedPrepareTest() {
    client_.execute_transaction(Minitransaction().read(0, 0, 1).read(1, 0, 1));
    cluster_.get_process(0).set_pending_events(true);
    client_.execute_transaction(Minitransaction().read(0, 0, 1));
  }

  ScriptedClient::Attempt queue_attempt(const Minitransaction& transaction) {
    ScriptedClient::Attempt attempt = client_.create_attempt(transaction);
    EXPECT_EQ(client_.deliver_prepare(attempt, 0), std::nullopt);
    return attempt;
  }
  void run_queued_requests() {
    cluster_.get_process(0).set_pending_events(false);
    cluster_.run_for(1ms);
  }

  ScriptedCluster cluster_{
      2,
      kScriptedNodeBytes,
      {.max_queued_request_bytes = kMaxQueuedBytes, .max_requests_per_pass = 1}};
  ScriptedClient client_{cluster_, 1};
};

TEST_F(QueuedPrepareTest, RunsInArrivalOrderWithItsOwnData) {
  std::vector<ScriptedClient::Attempt> attempts;
  for (uint64_t index = 0; index < 100; ++index) {
    attempts.push_back(queue_attempt(
        Minitransaction().read(0, 0, 8).write(0, 0, encode(index + 1) + Bytes(3 * index, '\0'))));
  }
  EXPECT_EQ(cluster_.get_statistics(0).waiter_count, attempts.size());
  run_queued_requests();
  for (uint64_t index = 0; index < attempts.size(); ++index) {
    ASSERT_EQ(client_.get_verdict(attempts[index], 0), Verdict::kCommitted);
    EXPECT_EQ(client_.get_reply(attempts[index], 0).data, encode(index));
  }
  EXPECT_EQ(cluster_.get_statistics(0).waiter_count, 0);
}

TEST_F(QueuedPrepareTest, DoesNotRunAfterItsRevocation) {
  queue_attempt(Minitransaction().add(0, 0, 1));
  const ScriptedClient::Attempt revoked = queue_attempt(Minitransaction().add(0, 0, 2));
  queue_attempt(Minitransaction().add(0, 0, 4));
  ASSERT_EQ(client_.deliver_revocation(revoked, 0), Verdict::kAborted);
  run_queued_requests();
  EXPECT_EQ(cluster_.read_image(0, 0, 8), encode(uint64_t{5}));
}

TEST_F(QueuedPrepareTest, TakesNoLockAfterItsAbortDecision) {
  const auto attempt = queue_attempt(Minitransaction().add(0, 0, 1).add(1, 0, 1));
  client_.deliver_message(0, Decision{.attempt_id = {1, attempt.prepare.sequence}});
  run_queued_requests();
  EXPECT_EQ(client_.get_verdict(attempt, 0), Verdict::kAborted);
  EXPECT_EQ(cluster_.get_statistics(0).lock_count, 0);
}

TEST_F(QueuedPrepareTest, VotesWithoutASyncAfterExpediteVote) {
  auto attempt = client_.create_attempt(Minitransaction().add(0, 0, 1).add(1, 0, 1));
  attempt.prepare.await_persistence = true;
  ASSERT_EQ(client_.deliver_prepare(attempt, 0), std::nullopt);
  client_.deliver_message(0, ExpediteVote{attempt.prepare.sequence});
  run_queued_requests();
  EXPECT_EQ(client_.get_verdict(attempt, 0), Verdict::kYes);
}

TEST_F(QueuedPrepareTest, IsRefusedAboveTheRequestMemory) {
  const Bytes data(512, 'a');
  std::optional<Verdict> verdict;
  for (uint64_t count = 0; !verdict; ++count) {
    ASSERT_LE(count * data.size(), kMaxQueuedBytes / 2);
    auto attempt = client_.create_attempt(Minitransaction().write(0, 0, data));
    verdict = client_.deliver_prepare(attempt, 0);
  }
  EXPECT_EQ(verdict, Verdict::kRefused);
  run_queued_requests();
  EXPECT_EQ(cluster_.get_statistics(0).refusal_count, 1);
}

}  // namespace
}  // namespace minitx
