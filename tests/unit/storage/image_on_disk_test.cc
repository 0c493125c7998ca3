// An image that stays on disk, as on a follower.
#include "unit/storage/test_replica.h"

namespace minitx {
namespace {

class ImageOnDiskTest : public testing::Test {
 protected:
  // Starts with a full image, all of it evicted.
  ImageOnDiskTest() {
    EXPECT_THAT(replica_.start(), IsOk());
    replica_.runs_checkpoints = false;
    replica_.append_write(0, Bytes(kTestImageBytes, 'x'));
    replica_.complete_checkpoint();
    get_storage().set_image_on_disk(true);
    world_.run_for(1s);
  }

  Storage& get_storage() { return *replica_.storage; }
  StorageStatistics get_statistics() { return get_storage().get_statistics(); }
  bool is_evicted() {
    return get_statistics().unloaded_bytes == get_statistics().checkpoint_stored_bytes;
  }

  // The checkpoint alone must hold every write, and so must the running image.
  void check_contents_before_and_after_restart() {
    replica_.check_contents();
    replica_.sync_log();
    replica_.lose_power();
    ASSERT_THAT(replica_.start(), IsOk());
    replica_.check_contents();
  }

  SimulatedWorld world_{1};
  TestReplica replica_{world_};
};

TEST_F(ImageOnDiskTest, CheckpointMergesOverlappingWritesAndReadsNothing) {
  const uint64_t stored_bytes = get_statistics().checkpoint_stored_bytes;
  for (uint64_t index = 0; index < 60; ++index) {
    replica_.append_write(1000 + index % 7 * 30, Bytes(100, static_cast<char>(index)));
  }
  replica_.complete_checkpoint();
  EXPECT_EQ(get_statistics().checkpoint_read_bytes, 0);
  EXPECT_EQ(get_statistics().checkpoint_stored_bytes, stored_bytes + kDiskBlockBytes);
  EXPECT_TRUE(is_evicted());
  check_contents_before_and_after_restart();
}

TEST_F(ImageOnDiskTest, CompactionBoundsTheCheckpointAndEvictsItsChunks) {
  for (int round = 0; round < 200; ++round) {
    replica_.sync_random_writes(10);
    replica_.complete_checkpoint();
    world_.run_for(10ms);
  }
  EXPECT_GT(get_statistics().checkpoint_read_bytes, 0);
  EXPECT_LT(get_statistics().checkpoint_stored_bytes, 2 * kTestImageBytes);
  EXPECT_TRUE(is_evicted());
  check_contents_before_and_after_restart();
}

TEST_F(ImageOnDiskTest, HotChunkIsLoadedInsteadOfCollectingWrites) {
  for (int index = 0; index < 100; ++index) replica_.append_write(0, Bytes(100, 'y'));
  world_.run_for(1s);
  EXPECT_EQ(get_statistics().checkpoint_read_bytes,
            get_statistics().checkpoint_stored_bytes - get_statistics().unloaded_bytes);
  EXPECT_TRUE(get_storage().get_image().load_range(0, 100));
  replica_.check_contents();
}

TEST_F(ImageOnDiskTest, EvictionKeepsTheWritesSinceTheCheckpoint) {
  replica_.check_contents();
  get_storage().set_image_on_disk(false);
  replica_.sync_random_writes(20);
  get_storage().set_image_on_disk(true);
  world_.run_for(1s);
  EXPECT_TRUE(is_evicted());
  replica_.complete_checkpoint();
  check_contents_before_and_after_restart();
}

TEST_F(ImageOnDiskTest, LoadThatSpansTheEndOfACheckpointKeepsItsWrites) {
  replica_.append_write(10, "copied");
  replica_.begin_checkpoint();
  world_.run_for(1s);
  replica_.append_write(13, "later");
  EXPECT_FALSE(get_storage().get_image().load_range(0, 1));
  replica_.complete_checkpoint();
  check_contents_before_and_after_restart();
}

TEST_F(ImageOnDiskTest, PromotionEndsARunningEviction) {
  get_storage().set_image_on_disk(false);
  replica_.check_contents();
  get_storage().set_image_on_disk(true);
  get_storage().set_image_on_disk(false);
  EXPECT_FALSE(world_.run_until([&] { return get_statistics().unloaded_bytes > 0; }, 1s));
}

TEST_F(ImageOnDiskTest, PromotionLoadsEveryChunk) {
  replica_.sync_random_writes(20);
  get_storage().set_image_on_disk(false);
  world_.run_for(1s);
  EXPECT_EQ(get_statistics().unloaded_bytes, 0);
  replica_.check_contents();
}

}  // namespace
}  // namespace minitx
