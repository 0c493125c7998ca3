// Lock queues and allocation.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

using testing::ElementsAre;

class ContentionTest : public testing::Test {
 protected:
  // Returns the attempt after its prepare has reached node 0.
  ScriptedClient::Attempt start_attempt(const Minitransaction& transaction) {
    ScriptedClient::Attempt attempt = client_.create_attempt(transaction);
    // Long enough that no waiter forces an abort during the script.
    attempt.prepare.arrival_timeout_us = 1000000;
    client_.deliver_prepare(attempt, 0);
    return attempt;
  }
  void finish_attempt(ScriptedClient::Attempt& attempt) {
    other_client_.deliver_prepare(attempt, 1);
    for (const NodeId node_id : {0, 1}) other_client_.deliver_commit(attempt, node_id);
  }
  // Returns an attempt of the other client that holds locks on node 0.
  ScriptedClient::Attempt hold_locks(Minitransaction transaction, Duration arrival_timeout = 1s) {
    ScriptedClient::Attempt attempt = other_client_.create_attempt(transaction.add(1, 0, 1));
    attempt.prepare.arrival_timeout_us = arrival_timeout / 1us;
    EXPECT_EQ(other_client_.deliver_prepare(attempt, 0), Verdict::kYes);
    return attempt;
  }

  ScriptedCluster cluster_{2};
  ScriptedClient client_{cluster_, 1};
  ScriptedClient other_client_{cluster_, 2};
};

TEST_F(ContentionTest, OnlyOverlappingBitsWait) {
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().write(0, 0, "\xff", "\x01"));
  const auto disjoint = start_attempt(Minitransaction().write(0, 0, "\xff", "\x02"));
  const auto overlapping = start_attempt(Minitransaction().read(0, 0, 1));
  EXPECT_EQ(client_.get_verdict(disjoint, 0), Verdict::kCommitted);
  EXPECT_EQ(client_.get_verdict(overlapping, 0), std::nullopt);
  finish_attempt(holder);
  EXPECT_EQ(client_.get_reply(overlapping, 0).data, "\x03");
}

TEST_F(ContentionTest, YoungerVoterQueuesBehindAnOlderWaiter) {
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().write(0, 0, "a"));
  const auto wide = start_attempt(Minitransaction().write(0, 0, Bytes(4096, 'b')));
  const auto narrow = start_attempt(Minitransaction().read(0, 3000, 1).add(1, 8, 1));
  EXPECT_EQ(client_.get_verdict(narrow, 0), std::nullopt);
  finish_attempt(holder);
  EXPECT_EQ(client_.get_verdict(wide, 0), Verdict::kCommitted);
  EXPECT_EQ(client_.get_reply(narrow, 0).data, "b");
}

TEST_F(ContentionTest, WaiterForAStalledHolderDelaysNoUpdateOfUnlockedBytes) {
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().write(0, 0, "a"), 10ms);
  cluster_.pause_replication(1);
  other_client_.deliver_prepare(holder, 1);
  cluster_.persist_log(0);
  const auto wide = start_attempt(Minitransaction().read(0, 0, 4096));
  const auto queued = start_attempt(Minitransaction().write(0, 3000, "b").add(1, 8, 1));
  EXPECT_EQ(client_.get_verdict(queued, 0), std::nullopt);
  cluster_.run_for(60ms);
  EXPECT_EQ(client_.get_verdict(queued, 0), Verdict::kYes);
  const auto later = start_attempt(Minitransaction().write(0, 2000, "b").add(1, 8, 1));
  EXPECT_EQ(client_.get_verdict(later, 0), Verdict::kYes);
  EXPECT_EQ(client_.get_verdict(wide, 0), std::nullopt);
}

TEST_F(ContentionTest, WaiterForAStalledHolderDelaysNoWaiterForAHealthyOne) {
  ScriptedClient::Attempt stalled = hold_locks(Minitransaction().write(0, 0, "a"), 10ms);
  cluster_.pause_replication(1);
  other_client_.deliver_prepare(stalled, 1);
  cluster_.persist_log(0);
  const auto wide = start_attempt(Minitransaction().read(0, 0, 4096));
  cluster_.run_for(60ms);
  ScriptedClient::Attempt healthy = hold_locks(Minitransaction().write(0, 3000, "b"));
  const auto update = start_attempt(Minitransaction().write(0, 3000, "c"));
  EXPECT_EQ(client_.get_verdict(update, 0), std::nullopt);
  other_client_.deliver_revocation(healthy, 0);
  EXPECT_EQ(client_.get_verdict(update, 0), Verdict::kCommitted);
  EXPECT_EQ(client_.get_verdict(wide, 0), std::nullopt);
}

