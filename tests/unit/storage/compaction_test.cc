// Compaction that replaces only the deltas of a chunk.
#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

constexpr uint64_t kChunkBytes = 128 << 10;

void start_with_full_image(TestReplica& replica) {
  replica.runs_checkpoints = false;
  replica.options.chunk_bytes = kChunkBytes;
  replica.options.step_bytes = 24 << 10;
  ASSERT_THAT(replica.start(), IsOk());
  replica.append_write(0, Bytes(2 * kChunkBytes, 'x'));
  replica.complete_checkpoint();
}

// Writes `count` random ranges, which start at `key_count` different offsets.
void append_key_writes(TestReplica& replica, uint64_t key_count, uint64_t count) {
  Random& random = replica.world.get_random();
  for (uint64_t index = 0; index < count; ++index) {
    const auto value = static_cast<char>(random.draw_index(4));
    replica.append_write(random.draw_index(key_count) * (2 * kChunkBytes / key_count),
                         Bytes(random.draw_integer(1, 100), value));
  }
}

TEST(CompactionTest, RepeatedWritesToFewLinesNeverRewriteTheirChunks) {
  SimulatedWorld world(1);
  TestReplica replica(world);
  start_with_full_image(replica);
  const StorageStatistics before = replica.storage->get_statistics();
  constexpr uint64_t kCheckpointCount = 100;
  for (uint64_t round = 0; round < kCheckpointCount; ++round) {
    append_key_writes(replica, 20, 10);
    replica.complete_checkpoint();
  }
  const StorageStatistics after = replica.storage->get_statistics();
  // One block for each of the two chunks, and the manifests.
  EXPECT_LT(after.checkpoint_written_bytes - before.checkpoint_written_bytes,
            kCheckpointCount * 3 * kDiskBlockBytes);
  EXPECT_EQ(after.checkpoint_stored_bytes, before.checkpoint_stored_bytes + 2 * kDiskBlockBytes);
}

TEST(CompactionTest, MergedDeltasSurviveRestartsAndEvictions) {
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    SimulatedWorld world(seed);
    Random& random = world.get_random();
    TestReplica replica(world);
    start_with_full_image(replica);
    replica.disk.get_options().read_slowdown = random.draw_choice({1, 100});
    const uint64_t key_count = random.draw_choice({20, 200, 2000});
    for (int round = 0; round < 60; ++round) {
      if (random.draw_chance(0.2)) replica.storage->set_image_on_disk(random.draw_chance(0.5));
      if (random.draw_chance(0.3)) replica.storage->get_image().load_range(0, 2 * kChunkBytes);
      append_key_writes(replica, key_count, random.draw_choice({1, 10, 50}));
      replica.begin_checkpoint();
      world.run_for(random.draw_duration({0us, 1ms}));
      append_key_writes(replica, key_count, 2);
      replica.sync_log();
      const bool is_interrupted = random.draw_chance(0.05);
      if (!is_interrupted) replica.complete_checkpoint();
      world.run_for(random.draw_duration({0us, 3ms}));
      if (!is_interrupted && random.draw_chance(0.85)) continue;
      replica.lose_power();
      ASSERT_THAT(replica.start(), IsOk());
      if (random.draw_chance(0.7)) replica.check_contents();
    }
  }
}

}  // namespace
}  // namespace minitx
