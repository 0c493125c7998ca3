#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

class CheckpointTest : public testing::Test {
 protected:
  CheckpointTest() { EXPECT_THAT(replica_.start(), IsOk()); }

  Storage& get_storage() { return *replica_.storage; }

  uint64_t count_disk_bytes() {
    uint64_t total_bytes = 0;
    for (const auto& [name, file] : replica_.disk.take_snapshot()) total_bytes += file.get_size();
    return total_bytes;
  }

  void fill_image() {
    replica_.runs_checkpoints = false;
    replica_.append_write(0, Bytes(kTestImageBytes, 'x'));
    replica_.complete_checkpoint();
  }

  void restart_with_checkpoint_log_bytes(uint64_t byte_count) {
    replica_.kill();
    replica_.options.min_checkpoint_log_bytes = byte_count;
    replica_.options.max_checkpoint_log_bytes = byte_count;
    ASSERT_THAT(replica_.start(), IsOk());
  }

  // Returns the simulated time that a checkpoint of a rewritten image takes.
  Duration time_checkpoint() {
    replica_.append_write(0, Bytes(kTestImageBytes, 'y'));
    replica_.sync_log();
    const WorldTime start_time = world_.get_time();
    replica_.complete_checkpoint();
    return world_.get_time() - start_time;
  }

  // Copies the checkpoint while the source keeps writing and checkpointing.
  std::vector<Bytes> export_pieces(CheckpointExport& source) {
    std::vector<Bytes> pieces;
    while (!source.is_finished() && !HasFailure()) {
      source.read_piece([&](StatusOr<Bytes> piece) {
        ASSERT_THAT(piece.status(), IsOk());
        pieces.push_back(*piece);
      });
      replica_.sync_random_writes(100);
    }
    return pieces;
  }

  static Status import_pieces(TestReplica& destination, const std::vector<Bytes>& pieces) {
    return destination.run_exclusive([&](StorageCallback callback) {
      destination.storage->begin_import(std::move(callback));
      for (const Bytes& piece : pieces) destination.storage->import_piece(piece, [] {});
    });
  }

  SimulatedWorld world_{1};
  TestReplica replica_{world_};
};

TEST_F(CheckpointTest, WaitsUntilTheCoveringLogIsPersisted) {
  replica_.runs_checkpoints = false;
  replica_.append_random_write();
  const Lsn snapshot_lsn = get_storage().get_log().get_last_lsn();
  replica_.begin_checkpoint();
  replica_.append_random_write();
  get_storage().set_persisted_lsn(snapshot_lsn);
  world_.run_for(1s);
  EXPECT_EQ(get_storage().get_checkpoint_lsn(), 0);
  replica_.complete_checkpoint();
  EXPECT_EQ(get_storage().get_checkpoint_lsn(), snapshot_lsn);
  EXPECT_EQ(get_storage().get_consistent_lsn(), snapshot_lsn + 1);
  EXPECT_THAT(replica_.run_exclusive([&](StorageCallback callback) {
    get_storage().truncate_log(snapshot_lsn, std::move(callback));
  }),
              HasError(StatusCode::kFailedPrecondition, "consistent_lsn"));
}

TEST_F(CheckpointTest, WritesOnlyChangedLines) {
  fill_image();
  const uint64_t written_bytes = get_storage().get_statistics().checkpoint_written_bytes;
  for (uint64_t page = 0; page < 8; ++page) replica_.append_write(page * 4096, Bytes(128, 'y'));
  replica_.complete_checkpoint();
  EXPECT_LT(get_storage().get_statistics().checkpoint_written_bytes - written_bytes, 2 * 4096);
}

