// Writes with WriteMode::kNoOverwrite. OpenFileModelTest covers random sequences of them.
#include "fs/gap_map.h"

#include "process_fixture.h"

namespace minitx::fs {
namespace {

class GapMapTest : public ProcessFixture {
 protected:
  GapMapTest() : ProcessFixture(2, 8 * kMebibyte) {
    run_task(first_.open_inode(file_, {}));
    run_task(second_.open_inode(file_, {}));
  }

  // Returns whether the write was accepted. Like a mount's, it is unconditional beyond the end.
  Task<bool> write_unless_written(MountInterface mount, uint64_t offset, Bytes data) {
    const WriteResult result = co_await mount.write(file_, offset, data, WriteMode::kNoOverwrite);
    if (offset <= result.attributes.size) co_return !result.is_refused;
    co_await mount.write(file_, offset, data, WriteMode::kOverwrite);
    co_return true;
  }
  bool try_write(const MountInterface& mount, uint64_t offset, const Bytes& data) {
    return run_task(write_unless_written(mount, offset, data));
  }

  uint64_t close_and_count_blocks(const MountInterface& mount) {
    run_task(mount.close_inode(file_, OpenAccess::kRead));
    cluster_.run_until_idle();
    return run_task(fs_->get_attributes(file_)).block_count;
  }

  // Record i consists of the byte i % `stride`.
  Task<> write_records(MountInterface mount, size_t first_index, size_t stride) {
    for (size_t index = first_index; index < kRecordCount; index += stride) {
      const Bytes record(kRecordBytes, static_cast<char>(first_index));
      const bool is_accepted = co_await write_unless_written(mount, index * kRecordBytes, record);
      EXPECT_TRUE(is_accepted) << "index=" << index;
    }
    co_return kDone;
  }

