// Prepares that wait for RunPrepare.
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

constexpr uint64_t kNodeBytes = uint64_t{8} << 20;

class DeferredPrepareTest : public testing::Test {
 protected:
  ScriptedClient::Attempt create_deferred_attempt(Minitransaction transaction) {
    ScriptedClient::Attempt attempt = client_.create_attempt(transaction.add(1, 0, 1));
    attempt.prepare.may_defer = true;
    return attempt;
  }

  ScriptedCluster cluster_{2, kNodeBytes};
  ScriptedClient client_{cluster_, 1};
};

TEST_F(DeferredPrepareTest, HoldsNoLockAndIsEvaluatedWhenItRuns) {
  auto attempt = create_deferred_attempt(Minitransaction().compare(0, 0, "b").write(0, 0, "a"));
  ASSERT_EQ(client_.deliver_prepare(attempt, 0), Verdict::kReceived);
  EXPECT_EQ(client_.execute_transaction(Minitransaction().write(0, 0, "b")), Verdict::kCommitted);
  client_.deliver_message(0, RunPrepare{attempt.prepare.sequence});
  EXPECT_EQ(client_.get_verdict(attempt, 0), Verdict::kYes);
}

TEST_F(DeferredPrepareTest, DoesNotRunAfterItsRevocation) {
  auto attempt = create_deferred_attempt(Minitransaction().write(0, 0, "a"));
  ASSERT_EQ(client_.deliver_prepare(attempt, 0), Verdict::kReceived);
  ASSERT_EQ(client_.deliver_revocation(attempt, 0), Verdict::kAborted);
  client_.deliver_message(0, RunPrepare{attempt.prepare.sequence});
  EXPECT_EQ(client_.get_verdict(attempt, 0), Verdict::kAborted);
}

TEST_F(DeferredPrepareTest, RunsAtOnceAboveAQuarterOfTheRequestMemory) {
  std::optional<Verdict> verdict = Verdict::kReceived;
  for (uint64_t count = 0; verdict == Verdict::kReceived; ++count) {
    ASSERT_LE(count * kNodeBytes, Settings().max_queued_request_bytes / 4);
    auto attempt = create_deferred_attempt(Minitransaction().read(0, 0, kNodeBytes));
    verdict = client_.deliver_prepare(attempt, 0);
  }
  EXPECT_NE(verdict, Verdict::kRefused);
}

}  // namespace
}  // namespace minitx
