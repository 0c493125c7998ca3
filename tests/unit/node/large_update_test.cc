// No early result is undurable while a large update occupies the primary (P4).
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

TEST(LargeUpdateTest, RunsAfterEarlyResultsArePersistedAndWithholdsNewOnes) {
  constexpr uint64_t kUpdateBytes = uint64_t{5} << 20;
  ScriptedCluster cluster(1, 2 * kUpdateBytes);
  ScriptedClient client(cluster, 1);
  const auto allows_early_result = [&] {
    auto attempt = client.create_attempt(Minitransaction().add(0, 0, 1));
    EXPECT_EQ(client.deliver_prepare(attempt, 0), Verdict::kCommitted);
    return get_oldest_origin_time(client.get_reply(attempt, 0).vector) >=
           client.get_time() - kSpeculationLimit;
  };
  ASSERT_TRUE(allows_early_result());
  auto large = client.create_attempt(Minitransaction().write(0, 8, Bytes(kUpdateBytes, 'a')));
  EXPECT_EQ(client.deliver_prepare(large, 0), std::nullopt);
  EXPECT_FALSE(allows_early_result());
  cluster.persist_log(0);
  EXPECT_EQ(client.get_verdict(large, 0), Verdict::kCommitted);
  EXPECT_FALSE(allows_early_result());
  cluster.persist_log(0);
  EXPECT_TRUE(allows_early_result());
}

TEST(LargeUpdateTest, RequestWithManyItemsRunsAfterEarlyResultsArePersisted) {
  for (const bool is_update : {true, false}) {
    ScriptedCluster cluster(1, 36 << 20);
    ScriptedClient client(cluster, 1);
    auto early = client.create_attempt(Minitransaction().add(0, 0, 1));
    ASSERT_EQ(client.deliver_prepare(early, 0), Verdict::kCommitted);
    Minitransaction transaction;
    for (uint64_t index = 1; index <= 9000; ++index) {
      is_update ? transaction.allocate(0, 4096 * index, 8) : transaction.read(0, 4096 * index, 8);
    }
    auto large = client.create_attempt(transaction);
    EXPECT_EQ(client.deliver_prepare(large, 0), std::nullopt) << "is_update=" << is_update;
    cluster.persist_log(0);
    EXPECT_EQ(client.get_verdict(large, 0), Verdict::kCommitted);
  }
}

TEST(LargeUpdateTest, ReadWithManyItemsRunsAlthoughNothingIsPersisted) {
  ScriptedCluster cluster(1, 36 << 20);
  ScriptedClient client(cluster, 1);
  ASSERT_EQ(client.execute_transaction(Minitransaction().add(0, 0, 1)), Verdict::kCommitted);
  Minitransaction transaction;
  for (uint64_t index = 1; index <= 9000; ++index) transaction.read(0, 4096 * index, 8);
  auto read = client.create_attempt(transaction);
  client.deliver_prepare(read, 0);
  cluster.run_for(250ms);
  EXPECT_EQ(client.get_verdict(read, 0), Verdict::kCommitted);
}

TEST(LargeReadTest, RunsAfterItsAnnouncementHasLeft) {
  constexpr uint32_t kReadBytes = 16 << 20;
  ScriptedCluster cluster(1, kReadBytes);
  ScriptedClient client(cluster, 1);
  cluster.persist_log(0);
  cluster.get_log(0).set_unsent_announcement(true);
  auto read = client.create_attempt(Minitransaction().read(0, 0, kReadBytes));
  EXPECT_EQ(client.deliver_prepare(read, 0), std::nullopt);
  EXPECT_EQ(cluster.get_log(0).get_announced_bytes(), kReadBytes);
  cluster.get_log(0).set_unsent_announcement(false);
  cluster.persist_log(0);
  EXPECT_EQ(client.get_verdict(read, 0), Verdict::kCommitted);
}

class WriteBurstTest : public testing::Test {
 protected:
  // Returns whether the update commits, and its result may be given early.
  bool allows_early_result(size_t byte_count, bool awaits_persistence = false) {
    auto attempt =
        client_.create_attempt(Minitransaction().write(0, offset_, Bytes(byte_count, 'a')));
    offset_ += byte_count;
    attempt.prepare.await_persistence = awaits_persistence;
    return client_.deliver_prepare(attempt, 0) == Verdict::kCommitted &&
           get_oldest_origin_time(client_.get_reply(attempt, 0).vector) >=
               client_.get_time() - kSpeculationLimit;
  }

