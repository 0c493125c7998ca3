#include "coordinator/compare_streak.h"

#include <gtest/gtest.h>

namespace minitx {
namespace {

// A loop over a byte of node 1, in an update that also compares and writes node 0.
class CompareStreakTest : public testing::Test {
 protected:
  CompareStreak::Retry start_attempt(ByteView expected) {
    Minitransaction transaction;
    transaction.compare(0, 0, "-").compare(1, 0, expected).compare(1, 8, "-");
    transaction.write(0, 0, "x").write(1, 0, "x");
    const std::vector<NodeConfig> nodes(2, {.size_bytes = 4096});
    EXPECT_TRUE(plan_.assign_transaction(transaction, nodes).ok());
    now_ += 1ms;
    return retry_ = streak_.classify_transaction(plan_, now_, now_.time_since_epoch());
  }
  void fail_attempt(Contention contention) {
    streak_.record_result(plan_.get_transaction(), {.failed_compares = {{.index = 1}}}, retry_,
                          contention, now_);
  }
  void commit_attempt() {
    streak_.record_result(plan_.get_transaction(), {.committed = true}, retry_, {}, now_);
  }

  CompareStreak streak_;
  TransactionPlan plan_;
  CompareStreak::Retry retry_;
  TimePoint now_;
};

TEST_F(CompareStreakTest, RetryOfAnIsolatedFailureNeedsNoTurnRequest) {
  EXPECT_FALSE(start_attempt("a").is_retry);
  fail_attempt(Contention::kNone);
  EXPECT_FALSE(start_attempt("a").is_retry);
  EXPECT_TRUE(start_attempt("b").is_retry);
  EXPECT_FALSE(retry_.needs_turn_request);
  commit_attempt();
  EXPECT_FALSE(start_attempt("c").is_retry);
}

TEST_F(CompareStreakTest, ContendedLoopRequestsTurnsUntilOneIsNotNeeded) {
  const Duration start_time = start_attempt("a").start_time;
  fail_attempt(Contention::kQueued);
  EXPECT_TRUE(start_attempt("b").needs_turn_request);
  fail_attempt(Contention::kReserved);
  EXPECT_TRUE(start_attempt("c").has_turn);
  EXPECT_FALSE(retry_.needs_turn_request);
  EXPECT_EQ(retry_.start_time, start_time);
  commit_attempt();

  EXPECT_TRUE(start_attempt("d").needs_turn_request);
  EXPECT_GT(retry_.start_time, start_time);
  commit_attempt();
  EXPECT_FALSE(start_attempt("e").is_retry);
}

TEST_F(CompareStreakTest, FailedTurnRequestNamesTheCompareOfTheWholeUpdate) {
  start_attempt("a");
  fail_attempt(Contention::kQueued);
  start_attempt("b");
  const TransactionPlan request = streak_.create_turn_request(plan_);
  ASSERT_EQ(request.get_shares().size(), 1);
  EXPECT_EQ(request.get_shares()[0].node_id, 1);
  EXPECT_FALSE(request.is_update());
  TransactionResult result;
  ASSERT_TRUE(request.fill_failure(request.get_shares()[0], {.failed_positions = {0}, .data = "b"},
                                   result));
  EXPECT_EQ(result.failed_compares.at(0).index, 1);
}

TEST_F(CompareStreakTest, TurnCoversTheOtherComparesOfItsNodeOnlyAfterRepeatedFailures) {
  std::vector<size_t> item_counts;
  start_attempt("a");
  for (const char* expected : {"b", "c", "d", "e", "f"}) {
    fail_attempt(Contention::kQueued);
    start_attempt(expected);
    item_counts.push_back(streak_.create_turn_request(plan_).get_transaction().get_items().size());
  }
  EXPECT_EQ(item_counts, (std::vector<size_t>{1, 1, 1, 1, 2}));
}

}  // namespace
}  // namespace minitx