TEST_F(ContentionTest, QueuedReadsRunTogetherAheadOfTheVotersBetweenThem) {
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().add(0, 0, 'a'));
  const auto first_read = start_attempt(Minitransaction().read(0, 0, 1));
  const auto voter = start_attempt(Minitransaction().add(0, 0, 1).add(1, 8, 1));
  const auto second_read = start_attempt(Minitransaction().read(0, 0, 1));
  EXPECT_EQ(client_.get_verdict(voter, 0), std::nullopt);
  finish_attempt(holder);
  EXPECT_EQ(client_.get_verdict(voter, 0), Verdict::kYes);
  EXPECT_EQ(client_.get_reply(first_read, 0).data, "a");
  ASSERT_EQ(client_.get_verdict(second_read, 0), Verdict::kCommitted);
  EXPECT_EQ(client_.get_reply(second_read, 0).data, "a");
}

TEST_F(ContentionTest, VoterPassesTheBacklogOfSingleParticipantRequests) {
  hold_locks(Minitransaction().write(0, 8, "a"));
  constexpr uint64_t kPassLimit = Settings().max_requests_per_pass;
  constexpr uint64_t kAdderCount = kPassLimit + 10;
  std::vector<ScriptedClient::Attempt> adders;
  for (size_t index = 0; index < kAdderCount; ++index) {
    adders.push_back(client_.create_attempt(Minitransaction().add(0, 0, 1)));
  }
  auto voter = client_.create_attempt(Minitransaction().read(0, 0, 8).read(1, 0, 1));
  for (ScriptedClient::Attempt& adder : adders) client_.send_prepare(adder, 0);
  ASSERT_EQ(client_.deliver_prepare(voter, 0), Verdict::kYes);
  EXPECT_EQ(client_.get_reply(voter, 0).data, encode(kPassLimit));
  client_.deliver_prepare(voter, 1);
  client_.deliver_commit(voter, 0);
  EXPECT_EQ(cluster_.read_image(0, 0, 8), encode(kAdderCount));
}

TEST_F(ContentionTest, PassBudgetIsNotRenewedWhileEventsArePending) {
  start_attempt(Minitransaction().add(0, 8, 1));
  constexpr uint64_t kPassLimit = Settings().max_requests_per_pass;
  cluster_.get_process(0).set_pending_events(true);
  for (size_t index = 0; index < kPassLimit + 10; ++index) {
    auto adder = client_.create_attempt(Minitransaction().add(0, 0, 1));
    client_.send_prepare(adder, 0);
  }
  cluster_.deliver_messages();
  EXPECT_EQ(cluster_.read_image(0, 0, 8), encode(kPassLimit));
  cluster_.get_process(0).set_pending_events(false);
  cluster_.deliver_messages();
  EXPECT_EQ(cluster_.read_image(0, 0, 8), encode(kPassLimit + 10));
}

TEST_F(ContentionTest, LongQueueOfWaitersRunsOverSeveralPasses) {
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().read(0, 0, 8));
  constexpr uint64_t kPassLimit = Settings().max_requests_per_pass;
  constexpr uint64_t kAdderCount = 2 * kPassLimit + 10;
  for (size_t index = 0; index < kAdderCount; ++index)
    start_attempt(Minitransaction().add(0, 0, 1));
  ASSERT_EQ(other_client_.deliver_prepare(holder, 1), Verdict::kYes);
  auto reader = other_client_.create_attempt(Minitransaction().read(0, 0, 8));
  other_client_.send_commit(holder, 0);
  ASSERT_EQ(other_client_.deliver_prepare(reader, 0), Verdict::kCommitted);
  EXPECT_EQ(other_client_.get_reply(reader, 0).data, encode(kPassLimit));
  EXPECT_EQ(cluster_.read_image(0, 0, 8), encode(kAdderCount));
}

TEST_F(ContentionTest, AllocateSkipsLockedBitsAcrossManyWords) {
  constexpr uint64_t kLockedBitCount = 8 * 200 + 3;
  hold_locks(Minitransaction().allocate(0, 5, 300, kLockedBitCount));
  // Another offset, so that the search starts before the locked bits.
  const auto attempt = start_attempt(Minitransaction().allocate(0, 6, 299, 2));
  EXPECT_THAT(client_.get_reply(attempt, 0).votes[0].allocations,
              ElementsAre(kLockedBitCount - 8, kLockedBitCount - 7));
}

TEST_F(ContentionTest, AllocateSkipsLockedBits) {
  hold_locks(Minitransaction().allocate(0, 0, 1, 3));
  const auto attempt = start_attempt(Minitransaction().allocate(0, 0, 1, 2).allocate(0, 0, 1, 1));
  EXPECT_THAT(client_.get_reply(attempt, 0).votes[0].allocations, ElementsAre(3, 4, 5));
}