  ScriptedCluster cluster_{1, 16 << 20};
  ScriptedClient client_{cluster_, 1};
  uint64_t offset_ = 0;
};

TEST_F(WriteBurstTest, EarlyResultsCoverFewUnpersistedBytes) {
  int early_count = 0;
  for (int count = 0; count < 12; ++count) early_count += allows_early_result(1 << 20);
  EXPECT_GT(early_count, 0);
  EXPECT_LE(early_count, 4);
}

TEST_F(WriteBurstTest, SmallUpdatesCountTowardTheBacklog) {
  int early_count = 0;
  for (int count = 0; count < 400; ++count) early_count += allows_early_result(16'000);
  EXPECT_GT(early_count, 0);
  EXPECT_LE(early_count, 263);
}

TEST_F(WriteBurstTest, SmallUpdatesWaitUntilTheEarlyResultsArePersisted) {
  for (int count = 0; count < 340; ++count) allows_early_result(16'000);
  auto attempt = client_.create_attempt(Minitransaction().add(0, 0, 1));
  EXPECT_NE(client_.deliver_prepare(attempt, 0), Verdict::kCommitted);
  cluster_.persist_log(0);
  EXPECT_EQ(client_.get_reply(attempt, 0).verdict, Verdict::kCommitted);
}

TEST_F(WriteBurstTest, LoggedReadsCountTowardTheBacklog) {
  for (int count = 0; count < 3; ++count) {
    auto attempt = client_.create_attempt(Minitransaction().add(0, 0, 1).read(0, 0, 3 << 19));
    client_.deliver_prepare(attempt, 0);
  }
  EXPECT_FALSE(allows_early_result(8));
}

TEST_F(WriteBurstTest, NoEarlyResultFollowsABacklogOfDurableWrites) {
  for (int count = 0; count < 12; ++count) allows_early_result(1 << 20, true);
  EXPECT_FALSE(allows_early_result(8));
  // The first call resumes the paused writes.
  for (int count = 0; count < 2; ++count) cluster_.persist_log(0);
  EXPECT_TRUE(allows_early_result(8));
}

TEST_F(WriteBurstTest, BacklogTooSmallForAPauseEndsWithOneSync) {
  for (int count = 0; count < 9; ++count) allows_early_result(512 << 10, true);
  EXPECT_FALSE(allows_early_result(8));
  EXPECT_EQ(cluster_.get_statistics(0).commit_count, 10);
  cluster_.persist_log(0);
  EXPECT_TRUE(allows_early_result(8));
}

TEST(LogBacklogTest, WritesThatWaitedForALockPauseToo) {
  constexpr size_t kWriteBytes = 512 << 10;
  ScriptedCluster cluster(2, 1 << 20);
  ScriptedClient client(cluster, 1);
  auto holder = client.create_attempt(Minitransaction().write(0, 0, "a").write(1, 0, "a"));
  holder.prepare.arrival_timeout_us = 1s / 1us;
  ASSERT_EQ(client.deliver_prepare(holder, 0), Verdict::kYes);
  for (int count = 0; count < 20; ++count) {
    auto waiter = client.create_attempt(Minitransaction().write(0, 0, Bytes(kWriteBytes, 'b')));
    ASSERT_EQ(client.deliver_prepare(waiter, 0), std::nullopt);
  }
  client.deliver_revocation(holder, 0);
  EXPECT_GT(cluster.get_statistics(0).commit_count, 0);
  EXPECT_LE(cluster.get_statistics(0).commit_count * kWriteBytes, 5 << 20);
}

TEST(LogBacklogTest, VotesLeaveRoomForTheirCommitRecords) {
  ScriptedCluster cluster(2, 4 << 20);
  ScriptedClient client(cluster, 1);
  int vote_count = 0;
  for (uint64_t index = 0; index < 4; ++index) {
    auto attempt = client.create_attempt(
        Minitransaction().write(0, index << 20, Bytes(1 << 20, 'a')).add(1, 0, 1));
    vote_count += client.deliver_prepare(attempt, 0) == Verdict::kYes;
  }
  EXPECT_EQ(vote_count, 3);
}

TEST(LogBacklogTest, VotesOfZerosCountTheirUnpackedSize) {
  constexpr uint64_t kWriteBytes = 15'000;
  ScriptedCluster cluster(2, 8 << 20);
  ScriptedClient client(cluster, 1);
  uint64_t vote_count = 0;
  for (uint64_t index = 0; index < 400; ++index) {
    auto attempt = client.create_attempt(
        Minitransaction().write(0, index * kWriteBytes, Bytes(kWriteBytes, 0)).add(1, 0, 1));
    vote_count += client.deliver_prepare(attempt, 0) == Verdict::kYes;
  }
  EXPECT_GT(vote_count, 0);
  EXPECT_LE(vote_count * kWriteBytes, 5 << 20);
}

class OpenVoteBacklogTest : public testing::Test {
 protected:
  static constexpr uint64_t kWriteBytes = 1 << 20;

  void add_persisted_vote(Minitransaction update) {
    auto& attempt = attempts_.emplace_back(client_.create_attempt(update.add(1, 0, 1)));
    for (const NodeId node_id : {0, 1}) {
      ASSERT_EQ(client_.deliver_prepare(attempt, node_id), Verdict::kYes);
    }
    cluster_.persist_log(0);
  }
  Minitransaction create_write(uint64_t byte_count) {
    offset_ += byte_count;
    return Minitransaction().write(0, offset_ - byte_count, Bytes(byte_count, 'a'));
  }
  // Requires that the write commits at once.
  bool allows_early_result(uint64_t byte_count = 8) {
    auto attempt = client_.create_attempt(create_write(byte_count));
    const bool is_committed = client_.deliver_prepare(attempt, 0) == Verdict::kCommitted;
    EXPECT_TRUE(is_committed);
    return is_committed && get_oldest_origin_time(client_.get_reply(attempt, 0).vector) >=
                               client_.get_time() - kSpeculationLimit;
  }
  void commit_votes() {
    for (const auto& attempt : attempts_) client_.deliver_commit(attempt, 0);
    attempts_.clear();
  }
  size_t count_unpersisted_bytes() const {
    size_t byte_count = 0;
    for (const auto& [lsn, record] : cluster_.get_log(0).get_records()) {
      if (lsn > cluster_.get_log(0).get_persisted_lsn()) byte_count += record.size();
    }
    return byte_count;
  }

  ScriptedCluster cluster_{2, 40 * kWriteBytes};
  ScriptedClient client_{cluster_, 1};
  std::vector<ScriptedClient::Attempt> attempts_;
  uint64_t offset_ = 0;
};

TEST_F(OpenVoteBacklogTest, CommitRecordsBehindAnEarlyResultAreBounded) {
  int early_count = 0;
  for (const int vote_count : {1, 3, 8, 16}) {
    for (int count = 0; count < vote_count; ++count) add_persisted_vote(create_write(kWriteBytes));
    const bool is_early = allows_early_result();
    early_count += is_early;
    commit_votes();
    EXPECT_TRUE(!is_early || count_unpersisted_bytes() < 8 * kWriteBytes)
        << "vote_count=" << vote_count;
    // Speculative commits would withhold early results too.
    for (const NodeId node_id : {0, 1}) cluster_.persist_log(node_id);
  }
  EXPECT_EQ(early_count, 2);
  EXPECT_TRUE(allows_early_result());
}

TEST_F(OpenVoteBacklogTest, UnpersistedBurstOfCommitRecordsWithholdsEarlyResults) {
  for (int count = 0; count < 16; ++count) add_persisted_vote(create_write(kWriteBytes));
  commit_votes();
  EXPECT_FALSE(allows_early_result());
}

TEST_F(OpenVoteBacklogTest, NewWritesLeaveRoomForTheCommitRecords) {
  for (int count = 0; count < 3; ++count) add_persisted_vote(create_write(kWriteBytes));
  ASSERT_TRUE(allows_early_result());
  for (int count = 0; count < 400; ++count) {
    auto attempt = client_.create_attempt(create_write(16'000));
    client_.deliver_prepare(attempt, 0);
  }
  commit_votes();
  EXPECT_LT(count_unpersisted_bytes(), 6 * kWriteBytes);
}

TEST_F(OpenVoteBacklogTest, OpenVotesStopNoUpdateAndTheirAbortRestoresEarlyResults) {
  for (int count = 0; count < 16; ++count) add_persisted_vote(create_write(kWriteBytes));
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(allows_early_result());
  for (const auto& attempt : attempts_) client_.deliver_revocation(attempt, 0);
  cluster_.persist_log(0);
  EXPECT_TRUE(allows_early_result());
}

TEST_F(OpenVoteBacklogTest, AllocatedBitsCountTowardTheBacklog) {
  for (uint64_t index = 0; index < 4; ++index) {
    add_persisted_vote(Minitransaction().allocate(0, (index + 1) * 8192, 8192, 65'536));
  }
  EXPECT_FALSE(allows_early_result());
}

TEST_F(OpenVoteBacklogTest, AlignedIntegersExtendTheFollowerTimeoutLittle) {
  for (int count = 0; count < 16; ++count) {
    Minitransaction update;
    for (int index = 0; index < 8000; ++index, offset_ += 8) update.add(0, offset_, 1);
    add_persisted_vote(update);
  }
  EXPECT_LT(cluster_.get_log(0).get_announced_bytes(), 10 << 20);
  EXPECT_FALSE(allows_early_result());
}

TEST(IntegerItemsTest, FollowersAllowTimeForManyOverlappingIntegers) {
  ScriptedCluster cluster(1, 1 << 20);
  ScriptedClient client(cluster, 1);
  cluster.persist_log(0);
  Minitransaction update;
  for (uint64_t offset = 0; offset < 20'000; ++offset) update.add(0, 4 * offset, 1);
  client.execute_transaction(update);
  EXPECT_GT(cluster.get_log(0).get_announced_bytes(), 8 << 20);
}

TEST(IntegerItemsTest, AnnouncementCoversAllOpenUpdates) {
  constexpr uint64_t kItemCount = 10'000;
  ScriptedCluster cluster(2, 1 << 20);
  ScriptedClient client(cluster, 1);
  cluster.persist_log(0);
  std::vector<size_t> announced_bytes;
  for (uint64_t update_index = 0; update_index < 4; ++update_index) {
    Minitransaction update;
    for (uint64_t index = 0; index < kItemCount; ++index) {
      update.add(0, (update_index << 16) + 4 * index, 1);
    }
    auto attempt = client.create_attempt(update.add(1, 0, 1));
    ASSERT_EQ(client.deliver_prepare(attempt, 0), Verdict::kYes);
    announced_bytes.push_back(cluster.get_log(0).get_announced_bytes());
    cluster.persist_log(0);
  }
  ASSERT_GT(announced_bytes.front(), 4 << 20);
  EXPECT_GT(announced_bytes.back(), 3 * announced_bytes.front());
  // An announcement expires, so log progress repeats it while the votes are open.
  cluster.persist_log(0);
  EXPECT_GT(cluster.get_log(0).get_announced_bytes(), 3 * announced_bytes.front());
}

TEST_F(WriteBurstTest, WaitingUpdateWithManyItemsIsAnnouncedOnArrival) {
  for (int count = 0; count < 340; ++count) allows_early_result(16'000);
  Minitransaction update;
  for (uint64_t offset = 0; offset < 20'000; ++offset) update.add(0, 4 * offset, 1);
  auto attempt = client_.create_attempt(update);
  ASSERT_EQ(client_.deliver_prepare(attempt, 0), std::nullopt);
  EXPECT_GT(cluster_.get_log(0).get_announced_bytes(), 8 << 20);
}

TEST(IntegerItemsTest, NewPrimaryAnnouncesOpenVotesBeforeItRestoresThem) {
  ScriptedCluster cluster(2, 1 << 20);
  ScriptedClient client(cluster, 1);
  Minitransaction update;
  for (uint64_t offset = 0; offset < 20'000; ++offset) update.add(0, 4 * offset, 1);
  auto attempt = client.create_attempt(update.add(1, 0, 1));
  ASSERT_EQ(client.deliver_prepare(attempt, 0), Verdict::kYes);
  cluster.persist_log(0);
  cluster.set_link_blocked(0, 1, true);
  cluster.get_log(0).announce_request(0);
  cluster.get_log(0).set_unsent_announcement(true);
  cluster.crash_node(0);
  EXPECT_GT(cluster.get_log(0).get_announced_bytes(), 8 << 20);
  EXPECT_EQ(cluster.get_statistics(0).open_vote_count, 0);
  cluster.get_log(0).set_unsent_announcement(false);
  cluster.persist_log(0);
  EXPECT_EQ(cluster.get_statistics(0).open_vote_count, 1);
}

}  // namespace
}  // namespace minitx
