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

}  // namespace
}  // namespace minitx::fs
