// Bounds on the memory and the disk space of the storage engine.
#include <sys/mman.h>

#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

class ResourceBoundTest : public testing::Test {
 protected:
  ResourceBoundTest() { EXPECT_THAT(replica_.start(), IsOk()); }

  SimulatedWorld world_{1};
  TestReplica replica_{world_};
};

TEST_F(ResourceBoundTest, LargeWritesOfASmallRecordMakeACheckpointDue) {
  replica_.append_write(kTestImageBytes, "x");
  EXPECT_FALSE(replica_.storage->is_checkpoint_due());
  replica_.storage->get_image().write(0, Bytes(replica_.options.max_checkpoint_log_bytes, '\0'));
  EXPECT_TRUE(replica_.storage->is_checkpoint_due());
}

TEST_F(ResourceBoundTest, LargeWritesOfSmallRecordsWaitForTheCheckpoint) {
  replica_.append_write(kTestImageBytes, "x");
  replica_.begin_checkpoint();
  const Bytes zeros(kDiskBlockBytes, '\0');
  for (uint64_t size = 0; size <= replica_.options.get_max_replay_bytes(); size += zeros.size()) {
    replica_.storage->get_image().write(0, zeros);
  }
  EXPECT_THAT(replica_.storage->get_write_status(), HasError(StatusCode::kUnavailable, "lags"));
}

// A sync takes the same time for any size.
TEST(CheckpointRateTest, WindowGrowsOnADiskWithAFixedLatency) {
  for (const Duration latency : {10ms, 25ms, 50ms, 100ms}) {
    SimulatedWorld world(1);
    TestReplica replica(world, {});
    ASSERT_THAT(replica.start(), IsOk());
    replica.disk.get_options().sync_latency = {latency, latency};
    replica.append_write(0, Bytes(4 << 20, 'x'));
    replica.sync_log();
    replica.sync_random_writes(3);
    const WorldTime start_time = world.get_time();
    replica.complete_checkpoint();
    EXPECT_LT(world.get_time() - start_time, 100 * latency) << "latency_ms=" << latency / 1ms;
  }
}

// Other nodes may share the disk, and have early results.
TEST(CheckpointRateTest, BlockingCheckpointDelaysOtherSyncsLittle) {
  SimulatedWorld world(1);
  TestReplica replica(world,
                      {.min_checkpoint_log_bytes = 1 << 20, .max_checkpoint_log_bytes = 1 << 20});
  ASSERT_THAT(replica.start(), IsOk());
  replica.runs_checkpoints = false;
  replica.append_write(0, Bytes(16 << 20, 'x'));
  replica.sync_log();
  replica.sync_random_writes(3);
  replica.disk.get_options().cache_drain_time_per_kibibyte = 100us;
  const auto other_file = replica.mount->open_file("other", OpenMode::kCreateIfMissing);
  replica.storage->set_persisted_lsn(replica.synced_lsn);
  replica.begin_checkpoint();
  ASSERT_FALSE(replica.storage->get_write_status().ok());
  Duration max_latency{};
  while (replica.storage->is_checkpoint_running()) {
    const WorldTime start_time = world.get_time();
    bool is_synced = false;
    (*other_file)->sync([&](const Status&) { is_synced = true; });
    ASSERT_TRUE(world.run_until([&] { return is_synced; }, kTestTimeout));
    max_latency = std::max<Duration>(max_latency, world.get_time() - start_time);
  }
  EXPECT_LT(max_latency, 100ms);
}

// Each frame alone takes 75 ms, and also waits for the background writes.
TEST(CheckpointRateTest, SlowFramesDoNotEnlargeTheWindow) {
  SimulatedWorld world(1);
  TestReplica replica(world, {});
  ASSERT_THAT(replica.start(), IsOk());
  replica.disk.get_options().cache_drain_time_per_kibibyte = 250us;
  constexpr uint64_t kWriteBytes = 300 << 10;
  Duration max_latency{};
  for (uint64_t index = 0; index < 400; ++index) {
    const WorldTime start_time = world.get_time();
    replica.append_write(index % 100 * kWriteBytes, Bytes(kWriteBytes, 'x'));
    replica.sync_log();
    max_latency = std::max<Duration>(max_latency, world.get_time() - start_time);
  }
  EXPECT_LT(max_latency, 200ms) << "max_latency_ms=" << max_latency / 1ms;
  EXPECT_GT(replica.storage->get_statistics().checkpoint_count, 0);
}

