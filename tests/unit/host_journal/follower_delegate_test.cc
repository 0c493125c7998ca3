#include <gmock/gmock.h>

#include "node/state/records.h"
#include "unit/host_journal/scripted_stream.h"

namespace minitx {
namespace {

using testing::IsEmpty;

constexpr uint64_t kRingBytes = 16 * kDiskBlockBytes;

class FollowerDelegateTest : public testing::Test {
 protected:
  ScriptedStream& add_unverified_follower(NodeId node_id) {
    ScriptedStream& stream = streams_.emplace_back();
    stream.grant_id = streams_.size();
    stream.delegate = journals_.create_delegate(stream, "host:1");
    stream.send_from_follower(JournalRequest{node_id, "/data/node", stream.grant_id});
    world_.run_for(10ms);
    stream.send_grant(world_);
    return stream;
  }

  // The follower's own log ends at index 1.
  ScriptedStream& add_follower(NodeId node_id) {
    ScriptedStream& stream = add_unverified_follower(node_id);
    sync_batches(stream, 1, 1);
    stream.send_from_follower(JournalRelease{get_lsn(1)});
    stream.forwarded_data.clear();
    return stream;
  }

  // Writes one frame per batch.
  void sync_batches(ScriptedStream& stream, uint64_t first_index, uint64_t last_index) {
    for (uint64_t index = first_index; index <= last_index; ++index) {
      stream.send_batch(index);
      world_.run_for(1ms);
    }
  }