TEST_F(CheckpointTest, DiskUseStaysBounded) {
  replica_.sync_random_writes(3000);
  const uint64_t disk_bytes = count_disk_bytes();
  replica_.sync_random_writes(10'000);
  EXPECT_LT(count_disk_bytes(), disk_bytes * 5 / 4);
  EXPECT_LT(get_storage().get_statistics().checkpoint_stored_bytes, 2 * kTestImageBytes);
}

TEST_F(CheckpointTest, CrashesDuringCheckpointsKeepTheLogWithinItsLimit) {
  constexpr int kCrashCount = 30;
  replica_.runs_checkpoints = false;
  for (int crash_index = 0; crash_index < kCrashCount; ++crash_index) {
    // Like the record that starts a ballot, this one does not wait for the checkpoint.
    replica_.sync_random_writes(1);
    replica_.begin_checkpoint();
    while (get_storage().get_write_status().ok()) replica_.sync_random_writes(1);
    crash_index % 2 == 0 ? replica_.kill() : replica_.lose_power();
    ASSERT_THAT(replica_.start(), IsOk());
  }
  const StorageOptions& options = replica_.options;
  const uint64_t limit_bytes = 4 * options.max_checkpoint_log_bytes + options.max_segment_bytes +
                               2 * kCrashCount * kDiskBlockBytes;
  EXPECT_LE(get_storage().get_statistics().replay_log_bytes, limit_bytes);
  // The directory also has a free segment and a checkpoint.
  EXPECT_LE(count_disk_bytes(), limit_bytes + options.max_segment_bytes + kTestImageBytes);
  replica_.check_contents();
  replica_.complete_checkpoint();
  EXPECT_THAT(get_storage().get_write_status(), IsOk());
}

TEST_F(CheckpointTest, UpdatesWaitForOneCheckpointAfterACutOfTheLimit) {
  replica_.runs_checkpoints = false;
  replica_.sync_random_writes(200);
  restart_with_checkpoint_log_bytes(4 * kDiskBlockBytes);
  replica_.begin_checkpoint();
  EXPECT_THAT(get_storage().get_write_status(), HasError(StatusCode::kUnavailable, "limit=65536"));
  replica_.complete_checkpoint();
  replica_.begin_checkpoint();
  replica_.sync_random_writes(16);
  EXPECT_THAT(get_storage().get_write_status(), IsOk());
  replica_.sync_random_writes(1);
  EXPECT_THAT(get_storage().get_write_status(),
              HasError(StatusCode::kUnavailable, "checkpoint lags"));
}

TEST_F(CheckpointTest, DoesNotPauseWhileUpdatesWaitForIt) {
  replica_.runs_checkpoints = false;
  const Duration paced_time = time_checkpoint();
  restart_with_checkpoint_log_bytes(4 * kDiskBlockBytes);
  EXPECT_LT(time_checkpoint(), paced_time / 4);
}

TEST_F(CheckpointTest, RemovesSurplusSegmentsInSteps) {
  replica_.runs_checkpoints = false;
  replica_.sync_random_writes(500);
  replica_.complete_checkpoint();
  const uint64_t initial_bytes = count_disk_bytes();
  uint64_t disk_bytes = initial_bytes;
  for (int round = 0; round < 2000; ++round) {
    // A step and its pause take at least 8 times the disk's shortest latency of 20 us.
    world_.run_for(150us);
    const uint64_t previous_bytes = std::exchange(disk_bytes, count_disk_bytes());
    ASSERT_GE(disk_bytes + replica_.options.step_bytes, previous_bytes);
  }
  EXPECT_GT(initial_bytes, 500 * kDiskBlockBytes);
  EXPECT_LT(disk_bytes, initial_bytes / 3);
}

TEST_F(CheckpointTest, RemovalOfSegmentsResumesAfterPowerLosses) {
  replica_.runs_checkpoints = false;
  replica_.sync_random_writes(500);
  replica_.complete_checkpoint();
  const uint64_t initial_bytes = count_disk_bytes();
  for (int round = 0; round < 10; ++round) {
    replica_.sync_random_writes(2);
    replica_.lose_power();
    ASSERT_THAT(replica_.start(), IsOk());
    replica_.check_contents();
  }
  replica_.complete_checkpoint();
  world_.run_for(1s);
  EXPECT_LT(count_disk_bytes(), initial_bytes / 3);
}

TEST_F(CheckpointTest, WritesAndLoadsWaitForAFreeDescriptor) {
  replica_.runs_checkpoints = false;
  get_storage().set_image_on_disk(true);
  replica_.sync_random_writes(20);
  replica_.disk.set_descriptor_shortage(true);
  replica_.begin_checkpoint();
  world_.run_for(1s);
  replica_.disk.set_descriptor_shortage(false);
  replica_.complete_checkpoint();
  world_.run_for(1s);

  replica_.disk.set_descriptor_shortage(true);
  get_storage().set_image_on_disk(false);
  world_.run_for(1s);
  EXPECT_GT(get_storage().get_statistics().unloaded_bytes, 0);
  replica_.disk.set_descriptor_shortage(false);
  replica_.check_contents();
  EXPECT_THAT(replica_.failure, IsOk());
}

TEST_F(CheckpointTest, ReplayReadsNoChunkAndLaterLoadsKeepItsWrites) {
  fill_image();
  replica_.sync_random_writes(20);
  replica_.lose_power();
  ASSERT_THAT(replica_.start(), IsOk());
  const StorageStatistics statistics = get_storage().get_statistics();
  EXPECT_EQ(statistics.unloaded_bytes, statistics.checkpoint_stored_bytes);
  EXPECT_FALSE(get_storage().get_image().load_range(100, 1));
  replica_.append_write(50, "written before the load");
  replica_.check_contents();
  EXPECT_EQ(get_storage().get_statistics().unloaded_bytes, 0);
}

TEST_F(CheckpointTest, DamagedExtentIsReportedAndNeverServed) {
  fill_image();
  replica_.kill();
  replica_.disk.find_file(kExtentFileName)->flip_bit(100, 0);
  ASSERT_THAT(replica_.start(), IsOk());
  world_.run_for(1s);
  EXPECT_THAT(replica_.failure, HasError(StatusCode::kCorruption, "/data/extents offset=0"));
  EXPECT_EQ(get_storage().get_statistics().damaged_chunk_count, 1);
  EXPECT_FALSE(get_storage().get_image().load_range(0, 1));
}

TEST_F(CheckpointTest, ScrubberRewritesADamagedChunkOfAnIdleImageFromMemory) {
  fill_image();
  replica_.runs_checkpoints = true;
  replica_.disk.find_file(kExtentFileName)->flip_bit(100, 0);
  world_.run_for(20 * replica_.options.scrub_interval);
  EXPECT_EQ(get_storage().get_statistics().damaged_chunk_count, 1);
  EXPECT_THAT(replica_.failure, IsOk());
  replica_.lose_power();
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.check_contents();
}

TEST_F(CheckpointTest, ScrubberReportsDamageToAnImageOnDisk) {
  fill_image();
  get_storage().set_image_on_disk(true);
  replica_.disk.find_file(kExtentFileName)->flip_bit(100, 0);
  world_.run_for(20 * replica_.options.scrub_interval);
  EXPECT_THAT(replica_.failure, HasError(StatusCode::kCorruption, "/data/extents offset=0"));
}

TEST_F(CheckpointTest, ScrubberFindsNoDamageWhileCheckpointsReuseExtents) {
  replica_.kill();
  replica_.options.scrub_interval = 100us;
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.sync_random_writes(3000);
  EXPECT_GT(get_storage().get_statistics().scrubbed_bytes, 10 * kTestImageBytes);
  EXPECT_EQ(get_storage().get_statistics().damaged_chunk_count, 0);
}

TEST_F(CheckpointTest, OneDamagedCopyOfAMirroredFileIsRepaired) {
  fill_image();
  for (const char* name : {"manifest.0", "manifest.1", "metadata.1", "metadata.0"}) {
    replica_.kill();
    replica_.disk.find_file(name)->flip_bit(40, 0);
    ASSERT_THAT(replica_.start(), IsOk());
    replica_.check_contents();
  }
  replica_.kill();
  for (const char* name : {"metadata.0", "metadata.1"})
    replica_.disk.find_file(name)->flip_bit(9, 0);
  EXPECT_THAT(replica_.start(), HasError(StatusCode::kCorruption, "neither copy is valid"));
}

TEST_F(CheckpointTest, SparseImageOfTheMaximumSizeStoresOnlyItsData) {
  replica_.kill();
  replica_.disk.restore_snapshot();
  replica_.options.chunk_bytes = kMaxChunkBytes;
  ASSERT_THAT(replica_.start(), IsOk());
  replica_.append_write(0, Bytes(kMaxChunkBytes, 'x'));
  replica_.complete_checkpoint();
  replica_.append_write(kMaxNodeBytes - 3, "end");
  replica_.complete_checkpoint();
  replica_.complete_checkpoint();
  EXPECT_EQ(get_storage().get_image().read(kMaxChunkBytes - 1, 2), ByteView("x\0", 2));
  EXPECT_LT(get_storage().get_statistics().checkpoint_stored_bytes, 2 * kMaxChunkBytes);
  replica_.lose_power();
  ASSERT_THAT(replica_.start(), IsOk());
  world_.run_for(1s);
  EXPECT_EQ(get_storage().get_image().read(kMaxNodeBytes - 3, 3), "end");
}

TEST_F(CheckpointTest, ImageWithHugePagesGrowsWhileItLoads) {
  TestReplica replica(world_, {});
  ASSERT_THAT(replica.start(), IsOk());
  replica.append_write(0, Bytes(18 * kMaxChunkBytes, 'x'));
  replica.append_write(20 * kMaxChunkBytes, Bytes(kMaxChunkBytes + 1, 'y'));
  replica.complete_checkpoint();
  replica.lose_power();
  ASSERT_THAT(replica.start(), IsOk());
  for (const uint64_t chunk_index : {25, 30}) {
    replica.append_write(chunk_index * kMaxChunkBytes, "grown");
    replica.check_contents();
  }
}

TEST_F(CheckpointTest, ExportAndLogReaderCatchUpAFollowerUnderLoad) {
  replica_.sync_random_writes(1000);
  const auto source = get_storage().export_checkpoint();
  LogReader reader(get_storage().get_log(), source->get_lsn());
  TestReplica follower(world_);
  ASSERT_THAT(follower.start(), IsOk());
  follower.sync_random_writes(50);
  ASSERT_THAT(import_pieces(follower, export_pieces(*source)), IsOk());
  EXPECT_GT(get_storage().get_checkpoint_lsn(), source->get_consistent_lsn());
  EXPECT_EQ(follower.storage->get_log().get_last_lsn(), source->get_lsn());

  bool is_reading = false;
  bool is_caught_up = false;
  while (!is_caught_up || is_reading) {
    if (!std::exchange(is_reading, true)) {
      reader.read_batches([&](StatusOr<std::vector<Bytes>> batches) {
        ASSERT_TRUE(batches.ok());
        for (const Bytes& batch : *batches) follower.append_batch(batch);
        is_reading = false;
        is_caught_up = reader.get_lsn() == get_storage().get_log().get_sealed_lsn();
      });
    }
    replica_.append_random_write();
    get_storage().get_log().flush();
    world_.run_for(50us);
  }
  follower.sync_log();
  follower.records = replica_.records;
  follower.lose_power();
  ASSERT_THAT(follower.start(), IsOk());
  follower.check_contents();
  EXPECT_EQ(follower.records.size(), replica_.records.size());
}

TEST_F(CheckpointTest, ImportRejectsADamagedPiece) {
  fill_image();
  std::vector<Bytes> pieces = export_pieces(*get_storage().export_checkpoint());
  pieces.back()[50] ^= 1;
  TestReplica follower(world_);
  ASSERT_THAT(follower.start(), IsOk());
  EXPECT_THAT(import_pieces(follower, pieces), HasError(StatusCode::kCorruption, "checksum"));
}

TEST_F(CheckpointTest, InterruptedImportLeavesAnEmptyOrTheImportedState) {
  fill_image();
  const std::vector<Bytes> pieces = export_pieces(*get_storage().export_checkpoint());
  std::set<size_t> record_counts;
  for (int round = 0; round < 100; ++round) {
    TestReplica follower(world_);
    ASSERT_THAT(follower.start(), IsOk());
    follower.records = replica_.records;
    follower.storage->begin_import([](const Status& status) { EXPECT_THAT(status, IsOk()); });
    for (const Bytes& piece : pieces) follower.storage->import_piece(piece, [] {});
    world_.run_for(world_.get_random().draw_duration({0us, 8ms}));
    follower.lose_power();
    ASSERT_THAT(follower.start(), IsOk());
    follower.check_contents();
    record_counts.insert(follower.records.size());
  }
  EXPECT_THAT(record_counts, testing::ElementsAre(0, 1));
}

}  // namespace
}  // namespace minitx
