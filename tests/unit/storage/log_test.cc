#include "env/network.h"
#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

constexpr const char* kFirstSegment = "log-000001.segment";

class LogTest : public testing::Test {
 protected:
  LogTest() {
    replica_.runs_checkpoints = false;
    EXPECT_THAT(replica_.start(), IsOk());
  }

  Log& get_log() { return replica_.storage->get_log(); }

  Status restart_with_damage(const std::string& file_name, uint64_t offset) {
    replica_.kill();
    replica_.disk.find_file(file_name)->flip_bit(offset, 0);
    return replica_.start();
  }

  StatusOr<std::vector<Bytes>> read_batches(LogReader& reader) {
    std::optional<StatusOr<std::vector<Bytes>>> result;
    reader.read_batches([&](auto batches) { result = std::move(batches); });
    EXPECT_TRUE(world_.run_until([&] { return result.has_value(); }, kTestTimeout));
    return *std::move(result);
  }

  SimulatedWorld world_{1};
  TestReplica replica_{world_};
};

TEST_F(LogTest, RecordsOfOneFlushShareOneBatchAndOneSync) {
  for (int index = 0; index < 10; ++index) replica_.append_random_write();
  replica_.sync_log();
  EXPECT_EQ(replica_.sealed_batches.size(), 1);
  EXPECT_EQ(replica_.storage->get_statistics().log_sync_count, 1);
}

TEST_F(LogTest, StoresARecordOfTheMaximumSize) {
  const Lsn lsn = make_lsn(1, 0);
  get_log().append_record(lsn, kMaxMessageBytes,
                          [](char* output) { std::fill_n(output, kMaxMessageBytes, 'x'); });
  EXPECT_THAT(replica_.storage->get_write_status(),
              HasError(StatusCode::kUnavailable, "syncs lag"));
  replica_.sync_log();
  EXPECT_THAT(replica_.storage->get_write_status(), IsOk());
  LogReader reader(get_log(), 0);
  EXPECT_TRUE(*read_batches(reader) == replica_.sealed_batches);
}

TEST_F(LogTest, DamageToSyncedFramesIsReportedWithFileAndOffset) {
  replica_.sync_random_writes(3);
  world_.run_for(2 * replica_.options.idle_frame_delay + 1ms);
  replica_.kill();
  const SimulatedDisk::Snapshot snapshot = replica_.disk.take_snapshot();
  // The header and the batch of each frame, the last one included.
  for (const uint64_t frame_offset : {0, 4096, 8192}) {
    for (const uint64_t offset_in_frame : {20, 100}) {
      replica_.disk.restore_snapshot(snapshot);
      replica_.disk.find_file(kFirstSegment)->flip_bit(frame_offset + offset_in_frame, 0);
      EXPECT_THAT(replica_.start(),
                  HasError(StatusCode::kCorruption, "file=/data/log-000001.segment offset=" +
                                                        std::to_string(frame_offset) + ":"));
      replica_.kill();
    }
  }
}

TEST_F(LogTest, DamageAtTheEndOfAnEarlierSegmentIsReported) {
  replica_.sync_random_writes(6);
  EXPECT_THAT(restart_with_damage(kFirstSegment, 3 * 4096 + 100),
              HasError(StatusCode::kCorruption, "log-000001.segment offset=12288"));
}

TEST_F(LogTest, MissingSegmentIsReported) {
  replica_.sync_random_writes(6);
  ASSERT_THAT(replica_.mount->remove_file(kFirstSegment), IsOk());
  replica_.kill();
  EXPECT_THAT(replica_.start(), HasError(StatusCode::kCorruption, "segment is missing"));
}

TEST_F(LogTest, InvalidLastFrameIsCutAndNeverReturns) {
  replica_.sync_random_writes(2);
  replica_.synced_lsn = replica_.records[0].lsn;
  ASSERT_THAT(restart_with_damage(kFirstSegment, 4096 + 100), IsOk());
  EXPECT_EQ(replica_.records.size(), 1);
  replica_.sync_random_writes(1);
  ASSERT_THAT(restart_with_damage(kFirstSegment, 4096 + 100), IsOk());
  EXPECT_EQ(replica_.records.size(), 2);
  replica_.check_contents();
}

TEST_F(LogTest, FailedSyncIsReportedAndNeverRetried) {
  replica_.sync_random_writes(1);
  const Lsn synced_lsn = get_log().get_synced_lsn();
  replica_.disk.set_sync_failure(true);
  replica_.append_random_write();
  get_log().flush();
  world_.run_for(1s);
  EXPECT_THAT(replica_.failure, HasError(StatusCode::kIoError, "sync failed"));
  replica_.disk.set_sync_failure(false);
  replica_.append_random_write();
  get_log().flush();
  world_.run_for(1s);
  EXPECT_EQ(get_log().get_synced_lsn(), synced_lsn);
}