  SimulatedWorld world_{1};
  SimulatedDisk disk_{world_, "/data"};
  SimulatedProcess process_{world_, "host"};
  JournalSet journals_{
      process_, "relay", disk_.create_shared_file_factory(process_), {.ring_bytes = kRingBytes}};
  std::deque<ScriptedStream> streams_;
};

TEST_F(FollowerDelegateTest, FollowersShareOneSyncAndGetReceiptsOnlyAfterIt) {
  ScriptedStream& first = add_follower(0);
  ScriptedStream& second = add_follower(1);
  int sync_count = 0;
  disk_.set_observer([&](const std::string&, bool) { ++sync_count; });
  disk_.set_stalled(true);
  EXPECT_TRUE(first.send_batch(2));
  EXPECT_TRUE(second.send_append({.kind = AppendKind::kBatch, .data = create_batch(2, "other")}));
  world_.run_for(10ms);
  EXPECT_EQ(first.receipt.synced_lsn, 0);
  disk_.set_stalled(false);
  world_.run_for(10ms);
  EXPECT_EQ(sync_count, 1);
  EXPECT_EQ(first.receipt.synced_lsn, get_lsn(2));
  disk_.set_observer([](const std::string&, bool) {});
  first.file->lose_power(world_.get_random(), 0);
  EXPECT_EQ(*first.recover_batches(1), create_batch(2));
  EXPECT_EQ(*second.recover_batches(1), create_batch(2, "other"));
}

TEST_F(FollowerDelegateTest, ReceiptsStartOnceTheFollowerHasSyncedABatchWithTheSameDigest) {
  ScriptedStream& stream = add_unverified_follower(0);
  EXPECT_FALSE(stream.send_batch(1));
  stream.send_from_follower(JournalRelease{get_lsn(1), /*digest=*/5});
  sync_batches(stream, 2, 2);
  EXPECT_EQ(stream.receipt.synced_lsn, 0);
  EXPECT_THAT(*stream.recover_batches(0), IsEmpty());
  stream.send_from_follower(JournalRelease{get_lsn(2)});
  sync_batches(stream, 3, 3);
  EXPECT_EQ(stream.receipt.synced_lsn, get_lsn(3));
}

TEST_F(FollowerDelegateTest, BatchThatDoesNotContinueTheRunGetsNoReceipt) {
  const Bytes failure_batch = create_batch(3, Bytes(1, static_cast<char>(RecordType::kFailures)));
  const Bytes large_batch = create_batch(3, Bytes(kRingBytes / 4, 'x'));
  Bytes damaged_batch = create_batch(3);
  damaged_batch.back() ^= 1;
  const std::vector<std::pair<Bytes, LogDigest>> cases = {
      {create_batch(2), 0}, {create_batch(4), 0}, {create_batch(3), 9},
      {failure_batch, 0},   {large_batch, 0},     {damaged_batch, 0}};
  for (const auto& [batch, previous_digest] : cases) {
    SCOPED_TRACE(streams_.size());
    ScriptedStream& stream = add_follower(streams_.size());
    sync_batches(stream, 2, 2);
    EXPECT_FALSE(stream.send_append(
        {.kind = AppendKind::kBatch, .previous_digest = previous_digest, .data = batch}));
    world_.run_for(1ms);
    EXPECT_EQ(stream.receipt.synced_lsn, get_lsn(2));
    EXPECT_EQ(*stream.recover_batches(1), create_batch(2));
    stream.send_from_follower(JournalRelease{get_lsn(4)});
  }
}

TEST_F(FollowerDelegateTest, HeldBatchesFollowAHeartbeatAFlushOrTheHoldTime) {
  ScriptedStream& stream = add_follower(0);
  const auto encode_batch = [](uint64_t index) {
    return encode_append({.kind = AppendKind::kBatch, .data = create_batch(index)});
  };
  sync_batches(stream, 2, 2);
  EXPECT_THAT(stream.forwarded_data, IsEmpty());
  stream.send_append({.kind = AppendKind::kHeartbeat});
  EXPECT_THAT(std::exchange(stream.forwarded_data, {}), testing::StartsWith(encode_batch(2)));
  sync_batches(stream, 3, 3);
  stream.send_from_follower(JournalFlush{7});
  EXPECT_EQ(std::exchange(stream.forwarded_data, {}), encode_batch(3));
  EXPECT_EQ(stream.progress.flush_id, 7);
  sync_batches(stream, 4, 4);
  world_.run_for(journals_.get_options().max_hold_time);
  EXPECT_EQ(stream.forwarded_data, encode_batch(4));
}

TEST_F(FollowerDelegateTest, BatchOfAnEarlyResultIsNotHeldWhileSyncsAreSlow) {
  ScriptedStream& stream = add_follower(0);
  const auto send_batch = [&](uint64_t index, Duration round_trip_time) {
    return stream.send_append({.kind = AppendKind::kBatch,
                               .awaits_receipt = true,
                               .round_trip_time = round_trip_time,
                               .data = create_batch(index)});
  };
  EXPECT_TRUE(send_batch(2, 10ms));
  EXPECT_FALSE(send_batch(3, 1us));
}

TEST_F(FollowerDelegateTest, ReadRoundOfARevertedPrimaryGetsNoReceipt) {
  ScriptedStream& stream = add_follower(0);
  const auto send_round = [&](uint64_t round, uint64_t sequence_number) {
    stream.send_append({.kind = AppendKind::kReadRound,
                        .read_round = round,
                        .sent_lsn = get_lsn(1),
                        .sequence_number = sequence_number});
    world_.run_for(1ms);
  };
  send_round(1, 5);
  ASSERT_EQ(stream.receipt.read_round, 1);
  EXPECT_EQ(stream.receipt.round_lsn, get_lsn(1));
  // The follower alone acknowledges this batch, and the primary then forgets it.
  stream.send_append({.kind = AppendKind::kFragment, .sequence_number = 6, .data = "batch"});
  for (const uint64_t round : {2, 3}) send_round(round, round + 4);
  EXPECT_EQ(stream.receipt.read_round, 1);
}

TEST_F(FollowerDelegateTest, SplitMessageGetsAReceipt) {
  ScriptedStream& stream = add_follower(0);
  const Bytes message = encode_append({.kind = AppendKind::kBatch, .data = create_batch(2)});
  for (const char& byte : message) stream.delegate->handle_data({&byte, 1});
  world_.run_for(1s);
  EXPECT_EQ(stream.receipt.synced_lsn, get_lsn(2));
  EXPECT_EQ(stream.forwarded_data, message);
}

TEST_F(FollowerDelegateTest, ReplicasOfOneNodeUseDifferentFiles) {
  const ScriptedStream& first = add_follower(0);
  EXPECT_NE(first.file, add_follower(0).file);
  EXPECT_EQ(first.file, add_follower(1).file);
}

TEST_F(FollowerDelegateTest, SealedFileConfirmsNeitherBatchesNorReads) {
  ScriptedStream& stream = add_follower(0);
  stream.send_append({.kind = AppendKind::kReadRound, .read_round = 1});
  sync_batches(stream, 2, 2);
  stream.file->truncate(kRingBytes);
  stream.send_append({.kind = AppendKind::kReadRound, .read_round = 2});
  sync_batches(stream, 3, 3);
  EXPECT_EQ(stream.receipt.read_round, 1);
  EXPECT_EQ(stream.receipt.synced_lsn, get_lsn(2));
  EXPECT_EQ(stream.end_count, 1);
}

TEST_F(FollowerDelegateTest, SealDuringAWriteGivesNoReceipt) {
  ScriptedStream& stream = add_follower(0);
  disk_.stall_for(5ms);
  sync_batches(stream, 2, 2);
  stream.file->truncate(kRingBytes);
  world_.run_for(10ms);
  EXPECT_EQ(stream.receipt.synced_lsn, 0);
}

TEST_F(FollowerDelegateTest, RevocationForwardsEveryBatchAndEndsTheReceipts) {
  ScriptedStream& stream = add_follower(0);
  sync_batches(stream, 2, 2);
  stream.send_batch(3);
  stream.send_from_follower(JournalRevocation{});
  EXPECT_THAT(stream.forwarded_data, testing::HasSubstr(create_batch(2)));
  EXPECT_EQ(stream.end_count, 1);
  sync_batches(stream, 4, 4);
  EXPECT_EQ(stream.receipt.synced_lsn, get_lsn(2));
}

TEST_F(FollowerDelegateTest, ReleasedEntriesAreOverwritten) {
  ScriptedStream& stream = add_follower(0);
  for (uint64_t index = 2; index <= 101; index += 5) {
    stream.send_from_follower(JournalRelease{get_lsn(index - 1)});
    sync_batches(stream, index, index + 4);
  }
  EXPECT_EQ(stream.end_count, 0);
  EXPECT_EQ(stream.recover_batches(96)->size(), 5 * create_batch(1).size());
}

TEST_F(FollowerDelegateTest, FullFileEndsAndKeepsEveryAcknowledgedBatch) {
  ScriptedStream& stream = add_follower(0);
  sync_batches(stream, 2, 30);
  EXPECT_EQ(stream.end_count, 1);
  Bytes expected;
  for (uint64_t index = 2; get_lsn(index) <= stream.receipt.synced_lsn; ++index) {
    expected += create_batch(index);
  }
  EXPECT_GT(stream.receipt.synced_lsn, get_lsn(10));
  EXPECT_EQ(*stream.recover_batches(1), expected);
}

TEST_F(FollowerDelegateTest, EntriesOfAnEndedGrantStayUntilItsRetirement) {
  ScriptedStream& other = add_follower(1);
  uint64_t index = 1;
  for (const bool is_retired : {true, false}) {
    ScriptedStream& ended = add_follower(0);
    sync_batches(ended, 2, 2);
    ended.delegate.reset();
    if (is_retired) {
      journals_.handle_server_message(
          encode(JournalRetirement::kType, JournalRetirement{ended.grant_id}));
    }
    for (int count = 0; count < 30; ++count) {
      ++index;
      sync_batches(other, index, index);
      other.send_from_follower(JournalRelease{get_lsn(index)});
    }
    EXPECT_EQ(other.end_count, is_retired ? 0 : 1);
    EXPECT_EQ(*ended.recover_batches(1), is_retired ? Bytes() : create_batch(2));
  }
}

TEST_F(FollowerDelegateTest, FileOfADeadFollowerStopsChanging) {
  ScriptedStream& other = add_follower(1);
  add_follower(0).delegate.reset();
  world_.run_for(1s);
  const Bytes ring = other.read_ring();
  sync_batches(other, 2, 2);
  EXPECT_EQ(other.end_count, 1);
  EXPECT_TRUE(other.read_ring() == ring);
}

TEST_F(FollowerDelegateTest, FileOfAFollowerThatDiesBeforeItsGrantStopsChanging) {
  ScriptedStream& other = add_follower(1);
  ScriptedStream& dead = streams_.emplace_back();
  dead.delegate = journals_.create_delegate(dead, "host:1");
  dead.send_from_follower(JournalRequest{0, "/data/node"});
  ASSERT_EQ(dead.offer.file_id, other.offer.file_id);
  dead.delegate.reset();
  world_.run_for(1s);
  EXPECT_EQ(other.end_count, 1);
}

TEST_F(FollowerDelegateTest, FileOfADeadFollowerTakesNoOtherReplicaOfItsNode) {
  add_follower(1);
  ScriptedStream& dead = add_follower(0);
  dead.delegate.reset();
  EXPECT_NE(add_follower(0).file, dead.file);
}

TEST_F(FollowerDelegateTest, HeartbeatReportsThePositionOfABatchThatWasNotHeld) {
  ScriptedStream& stream = add_follower(0);
  stream.send_batch(2);
  stream.send_append({.kind = AppendKind::kHeartbeat});
  const uint64_t old_position = stream.progress.synced_position;
  world_.run_for(1ms);
  stream.send_append({.kind = AppendKind::kHeartbeat});
  EXPECT_GT(stream.progress.synced_position, old_position);
}

TEST_F(FollowerDelegateTest, LastFragmentIsNoBatch) {
  ScriptedStream& stream = add_follower(0);
  EXPECT_FALSE(stream.send_append({.kind = AppendKind::kLastFragment, .data = create_batch(2)}));
  world_.run_for(1s);
  EXPECT_THAT(*stream.recover_batches(1), IsEmpty());
}

TEST_F(FollowerDelegateTest, ReceiptHasTheTagFromAfterItsSync) {
  ScriptedStream& stream = add_follower(0);
  stream.send_batch(2);
  stream.ballot_tag = 7;
  world_.run_for(1s);
  EXPECT_EQ(stream.receipt.ballot_tag, 7);
}

TEST_F(FollowerDelegateTest, GrantOfAnEndedFileIsRefused) {
  ScriptedStream& stream = add_follower(0);
  stream.file->truncate(kRingBytes);
  sync_batches(stream, 2, 2);
  world_.run_for(10ms);
  stream.send_grant(world_);
  EXPECT_EQ(stream.end_count, 2);
}

TEST_F(FollowerDelegateTest, DamageOfEachRequiredFrameIsReportedAfterTheIdleFrame) {
  ScriptedStream& stream = add_follower(0);
  sync_batches(stream, 2, 4);
  world_.run_for(1s);
  for (const uint64_t block_index : {2, 3, 4}) {
    const uint64_t offset = block_index * kDiskBlockBytes + sizeof(JournalFrameHeader);
    stream.file->flip_bit(offset, 0);
    EXPECT_EQ(stream.recover_batches(1).status().code(), StatusCode::kCorruption) << block_index;
    stream.file->flip_bit(offset, 0);
  }
  EXPECT_EQ(*stream.recover_batches(3), create_batch(4));
}

TEST_F(FollowerDelegateTest, OldZeroedAndForeignFilesAreReported) {
  ScriptedStream& stream = add_follower(0);
  const Bytes old_ring = stream.read_ring();
  sync_batches(stream, 2, 3);
  stream.send_append({.kind = AppendKind::kHeartbeat});
  for (const Bytes& ring : {old_ring, Bytes(kRingBytes, '\0'), add_follower(0).read_ring()}) {
    EXPECT_EQ(extract_journal_batches(ring, stream.get_reference(), get_lsn(1)).status().code(),
              StatusCode::kCorruption);
  }
}

TEST_F(FollowerDelegateTest, FailedSyncGivesNoReceipt) {
  ScriptedStream& stream = add_follower(0);
  disk_.set_sync_failure(true);
  sync_batches(stream, 2, 2);
  EXPECT_EQ(stream.receipt.synced_lsn, 0);
  EXPECT_EQ(stream.end_count, 1);
  EXPECT_FALSE(stream.send_batch(3));
}

TEST_F(FollowerDelegateTest, FullDiskGivesNoOfferUntilItHasSpace) {
  disk_.set_full(true);
  ScriptedStream& stream = add_unverified_follower(0);
  EXPECT_EQ(stream.offer.file_id, 0);
  EXPECT_FALSE(stream.send_batch(1));
  disk_.set_full(false);
  world_.run_for(20s);
  EXPECT_NE(stream.offer.file_id, 0);
}

}  // namespace
}  // namespace minitx
