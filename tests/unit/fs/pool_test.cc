// External pools and files: their operations, limits and costs.
#include <set>

#include "fs/volume.h"
#include "minitx/fs/parallel.h"
#include "pool_fixture.h"

namespace minitx::fs {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr uint64_t kBlock = kPoolBlockBytes;

class PoolTest : public PoolFixture {
 protected:
  std::vector<Extent> get_extents(InodeId file) { return run_task(fs_->map_extents(file)).extents; }
};

TEST_F(PoolTest, CreatesListsAndRemovesPools) {
  const Pool other = run_task(fs_->create_pool("archive", 1 << 20, 512));
  EXPECT_EQ(get_errno(fs_->create_pool("archive", 1 << 20, 512)), EEXIST);
  const Pool found = run_task(start_process()->find_pool("archive"));
  EXPECT_EQ(std::tuple(found.id, found.size, found.block_bytes),
            std::tuple(other.id, 1 << 20, 512));
  EXPECT_THAT(run_task(fs_->list_pools()),
              ElementsAre(Field(&Pool::name, "archive"), Field(&Pool::name, "disks")));
  EXPECT_THAT(list_names(root_), ElementsAre("file"));
  EXPECT_EQ(expect_consistent().pool_count, 2);

  const InodeId file = create_external_file("other", other);
  run_task(write_extents(*fs_, file, 0, 1));
  EXPECT_EQ(get_errno(fs_->remove_pool("archive")), EBUSY);
  EXPECT_FALSE(run_task(fs_->find_pool("archive")).is_closed);
  run_task(fs_->truncate(file, 0));
  run_task(fs_->remove_pool("archive"));
  EXPECT_EQ(get_errno(fs_->find_pool("archive")), ENOENT);
  // This client still has its copy of the bitmap.
  EXPECT_EQ(get_errno(fs_->allocate_extent(file, 1)), ESTALE);
  run_task(fs_->unlink(root_, "other"));
  EXPECT_EQ(expect_consistent().pool_count, 1);
}

TEST_F(PoolTest, RejectsInvalidArguments) {
  for (const auto& [size, block_bytes] :
       std::vector<std::pair<uint64_t, uint64_t>>{{0, 512},
                                                  {1000, 512},
                                                  {3000, 1000},
                                                  {256, 256},
                                                  {1 << 20, 0},
                                                  {uint64_t{1} << 31, uint64_t{1} << 31},
                                                  {uint64_t{1} << 51, 512},
                                                  {uint64_t{1} << 63, 1 << 30}}) {
    EXPECT_EQ(get_errno(fs_->create_pool("other", size, block_bytes)), EINVAL) << size;
  }
  EXPECT_EQ(get_errno(fs_->create_pool("a/b", 512, 512)), EINVAL);
  EXPECT_EQ(get_errno(fs_->make_directory(root_, "directory", {.pool = pool_.id})), EINVAL);
  EXPECT_EQ(get_errno(fs_->create(root_, "other", {.pool = PoolId()})), ESTALE);
  EXPECT_EQ(get_errno(fs_->create(root_, "other", {.pool = PoolId{root_}})), EINVAL);
  const InodeId plain = create_file(root_, "plain");
  EXPECT_EQ(get_errno(fs_->allocate_extent(plain, 1)), EINVAL);
  EXPECT_EQ(get_errno(fs_->map_extents(plain)), EINVAL);
  EXPECT_EQ(get_errno(fs_->allocate_extent(file_, 0)), EINVAL);
  EXPECT_EQ(get_errno(fs_->read(file_, 0, 1)), EREMOTE);
  EXPECT_EQ(get_errno(fs_->write(file_, 0, "x")), EREMOTE);
  EXPECT_EQ(get_errno(fs_->append(file_, "x")), EREMOTE);
  EXPECT_EQ(get_errno(fs_->allocate_blocks(file_, 0, 1)), EREMOTE);
  EXPECT_EQ(get_errno(fs_->free_blocks(file_, 0, 1)), EREMOTE);
  EXPECT_EQ(get_errno(fs_->free_extents(file_, 1, kBlock)), EINVAL);
  EXPECT_EQ(get_errno(fs_->truncate(file_, kMaxExternalBytes + 1)), EFBIG);

  const ExtentAllocation first = run_task(fs_->allocate_extent(file_, kBlock));
  const ExtentAllocation second = run_task(fs_->allocate_extent(file_, kBlock));
  for (const std::vector<WrittenExtent>& extents :
       std::vector<std::vector<WrittenExtent>>{{},
                                               {{first, 1, 1}},
                                               {{first, 0, 0}},
                                               {{first, 0, kBlock + 1}},
                                               {{{first.id + 2}, 0, 1}},
                                               {{first, 0, kBlock}, {first, kBlock, kBlock}},
                                               {{first, kBlock, kBlock}, {second, 0, kBlock}}}) {
    EXPECT_EQ(get_errno(fs_->publish_extents(file_, extents)), EINVAL);
  }
  EXPECT_EQ(get_errno(fs_->publish_extents(file_, {{first, kMaxExternalBytes, 1}})), EFBIG);
  EXPECT_EQ(get_errno(start_process()->publish_extents(file_, {{first, 0, 1}})), EINVAL);
  const InodeId other =
      create_external_file("other", run_task(fs_->create_pool("other", 512, 512)));
  EXPECT_EQ(get_errno(fs_->publish_extents(other, {{first, 0, 1}})), EXDEV);
  run_task(fs_->cancel_extent(first));
  EXPECT_EQ(get_errno(fs_->cancel_extent(first)), EINVAL);
  EXPECT_EQ(get_errno(fs_->publish_extents(file_, {{first, 0, 1}})), EINVAL);
  EXPECT_EQ(expect_consistent().unpublished_extent_count, 1);
}

TEST_F(PoolTest, AnAllocationIsInvisibleUntilItIsPublished) {
  const ExtentAllocation allocation = run_task(fs_->allocate_extent(file_, 4 * kBlock + 1));
  EXPECT_EQ(allocation.length, 5 * kBlock);
  EXPECT_THAT(get_extents(file_), IsEmpty());
  EXPECT_EQ(run_task(fs_->get_attributes(file_)).size, 0);
  EXPECT_EQ(get_used_block_count(), 5);

  run_task(fs_->publish_extents(file_, {{allocation, kBlock, kBlock + 10}}));
  const Attributes attributes = run_task(start_process()->lookup(root_, "file"));
  EXPECT_EQ(std::tuple(attributes.mode, attributes.size, attributes.external_bytes,
                       attributes.block_count),
            std::tuple(S_IFREG | 0644, 2 * kBlock + 10, 2 * kBlock, 0));
  EXPECT_EQ(get_used_block_count(), 2);
  const ExtentMap map = run_task(fs_->map_extents(file_, kBlock + 5, 7));
  EXPECT_THAT(map.extents, ElementsAre(Extent{kBlock + 5, allocation.pool_offset + 5, 7}));
  EXPECT_EQ(std::tuple(map.pool, map.file_size, map.data_version, map.end_offset),
            std::tuple(pool_.id, attributes.size, attributes.data_version, kBlock + 12));
  EXPECT_EQ(expect_consistent().extent_count, 1);
}

TEST_F(PoolTest, TruncationNeverExposesOldBytesOfABlock) {
  const uint64_t pool_offset = run_task(write_extents(*fs_, file_, 0, 3 * kBlock));
  run_task(fs_->truncate(file_, kBlock + 1));
  run_task(fs_->truncate(file_, 3 * kBlock));
  EXPECT_THAT(get_extents(file_), ElementsAre(Extent{0, pool_offset, kBlock + 1}));
  EXPECT_EQ(get_used_block_count(), 2);
  expect_consistent();
}

TEST_F(PoolTest, APartialBlockCannotDropLaterData) {
  run_task(write_extents(*fs_, file_, 0, 100));
  const ExtentAllocation allocation = run_task(fs_->allocate_extent(file_, 1));
  EXPECT_EQ(get_errno(fs_->publish_extents(file_, {{allocation, 0, 99}})), EINVAL);
  run_task(fs_->publish_extents(file_, {{allocation, 0, 101}}));
  EXPECT_THAT(get_extents(file_), ElementsAre(Extent{0, allocation.pool_offset, 101}));
  EXPECT_EQ(get_used_block_count(), 1);
}

TEST_F(PoolTest, AConditionalPublicationDetectsAnotherWriter) {
  const uint64_t old_version = run_task(fs_->map_extents(file_)).data_version;
  const ExtentAllocation allocation = run_task(fs_->allocate_extent(file_, 1));
  run_task(start_process()->truncate(file_, 1));
  EXPECT_EQ(get_errno(fs_->publish_extents(file_, {{allocation, 0, 1}}, old_version)), EAGAIN);
  const uint64_t version = run_task(start_process()->map_extents(file_)).data_version;
  run_task(fs_->publish_extents(file_, {{allocation, 0, 1}}, version));
  EXPECT_NE(run_task(fs_->map_extents(file_)).data_version, version);
}

TEST_F(PoolTest, RemovalFreesTheExtentsAfterTheLastNameAndClose) {
  run_task(write_extents(*fs_, file_, 0, 3 * kBlock));
  run_task(fs_->link(file_, root_, "link"));
  run_task(fs_->unlink(root_, "link"));
  const InodeId newer = create_external_file("newer", pool_);
  run_task(write_extents(*fs_, newer, 0, 2 * kBlock));
  EXPECT_EQ(get_used_block_count(), 5);
  run_task(start_process()->rename(root_, "newer", root_, "file"));
  EXPECT_EQ(get_used_block_count(), 2);

  Process& reader = start_process();
  run_task(reader->open_inode(newer));
  run_task(fs_->unlink(root_, "file"));
  EXPECT_EQ(run_task(reader->map_extents(newer)).extents.size(), 1);
  EXPECT_EQ(get_used_block_count(), 2);
  run_task(reader->close_inode(newer));
  EXPECT_EQ(get_used_block_count(), 0);
  expect_consistent();
}

TEST_F(PoolTest, AnAllocationOutlivesItsFile) {
  const ExtentAllocation allocation = run_task(fs_->allocate_extent(file_, kBlock));
  run_task(start_process()->unlink(root_, "file"));
  EXPECT_EQ(get_used_block_count(), 1);
  EXPECT_EQ(get_errno(fs_->publish_extents(file_, {{allocation, 0, 1}})), ESTALE);
  EXPECT_EQ(get_errno(fs_->allocate_extent(file_, 1)), ESTALE);
  run_task(fs_->cancel_extent(allocation));
  EXPECT_EQ(get_used_block_count(), 0);
  expect_consistent();
}

TEST_F(PoolTest, EachStepTakesOneExchangeAndAppendsMerge) {
  fs_->get_volume().random.seed(1);
  const uint64_t pool_offset = run_task(write_extents(*fs_, file_, 0, kBlock));
  Trace trace;
  for (uint64_t index = 1; index < 100; ++index) {
    run_task(write_extents(*fs_, file_, index * kBlock, kBlock).record_trace(trace));
  }
  EXPECT_EQ(trace.exchange_count, 2 * 99);
  EXPECT_THAT(trace.node_ids, ElementsAre(file_.get_node_id()));
  trace = {};
  EXPECT_THAT(run_task(fs_->map_extents(file_).record_trace(trace)).extents,
              ElementsAre(Extent{0, pool_offset, 100 * kBlock}));
  run_task(fs_->unlink(root_, "file").record_trace(trace));
  EXPECT_EQ(trace.exchange_count, 2);
}

TEST_F(PoolTest, ConcurrentClientsFillAPoolExactly) {
  constexpr uint64_t kBlockCount = 2 * kBlocksPerBitmap + 77;
  const Pool pool = run_task(fs_->create_pool("small", kBlockCount * 512, 512));
  const InodeId file = create_external_file("small", pool);
  const std::array clients = {&start_process(), &start_process(), &start_process()};
  std::map<uint64_t, uint64_t> lengths;
  const std::function<Task<>(size_t)> fill_pool = [&](size_t index) -> Task<> {
    while (true) {
      const Result<ExtentAllocation> allocation =
          co_await (*clients[index % 3])->allocate_extent(file, (index * 37 + 1) * 512).capture();
      if (allocation.error().number == ENOSPC) co_return kDone;
      if (!allocation.ok()) co_return allocation.error();
      EXPECT_TRUE(lengths.emplace(allocation->pool_offset, allocation->length).second);
    }
  };
  run_task(run_in_parallel(12, 12, fill_pool));
  uint64_t end_offset = 0;
  for (const auto& [offset, length] : lengths) {
    ASSERT_EQ(offset, end_offset);
    end_offset += length;
  }
  EXPECT_EQ(end_offset, pool.size);
  EXPECT_EQ(expect_consistent().unpublished_extent_count, lengths.size());
}

TEST_F(PoolTest, FindsTheLastFreeBlock) {
  run_task(write_extents(*fs_, file_, 0, pool_.size));
  EXPECT_EQ(get_errno(fs_->allocate_extent(file_, 1)), ENOSPC);
  const uint64_t offset = 7 * kBytesPerBitmap + 5 * kBlock;
  const Extent freed = run_task(fs_->map_extents(file_, offset, kBlock)).extents.at(0);
  run_task(start_process()->free_extents(file_, offset, kBlock));
  const ExtentAllocation allocation = run_task(fs_->allocate_extent(file_, UINT64_MAX));
  EXPECT_EQ(std::tuple(allocation.pool_offset, allocation.length),
            std::tuple(freed.pool_offset, kBlock));
  expect_consistent();
}

TEST_F(PoolTest, AFullPoolReadsOnlyTheTotalsOfItsSections) {
  // Three bitmaps in each section, and a short one in the last.
  const Pool pool = run_task(fs_->create_pool("large", 2050 * kBytesPerBitmap + kBlock, kBlock));
  const InodeId file = create_external_file("large", pool);
  for (uint64_t offset = 0; offset < pool.size;) {
    const uint64_t length = std::min(100 * kBytesPerBitmap, pool.size - offset);
    run_task(write_extents(*fs_, file, offset, length));
    offset += length;
  }
  Process& process = start_process();
  EXPECT_EQ(get_errno(process->allocate_extent(file, 1)), ENOSPC);
  size_t read_count = 0;
  process.client.on_execute = [&](const Minitransaction& items, const auto&) {
    read_count +=
        std::ranges::count(items.get_items(), ItemKind::kRead, &Minitransaction::Item::kind);
  };
  EXPECT_EQ(get_errno(process->allocate_extent(file, 1)), ENOSPC);
  process.client.on_execute = {};
  // Each of the at most 7 steps of the search also probes the 3 nodes.
  EXPECT_LE(read_count, 684 + 7 * 3);
  run_task(fs_->truncate(file, pool.size - kBlock));
  EXPECT_EQ(run_task(process->allocate_extent(file, UINT64_MAX)).length, kBlock);
  expect_consistent();
}

TEST_F(PoolTest, TheFirstPoolSetsItsFeatureBit) {
  EXPECT_EQ(run_task(read_superblock(fs_->get_volume().channel)).required_features,
            kExternalPoolsFeature);
}

TEST_F(PoolTest, TheLastCloseKeepsThreeExtentsInTheInode) {
  // The third extent ends in the word that is the root of an ordinary file's gap map.
  write_fragments(file_, 3);
  const std::vector<Extent> expected = get_extents(file_);
  Process& process = start_process();
  run_task(process->open_inode(file_));
  size_t exchange_count = 0;
  process.client.on_execute = [&](const auto&, const auto&) { ++exchange_count; };
  run_task(process->close_inode(file_));
  run_task(process->wait_for_background_tasks());
  process.client.on_execute = {};
  EXPECT_EQ(exchange_count, 1);
  EXPECT_EQ(get_extents(file_), expected);
  expect_consistent();
}

TEST_F(PoolTest, ASplitThatClaimsBlocksOfItsOwnTreeIsRepeated) {
  // The root is full, and its leaves have 51, 51 and 98 extents.
  write_fragments(file_, 200);
  Volume& volume = fs_->get_volume();
  const Bytes inode = run_task(
      volume.channel.read(get_inode_address(file_), sizeof(Inode), volume.channel.make_deadline()));
  const auto leaves = list_used_entries(get_extent_root(parse_bytes<Inode>(inode)).entries);
  ASSERT_EQ(leaves.size(), 3);
  std::vector<WrittenExtent> extents;
  for (uint64_t index = 0; index < 10; ++index) {
    extents.push_back({run_task(fs_->allocate_extent(file_, 1)),
                       leaves[2].file_offset + (2 * index + 1) * kBlock, kBlock});
  }
  // As from a stale bitmap: the parent of the split leaf gets that leaf's own block.
  for (const size_t index : {2, 1}) {
    volume.free_space.add_candidate_bits(
        Table::kBlocks, volume.geometry[Table::kBlocks].get_bits(leaves[index].address));
  }
  run_task(fs_->publish_extents(file_, extents));
  EXPECT_EQ(run_task(fs_->get_attributes(file_)).block_count, 5);
  EXPECT_EQ(run_task(start_process()->get_attributes(file_)).external_bytes, 210 * kBlock);
  EXPECT_EQ(get_used_block_count(), 210);
  expect_consistent();
}

class PublishAndRenameTest : public PoolTest {
 protected:
  Task<> publish_frame(const std::string& old_name, RenameMode mode) {
    return fs_->publish_and_rename(frame_, {{allocation_, 0, kBlock + 1}}, scratch_, old_name,
                                   shot_, "frame", mode);
  }

