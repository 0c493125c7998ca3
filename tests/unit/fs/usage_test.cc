#include "fs/usage.h"

#include "fixture.h"

namespace minitx::fs {
namespace {

class UsageTest : public FileSystemFixture {
 protected:
  UsageTest() : FileSystemFixture(3, 2048 * kMebibyte) {}
};

TEST_F(UsageTest, CountsAFewFullGroupsAmongManyEmptyOnes) {
  const TableLayout layout = Geometry()[Table::kBlocks];
  for (const uint64_t index : {1, 255, 256, 510}) {
    cluster_.execute_now(
        Minitransaction().write(2, get_offset(get_group_address(2, index)) + layout.bitmap_offset,
                                Bytes(layout.unit_count / 8, '\xff')));
  }
  const Usage usage = run_task(fs_->get_usage());
  EXPECT_EQ(usage.block_count - usage.free_block_count, 4 * layout.unit_count + 1);
  EXPECT_EQ(usage.inode_count - usage.free_inode_count, 1);
  const std::vector<NodeUsage> nodes = run_task(read_node_usage(fs_->get_volume(), kTables));
  EXPECT_EQ(nodes[1][Table::kBlocks].free_count, 511 * layout.unit_count);
  EXPECT_EQ(nodes[2][Table::kBlocks].free_count, 507 * layout.unit_count);
}

TEST_F(UsageTest, AReadOnlyClientReadsButAdoptsAndStoresNothing) {
  const InodeId file = create_file(root_, "file");
  run_task(fs_->write(file, 0, "data"));
  const Usage usage = run_task(fs_->get_usage());
  cluster_.resize_node(3, 8 * kMebibyte);
  const std::unique_ptr<FileSystem> reader = open_file_system({.is_read_only = true});
  EXPECT_EQ(reader->wait(reader->get_usage())->block_count, usage.block_count);
  ASSERT_TRUE(reader->wait(reader->open_inode(file)).ok());
  EXPECT_EQ(*reader->wait(reader->read(file, 0, 4)), "data");
  EXPECT_EQ(reader->wait(reader->write(file, 0, "x")).error().number, EROFS);
  EXPECT_EQ(reader->wait(reader->unlink(root_, "file")).error().number, EROFS);
  EXPECT_EQ(expect_consistent().hold_count, 0);
  EXPECT_TRUE(reader->wait(reader->close_inode(file)).ok());
}

}  // namespace
}  // namespace minitx::fs
