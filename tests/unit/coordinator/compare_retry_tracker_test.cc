#include "coordinator/compare_retry_tracker.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "coordinator/reservation_steps.h"
#include "simulated_env/process.h"

namespace minitx {
namespace {

// A loop over a byte of node 1, in an update that also compares and writes node 0.
class CompareRetryTrackerTest : public testing::Test {
 protected:
  Transaction& start_transaction(ByteView expected, SessionId session_id = 1) {
    Minitransaction items;
    items.compare(0, 0, "-", "\x0f").compare(1, 0, expected).write(0, 0, "x");
    items.write(1, written_offset_, "x");
    Transaction& transaction = transactions_.emplace_back(process_);
    const std::vector<NodeConfig> nodes(2, {.size_bytes = 4096});
    EXPECT_TRUE(transaction.plan.assign_transaction(items, nodes).ok());
    now_ += 1ms;
    transaction.session_id = session_id;
    transaction.start_time = now_.time_since_epoch();
    tracker_.classify_transaction(transaction, failed_hashes_[session_id], now_);
    return transaction;
  }
  // Returns whether another attempt follows.
  bool finish_attempt(Transaction& transaction, TransactionResult result) {
    transaction.result = std::move(result);
    if (advance_reservation(transaction)) return true;
    tracker_.record_result(transaction, failed_hashes_[transaction.session_id], now_);
    return false;
  }
  bool fail_attempt(Transaction& transaction, bool has_queue = false) {
    if (has_queue) transaction.reservation.recent_queue = {1, 0};
    return finish_attempt(transaction, {.failed_compares = {{1, "?"}}});
  }
  // Returns a transaction that has failed with a reservation, and shown "c".
  Transaction& acquire_reservation() {
    fail_attempt(start_transaction("a"), true);
    Transaction& transaction = start_transaction("b");
    EXPECT_EQ(transaction.reservation.step, ReservationStep::kAcquire);
    EXPECT_TRUE(finish_attempt(transaction, {.committed = true}));
    EXPECT_EQ(transaction.reservation.step, ReservationStep::kExtend);
    // The first byte differs only outside the mask.
    EXPECT_FALSE(finish_attempt(transaction, {.committed = true, .reads = {"=", "c"}}));
    return transaction;
  }
  ReservationStep get_first_step(ByteView expected, SessionId session_id = 1) {
    return start_transaction(expected, session_id).reservation.step;
  }

  SimulatedWorld world_{1};
  SimulatedProcess process_{world_, "client"};
  CompareRetryTracker tracker_;
  std::deque<Transaction> transactions_;
  std::map<SessionId, uint64_t> failed_hashes_;
  TimePoint now_;
  uint64_t written_offset_ = 0;  // On node 1.
};

TEST_F(CompareRetryTrackerTest, AnUnmodifiedRangeCausesARequestOnlyIfItChangesAgain) {
  written_offset_ = 8;
  // Two operations of one client have the same stale copy.
  fail_attempt(start_transaction("a"), true);
  fail_attempt(start_transaction("a"), true);
  Transaction& retry = start_transaction("b");
  EXPECT_EQ(retry.reservation.step, ReservationStep::kNone);
  fail_attempt(retry);
  EXPECT_EQ(get_first_step("c"), ReservationStep::kAcquire);
}

TEST_F(CompareRetryTrackerTest, OnlyTheSecondIsolatedFailureCausesARequest) {
  fail_attempt(start_transaction("a"));
  Transaction& retry = start_transaction("b");
  EXPECT_EQ(retry.reservation.step, ReservationStep::kNone);
  fail_attempt(retry);
  EXPECT_EQ(get_first_step("c"), ReservationStep::kAcquire);
}

TEST_F(CompareRetryTrackerTest, PollsAndSlowRetriesRequestNothing) {
  fail_attempt(start_transaction("a", 1), true);
  EXPECT_EQ(get_first_step("a", 2), ReservationStep::kNone);
  Transaction& other_poll = start_transaction("a", 2);
  fail_attempt(other_poll, true);
  EXPECT_EQ(get_first_step("a", 1), ReservationStep::kNone);
  now_ += 25ms;
  EXPECT_EQ(get_first_step("b"), ReservationStep::kNone);
}

TEST_F(CompareRetryTrackerTest, ReadOfAllComparesBecomesTheFailureOfTheUpdate) {
  const Transaction& transaction = acquire_reservation();
  EXPECT_TRUE(transaction.plan.is_update());
  EXPECT_FALSE(transaction.result.committed);
  ASSERT_EQ(transaction.result.failed_compares.size(), 1);
  EXPECT_EQ(transaction.result.failed_compares[0].index, 1);
  EXPECT_EQ(transaction.result.failed_compares[0].actual, "c");
}

TEST_F(CompareRetryTrackerTest, AnotherSessionUsesTheReservationOnlyWithTheCurrentBytes) {
  const Duration start_time = acquire_reservation().start_time;
  EXPECT_EQ(get_first_step("z", 2), ReservationStep::kAcquire);
  const Transaction& retry = start_transaction("c", 3);
  EXPECT_EQ(retry.reservation.step, ReservationStep::kUse);
  EXPECT_EQ(retry.start_time, start_time);
}

TEST_F(CompareRetryTrackerTest, OvertakenRetryQueuesAgainWithItsStartTime) {
  const Duration start_time = acquire_reservation().start_time;
  Transaction& retry = start_transaction("c");
  EXPECT_TRUE(fail_attempt(retry));
  EXPECT_EQ(retry.reservation.step, ReservationStep::kAcquire);
  EXPECT_EQ(retry.start_time, start_time);
}

TEST_F(CompareRetryTrackerTest, LoopRequestsReservationsUntilOneIsNotNeeded) {
  acquire_reservation();
  finish_attempt(start_transaction("c"), {.committed = true});
  Transaction& next = start_transaction("d");
  ASSERT_EQ(next.reservation.step, ReservationStep::kAcquire);
  EXPECT_TRUE(finish_attempt(next, {.committed = true}));
  EXPECT_TRUE(finish_attempt(next, {.committed = true, .reads = {"-", "d"}}));
  EXPECT_EQ(next.reservation.step, ReservationStep::kUse);
  EXPECT_FALSE(finish_attempt(next, {.committed = true}));
  EXPECT_EQ(get_first_step("e"), ReservationStep::kNone);
}

}  // namespace
}  // namespace minitx