  InodeId scratch_ = run_task(fs_->make_directory(root_, "scratch", {.node_id = 1})).inode;
  InodeId shot_ = run_task(fs_->make_directory(root_, "shot", {.node_id = 2})).inode;
  InodeId frame_ = run_task(fs_->create(scratch_, "new", {.pool = pool_.id})).inode;
  ExtentAllocation allocation_ = run_task(fs_->allocate_extent(frame_, 3 * kBlock));
};

TEST_F(PublishAndRenameTest, OneMinitransactionPublishesRenamesAndFreesTheReplacedFile) {
  const InodeId replaced = run_task(fs_->create(shot_, "frame", {.pool = pool_.id})).inode;
  run_task(write_extents(*fs_, replaced, 0, 5 * kBlock));
  EXPECT_EQ(count_exchanges(publish_frame("new", RenameMode::kReplace)), 1);
  EXPECT_THAT(list_names(scratch_), IsEmpty());
  const Attributes found = run_task(start_process()->lookup(shot_, "frame"));
  EXPECT_EQ(std::tuple(found.inode, found.size), std::tuple(frame_, kBlock + 1));
  EXPECT_THAT(get_extents(frame_), ElementsAre(Extent{0, allocation_.pool_offset, kBlock + 1}));
  EXPECT_EQ(get_used_block_count(), 2);
  EXPECT_EQ(get_errno(fs_->cancel_extent(allocation_)), EINVAL);
  EXPECT_EQ(expect_consistent().unpublished_extent_count, 0);
}

TEST_F(PublishAndRenameTest, AFailedRenamePublishesNothing) {
  create_file(shot_, "frame");
  create_file(scratch_, "other");
  EXPECT_EQ(get_errno(publish_frame("new", RenameMode::kNoReplace)), EEXIST);
  EXPECT_EQ(get_errno(publish_frame("absent", RenameMode::kReplace)), ENOENT);
  EXPECT_EQ(get_errno(publish_frame("other", RenameMode::kReplace)), EAGAIN);
  EXPECT_THAT(get_extents(frame_), IsEmpty());
  EXPECT_EQ(expect_consistent().unpublished_extent_count, 1);
  run_task(publish_frame("new", RenameMode::kReplace));
  EXPECT_EQ(expect_consistent().extent_count, 1);
}

TEST_F(PublishAndRenameTest, AFailedPublicationRenamesNothing) {
  run_task(fs_->cancel_extent(allocation_));
  EXPECT_EQ(get_errno(publish_frame("new", RenameMode::kReplace)), EINVAL);
  EXPECT_THAT(list_names(scratch_), ElementsAre("new"));
  EXPECT_THAT(list_names(shot_), IsEmpty());
}

TEST_F(PoolTest, APetabyteStoresOnlyTheUsedBitmapsOnAllNodes) {
  const Pool pool = run_task(fs_->create_pool("large", uint64_t{1} << 50, kBlock));
  const InodeId file = create_external_file("large", pool);
  std::set<NodeId> node_ids;
  for (int index = 0; index < 60; ++index) {
    const ExtentAllocation allocation = run_task(fs_->allocate_extent(file, kBytesPerBitmap));
    node_ids.insert(get_node_id(fs_->get_volume().pools.allocations.at(allocation.id).run.bitmap));
    run_task(
        fs_->publish_extents(file, {{allocation, index * kBytesPerBitmap, allocation.length}}));
  }
  EXPECT_EQ(node_ids.size(), 3);
  const PoolUsage usage = run_task(fs_->get_pool_usage(pool.id));
  EXPECT_EQ(usage.used_bytes, run_task(fs_->get_attributes(file)).external_bytes);
  // Each bitmap can add a summary and a pointer block.
  EXPECT_GE(usage.bitmap_bytes, 60 * kBlockBytes);
  EXPECT_LE(usage.bitmap_bytes, (3 * 60 + 10) * kBlockBytes);
  expect_consistent();
  run_task(fs_->unlink(root_, "large"));
  run_task(fs_->remove_pool("large"));
  EXPECT_EQ(expect_consistent().block_count, 2);
}

TEST_F(PoolTest, AFullFileSystemUsesTheStoredBitmapsAndFreesExtents) {
  write_fragments(file_, 300);
  const InodeId filler = create_file(root_, "filler");
  uint64_t block_index = 0;
  for (const uint64_t step_count : {512, 1}) {
    while (get_errno(fs_->allocate_blocks(filler, block_index, step_count)) == 0) {
      block_index += step_count;
    }
  }
  while (get_errno(fs_->make_directory(root_, std::to_string(++block_index))) == 0) continue;
  Process& process = start_process();
  run_task(process->cancel_extent(run_task(process->allocate_extent(file_, 1))));
  run_task(fs_->truncate(file_, 1));
  EXPECT_EQ(get_used_block_count(), 1);
  expect_consistent();
}

TEST_F(PoolTest, AFragmentedFileIsMappedInPagesAndFreedInSteps) {
  constexpr uint64_t kExtentCount = kMaxReplacedExtentCount + 1;
  write_fragments(file_, kExtentCount);
  const uint64_t size = (2 * kExtentCount - 1) * kBlock;
  uint64_t extent_count = 0;
  for (uint64_t offset = 0; offset < size;) {
    const ExtentMap map = run_task(fs_->map_extents(file_, offset));
    ASSERT_LE(map.extents.size(), kMaxMappedExtentCount);
    extent_count += map.extents.size();
    offset = map.end_offset;
  }
  EXPECT_EQ(extent_count, kExtentCount);
  const ExtentAllocation allocation = run_task(fs_->allocate_extent(file_, size));
  EXPECT_EQ(get_errno(fs_->publish_extents(file_, {{allocation, 0, size}})), E2BIG);
  run_task(fs_->cancel_extent(allocation));
  EXPECT_EQ(expect_consistent().extent_count, kExtentCount);

  run_task(fs_->free_extents(file_, 2 * kBlock, size - 3 * kBlock));
  EXPECT_EQ(get_used_block_count(), 2);
  EXPECT_EQ(run_task(fs_->get_attributes(file_)).block_count, 0);
  expect_consistent();
}

// Two clients with separate caches change one file, which a map of its blocks models.
class ExtentModelTest : public PoolFixture, public testing::WithParamInterface<int> {
 protected:
  struct ModelBlock {
    uint64_t pool_offset;
    uint64_t length;

