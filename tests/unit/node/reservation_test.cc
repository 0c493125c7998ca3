// The reservation steps of single prepares.
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

using Attempt = ScriptedClient::Attempt;

class ReservationTest : public testing::Test {
 protected:
  // Returns the attempt after its prepare has reached node 0.
  Attempt start_attempt(const Minitransaction& transaction,
                        ReservationStep step = ReservationStep::kNone) {
    Attempt attempt = client_.create_attempt(transaction);
    attempt.prepare.reservation_step = step;
    client_.deliver_prepare(attempt, 0);
    return attempt;
  }
  // The compare fails, so the attempt keeps its reservation.
  Attempt request_first_byte() {
    return start_attempt(Minitransaction().compare(0, 0, "x").write(0, 0, "y"),
                         ReservationStep::kAcquireAndUse);
  }
  std::optional<Verdict> use_reservation(const Attempt& request) {
    Attempt attempt = client_.create_attempt(Minitransaction().write(0, 0, "u"));
    attempt.prepare.start_time = request.prepare.start_time;
    attempt.prepare.reservation_step = ReservationStep::kUse;
    return client_.deliver_prepare(attempt, 0);
  }
  std::optional<Verdict> write_first_byte() {
    return get_verdict(start_attempt(Minitransaction().write(0, 0, "w")));
  }
  std::optional<Verdict> get_verdict(const Attempt& attempt) const {
    return client_.get_verdict(attempt, 0);
  }

  ScriptedCluster cluster_{2};
  ScriptedClient client_{cluster_, 1};
};

TEST_F(ReservationTest, RejectsYoungerUpdatesButNotReadsOrFailedCompares) {
  const Attempt request = request_first_byte();
  ASSERT_EQ(get_verdict(request), Verdict::kFailed);
  EXPECT_EQ(write_first_byte(), Verdict::kReserved);
  EXPECT_EQ(get_verdict(start_attempt(Minitransaction().add(0, 0, 1).add(1, 0, 1))),
            Verdict::kReserved);
  EXPECT_EQ(cluster_.get_statistics(0).lock_count, 0);
  EXPECT_EQ(get_verdict(start_attempt(Minitransaction().read(0, 0, 1))), Verdict::kCommitted);
  const Attempt failure = start_attempt(Minitransaction().compare(0, 0, "z").write(0, 0, "z"));
  ASSERT_EQ(get_verdict(failure), Verdict::kFailed);
  EXPECT_EQ(client_.get_reply(failure, 0).reservation_queues.size(), 1);
  EXPECT_EQ(use_reservation(request), Verdict::kCommitted);
  EXPECT_EQ(write_first_byte(), Verdict::kCommitted);
}

// A client reserves only a byte that it compares, and would otherwise stay the youngest.
TEST_F(ReservationTest, RejectionNamesAByteOfTheRejectedUpdate) {
  start_attempt(Minitransaction().compare(0, 0, Bytes(1024, 0)), ReservationStep::kAcquire);
  const Attempt update = start_attempt(Minitransaction().write(0, 512, "w"));
  ASSERT_EQ(get_verdict(update), Verdict::kReserved);
  EXPECT_EQ(decode<uint64_t>(client_.get_reply(update, 0).data), 512);
}

TEST_F(ReservationTest, OlderUpdatePasses) {
  const Attempt request = request_first_byte();
  Attempt older = client_.create_attempt(Minitransaction().write(0, 0, "o"));
  older.prepare.start_time = request.prepare.start_time - 1us;
  EXPECT_EQ(client_.deliver_prepare(older, 0), Verdict::kCommitted);
}

TEST_F(ReservationTest, NextRequestSeesTheBytesOfItsPredecessor) {
  const Attempt first = request_first_byte();
  const Attempt second = request_first_byte();
  const Attempt third = request_first_byte();
  EXPECT_EQ(get_verdict(second), std::nullopt);
  use_reservation(first);
  ASSERT_EQ(get_verdict(second), Verdict::kFailed);
  EXPECT_EQ(client_.get_reply(second, 0).data, "u");
  EXPECT_EQ(get_verdict(third), std::nullopt);
}