TEST_F(ContentionTest, AllocateWaitsForAFreeInsteadOfFailing) {
  start_attempt(Minitransaction().write(0, 0, "\xff"));
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().write(0, 0, Bytes(1, 0), "\x10"));
  const auto first = start_attempt(Minitransaction().allocate(0, 0, 1));
  const auto second = start_attempt(Minitransaction().allocate(0, 0, 1));
  finish_attempt(holder);
  EXPECT_THAT(client_.get_reply(first, 0).votes[0].allocations, ElementsAre(4));
  EXPECT_EQ(client_.get_verdict(second, 0), Verdict::kFailed);
}

TEST_F(ContentionTest, AllocatesOfAnExhaustedBitmapFailTogetherAheadOfFrees) {
  start_attempt(Minitransaction().write(0, 0, "\xff"));
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().write(0, 0, Bytes(1, 0), "\x10"));
  ScriptedClient::Attempt winner = start_attempt(Minitransaction().allocate(0, 0, 1).add(1, 0, 1));
  const auto voting_free =
      start_attempt(Minitransaction().write(0, 0, Bytes(1, 0), "\x01").add(1, 0, 1));
  const auto first_loser = start_attempt(Minitransaction().allocate(0, 0, 1).add(1, 0, 1));
  const auto second_loser = start_attempt(Minitransaction().allocate(0, 0, 1));
  finish_attempt(holder);
  ASSERT_EQ(client_.get_verdict(winner, 0), Verdict::kYes);
  const auto local_free = start_attempt(Minitransaction().write(0, 0, Bytes(1, 0), "\x02"));
  const auto late_allocate = start_attempt(Minitransaction().allocate(0, 0, 1));
  EXPECT_EQ(client_.get_verdict(voting_free, 0), std::nullopt);
  EXPECT_EQ(client_.get_verdict(local_free, 0), std::nullopt);

  client_.deliver_prepare(winner, 1);
  client_.deliver_commit(winner, 0);
  EXPECT_EQ(client_.get_verdict(first_loser, 0), Verdict::kFailed);
  EXPECT_EQ(client_.get_verdict(second_loser, 0), Verdict::kFailed);
  EXPECT_EQ(client_.get_verdict(voting_free, 0), Verdict::kYes);
  EXPECT_EQ(client_.get_verdict(local_free, 0), Verdict::kCommitted);
  EXPECT_EQ(client_.get_verdict(late_allocate, 0), Verdict::kFailed);
}

TEST_F(ContentionTest, AllocateBehindAStalledHolderStopsDelayingFrees) {
  start_attempt(Minitransaction().write(0, 0, "\xff"));
  ScriptedClient::Attempt holder =
      hold_locks(Minitransaction().write(0, 0, Bytes(1, 0), "\x10"), 10ms);
  cluster_.pause_replication(1);
  other_client_.deliver_prepare(holder, 1);
  const auto allocate = start_attempt(Minitransaction().allocate(0, 0, 1, 2));
  const auto free = start_attempt(Minitransaction().write(0, 0, Bytes(1, 0), "\x02"));
  EXPECT_EQ(client_.get_verdict(free, 0), std::nullopt);
  cluster_.run_for(100ms);
  EXPECT_EQ(client_.get_verdict(free, 0), Verdict::kCommitted);
  EXPECT_EQ(client_.get_verdict(allocate, 0), std::nullopt);
}

TEST_F(ContentionTest, AllocateWithEnoughBitsDoesNotPassAWaitingRead) {
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().write(0, 1, "a"));
  const auto read = start_attempt(Minitransaction().read(0, 0, 2));
  const auto allocate = start_attempt(Minitransaction().allocate(0, 0, 1).add(1, 0, 1));
  EXPECT_EQ(client_.get_verdict(allocate, 0), std::nullopt);
  finish_attempt(holder);
  EXPECT_EQ(client_.get_reply(read, 0).data, Bytes("\0a", 2));
  EXPECT_EQ(client_.get_verdict(allocate, 0), Verdict::kYes);
}

TEST_F(ContentionTest, LaterAllocatesDoNotStarveAFreeInTwoBitmaps) {
  start_attempt(Minitransaction().write(0, 0, "\xff\xff"));
  const auto start_shortage = [&](uint64_t offset) {
    auto holder = hold_locks(Minitransaction().write(0, offset, Bytes(1, 0), "\x10"));
    start_attempt(Minitransaction().allocate(0, offset, 1, 3));
    return holder;
  };
  std::deque<ScriptedClient::Attempt> holders;
  holders.push_back(start_shortage(0));
  const auto free = start_attempt(Minitransaction().write(0, 0, Bytes(2, 0), "\x01\x01"));
  for (size_t index = 1; index <= 100; ++index) {
    holders.push_back(start_shortage(index % 2));
    finish_attempt(holders[index - 1]);
  }
  EXPECT_EQ(client_.get_verdict(free, 0), Verdict::kCommitted);
}