// Returns the longest sync of a small frame during a checkpoint, on a disk with syncs of 42 ms.
Duration measure_syncs_beside_checkpoint(const StorageOptions& options) {
  SimulatedWorld world(1);
  TestReplica replica(world, options);
  EXPECT_THAT(replica.start(), IsOk());
  replica.append_write(0, Bytes(8 << 20, 'x'));
  replica.sync_log();
  world.run_for(1s);
  replica.disk.get_options().sync_latency = {42ms, 42ms};
  replica.disk.get_options().cache_drain_time_per_kibibyte = 500us;
  replica.sync_random_writes(2);
  // The log then outruns the checkpoint, which therefore makes no pauses.
  replica.begin_checkpoint();
  for (int count = 0; count < 8; ++count) replica.storage->get_image().modify(0, 8 << 20);
  Duration max_latency{};
  while (replica.storage->is_checkpoint_running()) {
    const WorldTime start_time = world.get_time();
    replica.sync_random_writes(1);
    max_latency = std::max<Duration>(max_latency, world.get_time() - start_time);
  }
  return max_latency;
}

// An early result is safe after one sync, to which each background writer adds a window of 40 ms.
TEST(CheckpointRateTest, SmallSyncsBesideACheckpointStayShort) {
  // The log stays in one segment, so only the checkpoint writes.
  EXPECT_LT(measure_syncs_beside_checkpoint({.min_segment_bytes = 4 << 20}) / 1.0ms, 100);
  // The prewriting of a segment is a second writer.
  EXPECT_LT(measure_syncs_beside_checkpoint({}) / 1.0ms, 125);
}

TEST(CheckpointRateTest, WindowGrowsOnADiskWithALongAndVaryingLatency) {
  SimulatedWorld world(1);
  TestReplica replica(world, {});
  ASSERT_THAT(replica.start(), IsOk());
  replica.disk.get_options().sync_latency = {200ms, 300ms};
  replica.append_write(0, Bytes(4 << 20, 'x'));
  replica.sync_log();
  world.run_for(1s);
  const WorldTime start_time = world.get_time();
  replica.complete_checkpoint();
  EXPECT_LT(world.get_time() - start_time, 100 * 300ms);
}

TEST(DeferredWritesTest, OverwritesDoNotAccumulate) {
  DeferredWrites writes;
  Bytes expected(8192, '\0');
  for (uint32_t index = 0; index < 4096; ++index) {
    const Bytes data(4096, static_cast<char>(index));
    writes.add_write(0, index * 7 % 4096, data);
    expected.replace(index * 7 % 4096, data.size(), data);
  }
  EXPECT_LT(writes.get_uncopied_bytes(0), 1 << 20);
  Bytes actual(expected.size(), '\0');
  visit_valid_runs(writes.take_runs(0), [&](uint32_t offset, ByteView data) {
    actual.replace(offset, data.size(), data);
  });
  EXPECT_TRUE(actual == expected);
}

TEST(DeferredWritesTest, ReplayLoadsChunksBeyondTheLimit) {
  for (const bool is_on_disk : {false, true}) {
    SimulatedWorld world(1);
    StorageOptions options = make_tiny_options();
    options.max_deferred_write_bytes = 2 * kDiskBlockBytes;
    TestReplica replica(world, options);
    ASSERT_THAT(replica.start(), IsOk());
    replica.runs_checkpoints = false;
    replica.append_write(0, Bytes(kTestImageBytes, 'x'));
    replica.complete_checkpoint();
    replica.sync_random_writes(300);
    replica.kill();
    ASSERT_THAT(replica.start(), IsOk());
    const StorageStatistics statistics = replica.storage->get_statistics();
    EXPECT_LT(statistics.unloaded_bytes, statistics.checkpoint_stored_bytes / 2);
    replica.storage->set_image_on_disk(is_on_disk);
    replica.runs_checkpoints = true;
    replica.sync_random_writes(300);
    replica.check_contents();
  }
}

TEST_F(ResourceBoundTest, ImageOnDiskFreesAChunkOfZeros) {
  replica_.storage->set_image_on_disk(true);
  replica_.append_write(0, Bytes(replica_.options.chunk_bytes, '\0'));
  char* page = replica_.storage->get_image().modify(0, 0);
  replica_.complete_checkpoint();
  world_.run_for(1s);
  unsigned char residency = 1;
  ASSERT_EQ(mincore(page, 1, &residency), 0);
  EXPECT_EQ(residency & 1, 0);
  replica_.check_contents();
}

TEST_F(ResourceBoundTest, StalledExportPinsOnlyItsOwnExtents) {
  const auto overwrite_image = [&] {
    replica_.append_write(0, Bytes(kTestImageBytes, 'x'));
    replica_.complete_checkpoint();
  };
  overwrite_image();
  const auto source = replica_.storage->export_checkpoint();
  for (int round = 0; round < 20; ++round) overwrite_image();
  EXPECT_LT(replica_.disk.find_file(kExtentFileName)->get_size(),
            4 * replica_.storage->get_statistics().checkpoint_stored_bytes);
}

}  // namespace
}  // namespace minitx