    bool operator==(const ModelBlock&) const = default;
  };
  using Model = std::map<uint64_t, ModelBlock>;

  static void add_blocks(Model& model, const Extent& extent) {
    for (uint64_t offset = 0; offset < extent.length; offset += kBlock) {
      model[extent.file_offset + offset] = {extent.pool_offset + offset,
                                            std::min(kBlock, extent.length - offset)};
    }
  }

  Model read_model(FileSystem& file_system) {
    Model model;
    for (uint64_t offset = 0;;) {
      const ExtentMap map = run_task(file_system.map_extents(file_, offset));
      for (const Extent& extent : map.extents) add_blocks(model, extent);
      offset = map.end_offset;
      if (offset == map.file_size) return model;
    }
  }

  void publish_random_extents(FileSystem& file_system, uint64_t offset) {
    std::vector<WrittenExtent> extents;
    for (uint64_t count = random_() % 40 + 1; count > 0; --count) {
      const ExtentAllocation allocation =
          run_task(file_system.allocate_extent(file_, (random_() % 3 + 1) * kBlock));
      const uint64_t length = (random_() % (allocation.length / kBlock) + 1) * kBlock;
      extents.push_back({allocation, offset, length});
      add_blocks(model_, {offset, allocation.pool_offset, length});
      offset += length + random_() % 3 * kBlock;
    }
    run_task(file_system.publish_extents(file_, extents));
  }