TEST_F(ContentionTest, AllocatesWithLockedComparesDoNotStarveAFree) {
  start_attempt(Minitransaction().write(0, 0, "\xff"));
  const auto start_shortage = [&](uint64_t compare_offset) {
    auto holder = hold_locks(Minitransaction().write(0, compare_offset, encode(0)));
    start_attempt(Minitransaction().compare(0, compare_offset, encode(0)).allocate(0, 0, 1));
    return holder;
  };
  std::deque<ScriptedClient::Attempt> holders;
  holders.push_back(start_shortage(8));
  const auto free = start_attempt(Minitransaction().write(0, 0, Bytes(1, 0), "\x01"));
  for (size_t index = 1; index <= 100; ++index) {
    holders.push_back(start_shortage(8 + 8 * index));
    finish_attempt(holders[index - 1]);
  }
  EXPECT_EQ(client_.get_verdict(free, 0), Verdict::kCommitted);
}

TEST_F(ContentionTest, MuchYoungerAllocateDoesNotJoinABatch) {
  start_attempt(Minitransaction().write(0, 0, "\x7f"));
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().allocate(0, 0, 1));
  const auto leader = start_attempt(Minitransaction().allocate(0, 0, 1));
  start_attempt(Minitransaction().write(0, 0, Bytes(1, 0), "\x01"));
  auto younger = client_.create_attempt(Minitransaction().allocate(0, 0, 1));
  younger.prepare.start_time += 2s;
  ASSERT_EQ(client_.deliver_prepare(younger, 0), std::nullopt);
  finish_attempt(holder);
  EXPECT_EQ(client_.get_verdict(leader, 0), Verdict::kFailed);
  EXPECT_EQ(client_.get_verdict(younger, 0), Verdict::kCommitted);
}

TEST_F(ContentionTest, BatchDoesNotWaitForAReadThatAnotherRangeBlocks) {
  start_attempt(Minitransaction().write(0, 0, "\x7f"));
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().allocate(0, 0, 1));
  hold_locks(Minitransaction().write(0, 1, "a"));
  const auto read = start_attempt(Minitransaction().read(0, 0, 2));
  const auto allocate = start_attempt(Minitransaction().allocate(0, 0, 1));
  const auto free = start_attempt(Minitransaction().write(0, 0, Bytes(1, 0), "\x01"));
  finish_attempt(holder);
  EXPECT_EQ(client_.get_verdict(read, 0), std::nullopt);
  EXPECT_EQ(client_.get_verdict(allocate, 0), Verdict::kFailed);
  EXPECT_EQ(client_.get_verdict(free, 0), Verdict::kCommitted);
}

TEST_F(ContentionTest, DeadlockThroughABatchEndsBeforeTheStallLimit) {
  start_attempt(Minitransaction().write(0, 0, "\xff"));
  ScriptedClient::Attempt holder = hold_locks(Minitransaction().write(0, 0, Bytes(1, 0), "\x30"));
  start_attempt(Minitransaction().allocate(0, 0, 1));
  auto free = start_attempt(Minitransaction().write(0, 0, Bytes(1, 0), "\x01").write(1, 8, "f"));
  auto winner = start_attempt(Minitransaction().allocate(0, 0, 1).write(1, 8, "w"));
  start_attempt(Minitransaction().allocate(0, 0, 1));
  finish_attempt(holder);
  ASSERT_EQ(client_.get_verdict(winner, 0), Verdict::kYes);
  client_.send_prepare(free, 1);
  client_.send_prepare(winner, 1);
  cluster_.run_for(5ms);
  EXPECT_EQ(client_.get_verdict(winner, 1), Verdict::kAborted);
  EXPECT_EQ(client_.get_verdict(free, 0), Verdict::kYes);
}

TEST_F(ContentionTest, AllocationResultIsStoredOnAnotherParticipant) {
  start_attempt(Minitransaction().write(0, 0, "\x1f"));
  const AllocationReference reference{.data_offset = 1, .width = 1, .base = 'a', .scale = 2};
  client_.execute_transaction(
      Minitransaction().allocate(0, 0, 1).write(1, 0, "<?>", {}, {&reference, 1}));
  EXPECT_EQ(cluster_.read_image(1, 0, 3), "<k>");
}

TEST_F(ContentionTest, WaiterReleasesAVoteThatAwaitsPersistence) {
  ScriptedClient::Attempt holder =
      other_client_.create_attempt(Minitransaction().write(0, 0, "a").write(1, 0, "a"));
  holder.prepare.await_persistence = true;
  EXPECT_EQ(other_client_.deliver_prepare(holder, 0), std::nullopt);
  start_attempt(Minitransaction().read(0, 0, 1));
  EXPECT_EQ(other_client_.get_verdict(holder, 0), Verdict::kYes);
}

}  // namespace
}  // namespace minitx
