// A running client, after another one has erased other data and adopted its groups.
#include "fixture.h"
#include "fs/volume.h"

namespace minitx::fs {
namespace {

class AdoptionTest : public FileSystemFixture {
 protected:
  AdoptionTest() : FileSystemFixture(1, 8 * kMebibyte) {
    cluster_.resize_node(1, 8 * kMebibyte);
    cluster_.execute_now(Minitransaction().write(1, kGroupBytes, "other data"));
    run_task(fs_->get_usage());
    const FormatOptions options = {.may_overwrite = [](ByteView) { return true; }};
    run_task(other_->get_volume().groups.adopt_all_groups(options));
  }

  InodeId fill_file_system(const std::string& name) {
    const InodeId file = run_task(other_->create(root_, name)).inode;
    while (get_errno(other_->append(file, Bytes(kBlockBytes, 'x'))) == 0) continue;
    return file;
  }

  std::unique_ptr<FileSystem> other_ = open_file_system();
};

TEST_F(AdoptionTest, UsageIncludesTheAdoptedGroups) {
  EXPECT_EQ(run_task(fs_->get_usage()).block_count, 2 * Geometry()[Table::kBlocks].unit_count);
}

TEST_F(AdoptionTest, AWrongGuessOnAnAdoptedNodeGivesEnospc) {
  const InodeId file = fill_file_system("old");
  run_task(fs_->truncate(file, 0));
  fill_file_system("new");
  EXPECT_EQ(get_errno(fs_->write(file, 0, Bytes(4 * kBlockBytes, 'y'))), ENOSPC);
  expect_consistent();
}

class GrowthTest : public FileSystemFixture {
 protected:
  GrowthTest() : FileSystemFixture(2, 16 * kMebibyte) {}

  uint64_t count_groups() {
    return run_task(fs_->get_usage()).block_count / Geometry()[Table::kBlocks].unit_count;
  }
};

TEST_F(GrowthTest, AFileSystemWithoutATableLeavesLaterDataAlone) {
  const InodeId file = create_file(root_, "file");
  while (get_errno(fs_->append(file, Bytes(kMebibyte, 'x'))) == 0) continue;
  fs_.reset();
  cluster_.resize_node(1, 24 * kMebibyte);
  cluster_.resize_node(2, 16 * kMebibyte);
  cluster_.execute_now(Minitransaction()
                           .write(0, kGroupTableAddress, Bytes(kGroupTableBytes, '\0'))
                           .write(1, 21 * kMebibyte, "other data")
                           .write(2, kGroupBytes, Bytes(kMebibyte, 'o')));
  fs_ = open_file_system();
  EXPECT_EQ(count_groups(), 3 + 4);
  expect_consistent();
}

TEST_F(GrowthTest, UsageOmitsAnAddedNodeUntilItServes) {
  fs_ = open_file_system({.timeout = std::chrono::seconds(4)});
  cluster_.resize_node(2, 16 * kMebibyte);
  cluster_.stopped_node_ids = {2};
  EXPECT_EQ(count_groups(), 6);
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(count_groups(), 9);
}

}  // namespace
}  // namespace minitx::fs