TEST_F(ReservationTest, UpdatesWithoutACompareLeaveTheQueueTogether) {
  const Attempt request = request_first_byte();
  const Attempt first = start_attempt(Minitransaction().add(0, 0, 1), ReservationStep::kWait);
  const Attempt second = start_attempt(Minitransaction().add(0, 0, 1), ReservationStep::kWait);
  EXPECT_EQ(get_verdict(first), std::nullopt);
  use_reservation(request);
  EXPECT_EQ(get_verdict(first), Verdict::kCommitted);
  EXPECT_EQ(get_verdict(second), Verdict::kCommitted);
}

TEST_F(ReservationTest, MatchingRequestKeepsOnlyItsCompares) {
  const Attempt request = start_attempt(Minitransaction().compare(0, 0, Bytes(2, 0)).read(0, 8, 8),
                                        ReservationStep::kAcquire);
  ASSERT_EQ(get_verdict(request), Verdict::kCommitted);
  EXPECT_EQ(get_verdict(start_attempt(Minitransaction().write(0, 1, "w"))), Verdict::kReserved);
  EXPECT_EQ(get_verdict(start_attempt(Minitransaction().add(0, 8, 1))), Verdict::kCommitted);
}

TEST_F(ReservationTest, ExtensionBlocksTheQueueOfAnotherNode) {
  const Attempt extension =
      start_attempt(Minitransaction().read(0, 0, 8), ReservationStep::kExtend);
  const Attempt request = request_first_byte();
  EXPECT_EQ(get_verdict(request), std::nullopt);
  use_reservation(extension);
  EXPECT_EQ(get_verdict(request), Verdict::kFailed);
}

TEST_F(ReservationTest, AbandonedReservationExpires) {
  request_first_byte();
  const Attempt next = request_first_byte();
  cluster_.run_for(5ms);
  EXPECT_EQ(get_verdict(next), Verdict::kFailed);
  cluster_.run_for(4ms);
  EXPECT_EQ(write_first_byte(), Verdict::kCommitted);
}

TEST_F(ReservationTest, SilentClientBlocksTheRangeForOneReservationOnly) {
  for (int count = 0; count < 31; ++count) request_first_byte();
  const Attempt last = request_first_byte();
  cluster_.run_for(10ms);
  EXPECT_EQ(get_verdict(last), Verdict::kAborted);
  EXPECT_EQ(write_first_byte(), Verdict::kCommitted);
}

TEST_F(ReservationTest, LateUseLengthensTheNextReservationOfThatNameUpToALimit) {
  const Attempt request = request_first_byte();
  cluster_.run_for(90ms);
  use_reservation(request);
  Attempt repeated = client_.create_attempt(Minitransaction().compare(0, 0, "x"));
  repeated.prepare.start_time = request.prepare.start_time;
  repeated.prepare.reservation_step = ReservationStep::kAcquire;
  ASSERT_EQ(client_.deliver_prepare(repeated, 0), Verdict::kFailed);
  cluster_.run_for(99ms);
  EXPECT_EQ(write_first_byte(), Verdict::kReserved);
  cluster_.run_for(2ms);
  EXPECT_EQ(write_first_byte(), Verdict::kCommitted);
}

TEST_F(ReservationTest, RevokedRequestLeavesTheQueue) {
  const Attempt request = request_first_byte();
  EXPECT_EQ(client_.deliver_revocation(request_first_byte(), 0), Verdict::kAborted);
  use_reservation(request);
  EXPECT_EQ(write_first_byte(), Verdict::kCommitted);
}

TEST_F(ReservationTest, QueuedStepNeedsOneParticipantAndAnOffsetInsideTheNode) {
  EXPECT_EQ(get_verdict(
                start_attempt(Minitransaction().add(0, 0, 1).add(1, 0, 1), ReservationStep::kWait)),
            Verdict::kRefused);
  Attempt attempt = client_.create_attempt(Minitransaction().read(0, 0, 1));
  attempt.prepare.reservation_step = ReservationStep::kAcquire;
  attempt.prepare.reservation_queue.offset = kScriptedNodeBytes;
  EXPECT_EQ(client_.deliver_prepare(attempt, 0), Verdict::kRefused);
}

}  // namespace
}  // namespace minitx
