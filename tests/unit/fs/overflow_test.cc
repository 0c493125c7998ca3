// Directories on a node whose cell table is full.
#include "fixture.h"
#include "fs/directory_format.h"
#include "fs/volume.h"

namespace minitx::fs {
namespace {

const uint64_t kCellCount = Geometry()[Table::kCells].unit_count;

std::string make_name(size_t index, size_t length) {
  std::string name = std::to_string(index);
  name.resize(std::max(length, name.size()), 'x');
  return name;
}

class OverflowTest : public FileSystemFixture {
 protected:
  explicit OverflowTest(uint32_t node_count = 8) : FileSystemFixture(node_count, 8 * kMebibyte) {}

  InodeId create_directory_on_node(const std::string& name, NodeId node_id) {
    return run_task(fs_->make_directory(root_, name, {.node_id = node_id})).inode;
  }

  // Takes every run of five cells of the directory's node, and some overflow blocks.
  std::vector<std::string> fill_with_long_names(InodeId directory) {
    std::vector<std::string> names;
    for (size_t index = 0; index < kCellCount / 5 + 200; ++index) {
      create_file(directory, names.emplace_back(make_name(index, kMaxNameBytes)));
    }
    std::ranges::sort(names);
    return names;
  }
};

TEST_F(OverflowTest, DirectoryOutgrowsItsNodeAndReturnsAllSpace) {
  const Usage initial = run_task(fs_->get_usage());
  const InodeId directory = create_directory_on_node("large", 1);
  std::vector<std::string> names;
  for (size_t index = 0; index < kCellCount + 3000; ++index) {
    create_file(directory, names.emplace_back(make_name(index, index % 16 == 0 ? 100 : 1)));
  }
  std::ranges::sort(names);
  expect_consistent();

  fs_ = open_file_system();
  EXPECT_EQ(list_names(directory), names);
  for (const std::string& name : names) {
    const InodeId file = run_task(fs_->lookup(directory, name)).inode;
    run_task(fs_->rename(directory, name, directory, name + "-renamed"));
    ASSERT_EQ(run_task(fs_->lookup(directory, name + "-renamed")).inode, file);
    ASSERT_EQ(get_errno(fs_->lookup(directory, name)), ENOENT);
  }
  expect_consistent();

  for (const std::string& name : names) run_task(fs_->unlink(directory, name + "-renamed"));
  run_task(fs_->remove_directory(root_, "large"));
  EXPECT_EQ(expect_consistent().inode_count, 1);
  EXPECT_EQ(run_task(fs_->get_usage()).free_block_count, initial.free_block_count);
}

TEST_F(OverflowTest, RenameReplacesAnEntryInAnOverflowBlock) {
  const InodeId directory = create_directory_on_node("large", 1);
  const std::vector<std::string> names = fill_with_long_names(directory);
  const std::string name = make_name(names.size() - 1, kMaxNameBytes);
  const InodeId file = create_file(root_, "file");
  const std::unique_ptr<FileSystem> other = open_file_system();
  ASSERT_TRUE(other->wait(other->rename(root_, "file", directory, name)).ok());
  EXPECT_EQ(run_task(fs_->lookup(directory, name)).inode, file);
  EXPECT_EQ(list_names(directory), names);
  expect_consistent();
}

TEST_F(OverflowTest, ConcurrentClientsShareAnOverflowBlock) {
  fill_with_long_names(create_directory_on_node("large", 1));
  const InodeId directory = create_directory_on_node("shared", 1);
  std::vector<std::unique_ptr<FileSystem>> clients;
  std::vector<std::string> names(64);
  size_t created_count = 0;
  for (size_t index = 0; index < 8; ++index) clients.push_back(open_file_system());
  for (size_t index = 0; index < names.size(); ++index) {
    names[index] = make_name(index, kMaxNameBytes);
    start_task(clients[index % clients.size()]->create(directory, names[index]),
               [&](const auto& result) { created_count += result.ok(); });
  }
  expect_consistent();
  EXPECT_EQ(created_count, names.size());
  std::ranges::sort(names);
  EXPECT_EQ(list_names(directory), names);
}

TEST_F(OverflowTest, CheckReportsAWrongBitmapOfAnOverflowBlock) {
  fill_with_long_names(create_directory_on_node("large", 1));
  const InodeId directory = create_directory_on_node("small", 1);
  create_file(directory, make_name(0, kMaxNameBytes));
  expect_consistent();
  const auto read_word = [&](Address address) {
    return parse_bytes<uint64_t>(
        cluster_.execute_now(Minitransaction().read(get_node_id(address), get_offset(address), 8))
            .reads[0]);
  };
  // The first overflow block is below the last pointer of the inode.
  Address block = read_word(get_inode_address(directory) + offsetof(Inode, size) - 8);
  const uint64_t position = kFirstOverflowBlockIndex - kDirectPointerCount - 512 - 512 * 512;
  for (const int shift : {18, 9, 0}) block = read_word(block + (position >> shift) % 512 * 8);
  ASSERT_EQ(read_word(block), get_cell_mask(1, 5));
  for (const uint64_t mask : {get_cell_mask(1, 4), get_cell_mask(1, 6)}) {
    cluster_.execute_now(
        Minitransaction().write(get_node_id(block), get_offset(block), view_bytes(mask)));
    EXPECT_EQ(run_check().problems.size(), 1);
  }
}

class OneNodeOverflowTest : public OverflowTest {
 protected:
  OneNodeOverflowTest() : OverflowTest(1) {}
};

TEST_F(OneNodeOverflowTest, LinksFailOnlyWhenTheBlocksAreUsedUp) {
  const InodeId file = create_file(root_, "file");
  size_t link_count = 0;
  int error = 0;
  while ((error = get_errno(fs_->link(file, root_, make_name(link_count, 200)))) == 0) ++link_count;
  EXPECT_EQ(error, ENOSPC);
  EXPECT_GT(link_count, kCellCount / 4 * 3 / 2);
  EXPECT_LE(run_task(fs_->get_usage()).free_block_count, kMaxPointerDepth);

  // The first name is in the cell table, which this client has found full.
  const std::unique_ptr<FileSystem> other = open_file_system();
  ASSERT_TRUE(other->wait(other->unlink(root_, make_name(0, 200))).ok());
  EXPECT_EQ(get_errno(fs_->link(file, root_, make_name(link_count, 200))), 0);
  expect_consistent();
}

}  // namespace
}  // namespace minitx::fs