TEST_F(LogTest, FullDiskDelaysRecordsAndLosesNone) {
  replica_.disk.set_full(true);
  for (int index = 0; index < 30; ++index) {
    replica_.append_random_write();
    get_log().flush();
    world_.run_for(1ms);
  }
  EXPECT_THAT(replica_.storage->get_write_status(),
              HasError(StatusCode::kResourceExhausted, "disk is full"));
  replica_.disk.set_full(false);
  replica_.sync_log();
  world_.run_for(10ms);
  EXPECT_THAT(replica_.storage->get_write_status(), IsOk());
  replica_.lose_power();
  ASSERT_THAT(replica_.start(), IsOk());
  EXPECT_EQ(replica_.records.size(), 30);
}

TEST(SegmentPoolTest, PrewritingPausesUnlessTheLogWaitsForIt) {
  SimulatedWorld world(1);
  TestReplica replica(world, {.min_segment_bytes = 4 << 20});
  std::map<std::string, std::vector<WorldTime>> write_times;
  replica.disk.set_observer([&](const std::string& name, bool is_synced) {
    if (!is_synced) write_times[name].push_back(world.get_time());
  });
  ASSERT_THAT(replica.start(), IsOk());
  replica.sync_random_writes(1);
  world.run_for(1s);
  const auto get_write_duration = [&](const std::string& name) {
    return write_times.at(name).back() - write_times.at(name).front();
  };
  EXPECT_GT(get_write_duration("log-000002.segment"), 4 * get_write_duration(kFirstSegment));
}

TEST_F(LogTest, AppendBatchRejectsDamageAndGaps) {
  replica_.sync_random_writes(2);
  TestReplica follower(world_);
  ASSERT_THAT(follower.start(), IsOk());
  Log& log = follower.storage->get_log();
  const Bytes batch = replica_.sealed_batches[0];
  EXPECT_THAT(log.append_batch(replica_.sealed_batches[1]),
              HasError(StatusCode::kFailedPrecondition, "does not continue"));
  EXPECT_EQ(log.append_batch(batch + "x").code(), StatusCode::kCorruption);
  for (size_t index = 0; index < batch.size(); ++index) {
    Bytes damaged_batch = batch;
    damaged_batch[index] ^= 1;
    EXPECT_EQ(log.append_batch(damaged_batch).code(), StatusCode::kCorruption);
    EXPECT_EQ(log.append_batch(batch.substr(0, index)).code(), StatusCode::kCorruption);
  }
  EXPECT_EQ(log.get_last_lsn(), 0);
  EXPECT_THAT(log.append_batch(batch), IsOk());
}

TEST_F(LogTest, ReaderStartsInsideABatch) {
  for (int index = 0; index < 5; ++index) replica_.append_random_write();
  replica_.sync_log();
  LogReader reader(get_log(), replica_.records[1].lsn);
  const std::vector<Bytes> batches = *read_batches(reader);
  ASSERT_EQ(batches.size(), 1);
  EXPECT_EQ(verify_batch(batches[0])->previous_lsn, replica_.records[1].lsn);
  EXPECT_EQ(verify_batch(batches[0])->record_count, 3);
  EXPECT_THAT(*read_batches(reader), testing::IsEmpty());
}

TEST_F(LogTest, RetainsRecordsForAFollowerWithinTheLimit) {
  replica_.kill();
  replica_.options.max_retained_log_bytes = 256 << 10;
  ASSERT_THAT(replica_.start(), IsOk());
  get_log().set_retained_lsn(0);
  replica_.sync_random_writes(40);
  replica_.complete_checkpoint();
  EXPECT_EQ(get_log().get_start_lsn(), 0);
  replica_.sync_random_writes(60);
  replica_.complete_checkpoint();
  LogReader reader(get_log(), 0);
  EXPECT_THAT(read_batches(reader).status(), HasError(StatusCode::kNotFound, "recycled"));
}

TEST(FindCommonLsnTest, ReturnsTheEndOfTheLastSharedBallot) {
  const std::vector<Lsn> ends = {make_lsn(1, 9), make_lsn(3, 4)};
  EXPECT_EQ(find_common_lsn(ends, {}), 0);
  EXPECT_EQ(find_common_lsn(ends, {make_lsn(2, 5)}), 0);
  EXPECT_EQ(find_common_lsn(ends, {make_lsn(1, 12), make_lsn(2, 5)}), make_lsn(1, 9));
  EXPECT_EQ(find_common_lsn(ends, {make_lsn(1, 9), make_lsn(3, 2), make_lsn(4, 0)}),
            make_lsn(3, 2));
}

}  // namespace
}  // namespace minitx