  void run_random_operation(FileSystem& file_system, uint64_t block_count) {
    const uint64_t offset = random_() % block_count * kBlock;
    const uint64_t choice = random_() % 100;
    if (choice < 85) return publish_random_extents(file_system, offset);
    if (choice < 99) {
      const uint64_t length = random_() % (block_count / 20) * kBlock;
      run_task(file_system.free_extents(file_, offset, length));
      model_.erase(model_.lower_bound(offset), model_.lower_bound(offset + length));
      return;
    }
    const uint64_t kept_bytes = random_() % (kBlock - 1) + 1;
    run_task(file_system.truncate(file_, offset + kept_bytes));
    model_.erase(model_.upper_bound(offset), model_.end());
    if (model_.contains(offset))
      model_[offset].length = std::min(model_[offset].length, kept_bytes);
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  Model model_;
};

TEST_P(ExtentModelTest, MatchesTheModel) {
  cluster_.abort_probability = 0.01;
  const std::array clients = {&start_process(), &start_process()};
  const uint64_t block_count = uint64_t{40} << 3 * (GetParam() % 4);
  for (int step = 1; step <= 300; ++step) {
    run_random_operation(*clients[random_() % 2]->file_system, block_count);
    if (step % 30 != 0) continue;
    ASSERT_TRUE(read_model(*clients[random_() % 2]->file_system) == model_) << step;
    ASSERT_EQ(get_used_block_count(), model_.size());
    ASSERT_TRUE(expect_consistent().is_consistent());
  }
  run_task(fs_->unlink(root_, "file"));
  EXPECT_EQ(get_used_block_count(), 0);
  expect_consistent();
}

TEST_P(ExtentModelTest, ConcurrentUpdatesKeepTheInvariants) {
  const std::array clients = {&start_process(), &start_process(), &start_process()};
  const std::function<Task<>(size_t)> update_file = [&](size_t index) -> Task<> {
    FileSystem& file_system = *clients[index % 3]->file_system;
    const uint64_t offset = random_() % 2000 * kBlock;
    if (index % 200 == 199) co_return co_await file_system.truncate(file_, offset + 1);
    if (index % 10 == 9) co_return co_await file_system.free_extents(file_, offset, 9 * kBlock);
    co_await write_extents(file_system, file_, offset, (index % 4 + 1) * kBlock);
    co_return kDone;
  };
  run_task(run_in_parallel(1000, 6, update_file));
  EXPECT_EQ(get_used_block_count(), read_model(*fs_).size());
  EXPECT_EQ(expect_consistent().unpublished_extent_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExtentModelTest, testing::Range(0, 4));

}  // namespace
}  // namespace minitx::fs
