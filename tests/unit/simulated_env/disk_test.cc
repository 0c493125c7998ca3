#include "simulated_env/disk.h"

#include <gmock/gmock.h>

#include <set>

namespace minitx {
namespace {

class SimulatedDiskTest : public testing::Test {
 protected:
  SimulatedDiskTest() { open_file(); }

  void open_file() { file_ = *mount_->open_file("file", OpenMode::kCreateIfMissing); }

  // Starts an operation with a callback, and returns its result.
  template <typename Operation>
  StatusCode run_operation(Operation operation) {
    std::optional<StatusCode> code;
    operation([&](const Status& status) { code = status.code(); });
    EXPECT_TRUE(world_.run_until([&] { return code.has_value(); }, 10s));
    return code.value_or(StatusCode::kTimeout);
  }
  StatusCode write_block(uint64_t offset, char value) {
    block_.fill(value);
    return run_operation([&](auto callback) {
      file_->write(offset, {block_.data(), block_.size()}, callback);
    });
  }
  StatusCode sync_all() {
    run_operation([&](auto callback) { mount_->sync_directory(callback); });
    return run_operation([&](auto callback) { file_->sync(callback); });
  }
  std::set<char> read_distinct_bytes() {
    EXPECT_TRUE(file_->read_blocking(0, block_).ok());
    return {block_.begin(), block_.end()};
  }
  void lose_power(double keep_probability) {
    file_.reset();
    disk_.lose_power(keep_probability);
    open_file();
  }

  alignas(kDiskBlockBytes) std::array<char, kDiskBlockBytes> block_{};
  SimulatedWorld world_{1};
  SimulatedDisk disk_{world_, "/data"};
  SimulatedProcess process_{world_, "host"};
  std::unique_ptr<Disk> mount_ = disk_.mount(process_);
  std::unique_ptr<File> file_;
};

TEST_F(SimulatedDiskTest, PowerLossKeepsSyncedDataAndTearsUnsyncedBlocks) {
  std::set<std::set<char>> results;
  for (int round = 0; round < 20; ++round) {
    write_block(0, 'a');
    sync_all();
    write_block(0, 'b');
    lose_power(round % 2 == 0 ? 0 : 0.5);
    results.insert(read_distinct_bytes());
  }
  EXPECT_THAT(results, testing::IsSupersetOf({std::set{'a'}, std::set{'a', 'b'}}));
  EXPECT_THAT(results, testing::Each(testing::IsSubsetOf({'a', 'b'})));
}

TEST_F(SimulatedDiskTest, PowerLossDropsUnsyncedRename) {
  sync_all();
  ASSERT_TRUE(mount_->rename_file("file", "renamed").ok());
  file_.reset();
  disk_.lose_power(0);
  EXPECT_THAT(*mount_->list_files(), testing::ElementsAre("file"));
}

TEST_F(SimulatedDiskTest, FailedSyncMakesNothingDurable) {
  sync_all();
  write_block(0, 'a');
  disk_.set_sync_failure(true);
  EXPECT_EQ(sync_all(), StatusCode::kIoError);
  lose_power(0);
  EXPECT_EQ(file_->get_size(), 0);
}

TEST_F(SimulatedDiskTest, FullDiskAllowsOnlyOverwrites) {
  write_block(0, 'a');
  disk_.set_full(true);
  EXPECT_EQ(write_block(0, 'b'), StatusCode::kOk);
  EXPECT_EQ(write_block(kDiskBlockBytes, 'b'), StatusCode::kResourceExhausted);
}

TEST_F(SimulatedDiskTest, StallDelaysOperations) {
  disk_.stall_for(2s);
  write_block(0, 'a');
  EXPECT_GE(world_.get_time(), 2s);
}

TEST_F(SimulatedDiskTest, SnapshotUndoesFlippedBit) {
  write_block(0, 'a');
  sync_all();
  const SimulatedDisk::Snapshot snapshot = disk_.take_snapshot();
  ASSERT_TRUE(disk_.flip_random_bit());
  EXPECT_EQ(read_distinct_bytes().size(), 2);
  file_.reset();
  disk_.restore_snapshot(snapshot);
  open_file();
  EXPECT_EQ(read_distinct_bytes(), std::set{'a'});
}

}  // namespace
}  // namespace minitx
