// The errors of operations that fail between two of their minitransactions.
#include "fs/volume.h"
#include "pool_fixture.h"

namespace minitx::fs {
namespace {

class PartialChangeTest : public PoolFixture {
 protected:
  // More than one minitransaction frees.
  static constexpr uint64_t kBlockCount = 5 * 2048;

  InodeId create_large_file() {
    const InodeId file = create_file(root_, "large");
    for (uint64_t index = 0; index < kBlockCount; index += 2048)
      run_task(fs_->allocate_blocks(file, index, 2048));
    return file;
  }

  // All nodes stop after the first update of `process_` that stores no record of a client or hold.
  void expect_partial_change(Task<> task) {
    const auto is_write = [](const auto& item) { return item.kind == ItemKind::kWrite; };
    const auto is_record = [&](const auto& item) {
      return is_write(item) && item.length == kStateBytes;
    };
    bool has_updated = false;
    process_.client.on_execute = [&](const Minitransaction& items, const auto&) {
      if (has_updated) cluster_.stopped_node_ids = {0, 1, 2};
      has_updated |= std::ranges::any_of(items.get_items(), is_write) &&
                     std::ranges::none_of(items.get_items(), is_record);
    };
    const Error error = fs_->wait(std::move(task)).error();
    process_.client.on_execute = {};
    cluster_.stopped_node_ids.clear();
    EXPECT_EQ(error.number, EIO);
    EXPECT_THAT(error.message, testing::HasSubstr("only a part of the change has committed"));
    expect_consistent();
  }

  // No sweeper's update precedes the operation.
  Process& process_ =
      start_process({.timeout = std::chrono::seconds(3), .client_timeout = std::chrono::hours(1)});
};

TEST_F(PartialChangeTest, Truncation) {
  const InodeId file = create_large_file();
  expect_partial_change(process_->truncate(file, 0));
  EXPECT_LT(run_task(fs_->get_attributes(file)).size, kBlockCount * kBlockBytes);
}

TEST_F(PartialChangeTest, FreeBlocks) {
  expect_partial_change(process_->free_blocks(create_large_file(), 0, kBlockCount));
}

TEST_F(PartialChangeTest, FreeExtents) {
  write_fragments(file_, 300);
  expect_partial_change(process_->free_extents(file_, 0, 600 * kPoolBlockBytes));
}

TEST_F(PartialChangeTest, RemovalOfAPool) { expect_partial_change(process_->remove_pool("disks")); }

TEST_F(PartialChangeTest, AConditionalTruncationDoesNotConflictWithItsOwnSteps) {
  const InodeId file = create_large_file();
  const Attributes before = run_task(fs_->get_attributes(file));
  const UpdateOptions options = {.expected_data_version = before.data_version,
                                 .expected_size = before.size};
  EXPECT_EQ(get_errno(start_mount().set_attributes(file, {.size = 0}, options)), 0);
  EXPECT_EQ(run_task(fs_->get_attributes(file)).size, 0);
}

TEST_F(PartialChangeTest, NoExecutionBeginsBetweenTwoStepsOfATruncation) {
  const InodeId file = create_large_file();
  const MountInterface mount = start_mount();
  process_.client.on_execute = [&](const auto&, const auto&) {
    const Address size = get_inode_address(file) + offsetof(Inode, size);
    const TransactionResult result = cluster_.execute_now(
        Minitransaction().read(get_node_id(size), get_offset(size), sizeof(uint64_t)));
    if (parse_bytes<uint64_t>(result.reads[0]) < kBlockCount * kBlockBytes) process_.client.pause();
  };
  std::optional<int> error_number;
  start_task(process_->truncate(file, 0),
             [&](const Result<>& result) { error_number = result.error().number; });
  cluster_.run_until_idle();
  EXPECT_EQ(error_number, std::nullopt);
  EXPECT_EQ(get_errno(mount.open_inode(file, {.access = OpenAccess::kDenyWrite})), ETXTBSY);
  process_.client.on_execute = {};
  process_.client.resume();
  cluster_.run_until_idle();
  EXPECT_EQ(error_number, 0);
  EXPECT_EQ(get_errno(mount.open_inode(file, {.access = OpenAccess::kDenyWrite})), 0);
}

TEST_F(PartialChangeTest, ACloseOfAnotherOpenDoesNotStopATruncation) {
  constexpr uint64_t kFourStepBlockCount = 13 * 2048;
  const InodeId file = create_large_file();
  for (uint64_t index = kBlockCount; index < kFourStepBlockCount; index += 2048)
    run_task(fs_->allocate_blocks(file, index, 2048));
  const MountInterface mount = start_mount();
  run_task(mount.open_inode(file, {.access = OpenAccess::kWrite}));
  std::optional<int> error_number;
  start_task(mount.set_attributes(file, {.size = 0}),
             [&](const Result<Attributes>& result) { error_number = result.error().number; });
  while (run_task(fs_->get_attributes(file)).size == kFourStepBlockCount * kBlockBytes) continue;
  ASSERT_EQ(error_number, std::nullopt);
  run_task(mount.close_inode(file, OpenAccess::kWrite));
  cluster_.run_until_idle();
  EXPECT_EQ(error_number, 0);
  EXPECT_EQ(expect_consistent().hold_count, 0);
}

}  // namespace
}  // namespace minitx::fs