  static constexpr size_t kRecordCount = 3000;
  static constexpr size_t kRecordBytes = 101;
  const InodeId file_ = create_file(root_, "file");
  const MountInterface first_ = start_mount();
  const MountInterface second_ = start_mount();
};

TEST_F(GapMapTest, WrittenZerosAreNoGap) {
  EXPECT_TRUE(try_write(first_, 0, Bytes(10, '\0')));
  const Attributes before = run_task(fs_->get_attributes(file_));
  const WriteResult result = run_task(second_.write(file_, 9, "data", WriteMode::kNoOverwrite));
  EXPECT_TRUE(result.is_refused);
  EXPECT_EQ(result.attributes.size, 10);
  EXPECT_EQ(run_task(fs_->get_attributes(file_)).update_count, before.update_count);
}

TEST_F(GapMapTest, AWriteAtTheEndBeforeATruncationIsRefused) {
  const Bytes block(kBlockBytes, 'x');
  EXPECT_TRUE(try_write(first_, 0, block));
  run_task(second_.set_attributes(file_, {.size = 0}));
  EXPECT_TRUE(
      run_task(first_.write(file_, kBlockBytes, block, WriteMode::kNoOverwrite)).is_refused);
}

TEST_F(GapMapTest, EachByteOfAGapTakesOneWriteAtAnyOffset) {
  for (const uint64_t base : {uint64_t{0}, kFileBytesPerGapBlock - 2,
                              kLastTreeFirstIndex * kBlockBytes, kMaxFileBytes - 5}) {
    EXPECT_TRUE(try_write(first_, base, "a"));
    EXPECT_TRUE(try_write(second_, base + 4, "e"));
    EXPECT_FALSE(try_write(first_, base + 1, "1234"));
    EXPECT_TRUE(try_write(first_, base + 1, "bcd"));
    EXPECT_FALSE(try_write(second_, base + 2, "x"));
    EXPECT_EQ(run_task(fs_->read(file_, base, 10)), "abcde");
    expect_consistent();
  }
}

TEST_F(GapMapTest, ConcurrentWritersOfDisjointRecordsAreNeverRefused) {
  constexpr size_t kWriterCount = 5;
  const auto expect_success = [](const Result<>& result) { EXPECT_TRUE(result.ok()); };
  for (size_t index = 1; index < kWriterCount; ++index)
    start_task(write_records(start_mount(), index, kWriterCount), expect_success);
  cluster_.run_until_idle();
  // This writer starts after the others have left 600 gaps.
  run_task(write_records(first_, 0, kWriterCount));
  Bytes expected;
  for (size_t index = 0; index < kRecordCount; ++index)
    expected.append(kRecordBytes, static_cast<char>(index % kWriterCount));
  EXPECT_TRUE(run_task(fs_->read(file_, 0, kMebibyte)) == expected);
  expect_consistent();
}

TEST_F(GapMapTest, OneOfTwoRacingWritesOfARangeIsAccepted) {
  EXPECT_TRUE(try_write(first_, 50, "x"));
  for (uint64_t offset = 0; offset < 100; ++offset) {
    int accepted_count = 0;
    for (const MountInterface& mount : {first_, second_}) {
      start_task(
          mount.write(file_, offset, Bytes(1, '\0'), WriteMode::kNoOverwrite),
          [&](const Result<WriteResult>& result) { accepted_count += result->is_refused ? 0 : 1; });
    }
    cluster_.run_until_idle();
    EXPECT_EQ(accepted_count, offset == 50 ? 0 : 1);
  }
}

TEST_F(GapMapTest, TheLastCloseFreesAGapMapThatItsClientHasNotCached) {
  for (const uint64_t base : {uint64_t{0}, kLastTreeFirstIndex * kBlockBytes}) {
    run_task(first_.set_attributes(file_, {.size = 0}));
    EXPECT_TRUE(try_write(first_, base, "a"));
    const uint64_t block_count = run_task(fs_->get_attributes(file_)).block_count;
    EXPECT_TRUE(try_write(second_, base + 4, "e"));
    EXPECT_GT(close_and_count_blocks(second_), block_count);
    EXPECT_EQ(close_and_count_blocks(first_), block_count) << "base=" << base;
    for (const MountInterface& mount : {first_, second_}) run_task(mount.open_inode(file_, {}));
  }
}

TEST_F(GapMapTest, SequentialWritesTakeOneExchangeAndNoGapMap) {
  EXPECT_TRUE(try_write(first_, 0, "x"));
  for (uint64_t offset = 1; offset < 10; ++offset)
    EXPECT_EQ(count_exchanges(first_.write(file_, offset, "x", WriteMode::kNoOverwrite)), 1);
  EXPECT_EQ(run_task(fs_->get_attributes(file_)).block_count, 1);
}

TEST_F(GapMapTest, TheLastCloseFreesTheGapMap) {
  EXPECT_TRUE(try_write(first_, 100, "data"));
  EXPECT_GT(close_and_count_blocks(first_), 1);
  EXPECT_TRUE(try_write(second_, 10, "data"));
  EXPECT_EQ(close_and_count_blocks(second_), 1);
  expect_consistent();
}

TEST_F(GapMapTest, AProgramRecordsGapsOnlyWhileAnotherClientHasTheFileOpen) {
  const InodeId file = run_task(fs_->create(root_, "other", {.opens_inode = true})).inode;
  run_task(fs_->write(file, 100, "a"));
  EXPECT_EQ(run_task(first_.open_inode(file, {})).block_count, 1);
  run_task(fs_->write(file, 200, "c"));
  EXPECT_FALSE(run_task(first_.write(file, 101, "b", WriteMode::kNoOverwrite)).is_refused);
}

TEST_F(GapMapTest, AGrowingTruncationKeepsAnEmptyRootThatItsGapNeeds) {
  EXPECT_TRUE(try_write(first_, 0, "a"));
  run_task(fs_->allocate_blocks(file_, kLastTreeFirstIndex, 1));
  run_task(fs_->free_blocks(file_, kLastTreeFirstIndex, 1));
  // An interrupted truncation can leave pointer blocks beyond the end of the file like this.
  const Address size_address = MINITX_INODE_FIELD(file_, size).get_address();
  cluster_.execute_now(Minitransaction().write(0, size_address, view_bytes(uint64_t{1})));
  run_task(first_.set_attributes(file_, {.size = 10}));
  EXPECT_TRUE(try_write(second_, 1, "b"));
  expect_consistent();
}

TEST_F(GapMapTest, AFileGrowsWithoutAGapMapIfNoBlockIsFree) {
  EXPECT_TRUE(try_write(first_, 0, "a"));
  const InodeId filler = create_file(root_, "filler");
  uint64_t block_index = 0;
  while (get_errno(fs_->allocate_blocks(filler, block_index, 1)) == 0) ++block_index;
  EXPECT_EQ(run_task(first_.set_attributes(file_, {.size = 10})).size, 10);
  EXPECT_TRUE(try_write(first_, 20, "b"));
  EXPECT_FALSE(try_write(second_, 20, "c"));
  expect_consistent();
}

}  // namespace
}  // namespace minitx::fs
