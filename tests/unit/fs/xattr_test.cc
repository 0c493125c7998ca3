// Extended attributes.
#include <map>

#include "fs/inodes.h"
#include "fs/xattr_format.h"
#include "minitx/fs/parallel.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class XattrTest : public ProcessFixture {
 protected:
  XattrTest() : ProcessFixture(2, 12 * kMebibyte) {}

  XattrMap read_xattrs(FileSystem& file_system) {
    XattrMap xattrs;
    for (const std::string& name : run_task(file_system.list_xattrs(file_))) {
      xattrs[name] = run_task(file_system.get_xattr(file_, name));
    }
    return xattrs;
  }

  InodeId file_ = create_file(root_, "file");
};

TEST_F(XattrTest, SetsListsAndRemoves) {
  EXPECT_THAT(run_task(fs_->list_xattrs(file_)), IsEmpty());
  EXPECT_EQ(get_errno(fs_->get_xattr(file_, "user.b")), ENODATA);
  EXPECT_EQ(get_errno(fs_->set_xattr(file_, "user.b", "1", XattrMode::kReplace)), ENODATA);
  const Attributes before = run_task(fs_->get_attributes(file_));
  run_task(fs_->set_xattr(file_, "user.b", Bytes("\0\1", 2), XattrMode::kCreate));
  run_task(fs_->set_xattr(file_, "trusted.a", ""));
  EXPECT_EQ(get_errno(fs_->set_xattr(file_, "user.b", "2", XattrMode::kCreate)), EEXIST);
  EXPECT_EQ(read_xattrs(*start_process().file_system),
            XattrMap({{"trusted.a", ""}, {"user.b", Bytes("\0\1", 2)}}));
  const Attributes after = run_task(fs_->get_attributes(file_));
  EXPECT_GT(after.change_time, before.change_time);
  EXPECT_EQ(std::tuple(after.modification_time, after.data_version, after.block_count),
            std::tuple(before.modification_time, before.data_version, 0));
  EXPECT_EQ(expect_consistent().xattr_count, 2);

  run_task(fs_->remove_xattr(file_, "user.b"));
  EXPECT_EQ(get_errno(fs_->remove_xattr(file_, "user.b")), ENODATA);
  EXPECT_THAT(run_task(fs_->list_xattrs(file_)), ElementsAre("trusted.a"));
  run_task(fs_->remove_xattr(file_, "trusted.a"));
  EXPECT_EQ(expect_consistent().xattr_count, 0);
}

TEST_F(XattrTest, HasTheLimitsAndErrorsOfLinux) {
  const std::string longest_name = "user." + std::string(kMaxXattrNameBytes - 5, 'n');
  run_task(fs_->set_xattr(file_, longest_name, Bytes(kMaxXattrValueBytes, 'v')));
  EXPECT_EQ(run_task(fs_->get_xattr(file_, longest_name)), Bytes(kMaxXattrValueBytes, 'v'));
  EXPECT_EQ(get_errno(fs_->set_xattr(file_, longest_name + "n", "")), ERANGE);
  EXPECT_EQ(get_errno(fs_->get_xattr(file_, "")), ERANGE);
  EXPECT_EQ(get_errno(fs_->set_xattr(file_, "user.a", Bytes(kMaxXattrValueBytes + 1, 'v'))), E2BIG);
  EXPECT_EQ(get_errno(fs_->set_xattr(file_, "user.", "")), EINVAL);
  EXPECT_EQ(get_errno(fs_->set_xattr(file_, std::string("user.a\0b", 8), "")), EINVAL);
  EXPECT_EQ(get_errno(fs_->set_xattr(file_, "other.a", "")), EOPNOTSUPP);
  EXPECT_EQ(get_errno(fs_->get_xattr(file_, "system.posix_acl_access")), EOPNOTSUPP);
  const InodeId link = run_task(fs_->make_symlink(root_, "link", "file")).inode;
  EXPECT_EQ(get_errno(fs_->set_xattr(link, "user.a", "")), EPERM);
  EXPECT_EQ(get_errno(fs_->get_xattr(link, "user.a")), ENODATA);

  run_task(fs_->set_xattr(file_, "user.b", Bytes(kMaxXattrValueBytes, 'v')));
  EXPECT_EQ(get_errno(fs_->set_xattr(file_, "user.c", Bytes(kMaxXattrValueBytes, 'v'))), ENOSPC);
  for (size_t index = 0; index < kMaxXattrListBytes / (kMaxXattrNameBytes + 1); ++index) {
    run_task(fs_->set_xattr(root_, fmt::format("user.{:0250}", index), ""));
  }
  EXPECT_EQ(get_errno(fs_->set_xattr(root_, "user.a", "")), ENOSPC);
  expect_consistent();
}

TEST_F(XattrTest, AreFreedWithEachTypeOfInode) {
  const Pool pool = run_task(fs_->create_pool("pool", 512, 512));
  const uint64_t initial_block_count = expect_consistent().block_count;
  const InodeId target = create_file(root_, "target");
  const std::vector inodes = {
      file_, target, create_directory(root_, "directory"),
      run_task(fs_->make_symlink(root_, "link", std::string(160, 'x'))).inode,
      run_task(fs_->create(root_, "external", {.pool = pool.id})).inode};
  Process& process = start_process();
  for (size_t index = 0; index < inodes.size(); ++index) {
    run_task(process->set_xattr(inodes[index], "trusted.a", Bytes(index % 2 * 9000, 'v')));
  }
  EXPECT_EQ(run_task(fs_->read_link(inodes[3])), std::string(160, 'x'));
  run_task(process->open_inode(file_));
  run_task(fs_->rename(root_, "link", root_, "target"));
  run_task(fs_->remove_directory(root_, "directory"));
  for (const char* name : {"file", "target", "external"}) run_task(fs_->unlink(root_, name));
  EXPECT_EQ(get_errno(process->get_xattr(target, "trusted.a")), ESTALE);
  EXPECT_EQ(run_task(process->get_xattr(file_, "trusted.a")), "");
  run_task(process->close_inode(file_));
  const CheckReport report = expect_consistent();
  EXPECT_EQ(std::tuple(report.xattr_count, report.block_count), std::tuple(0, initial_block_count));
}

TEST_F(XattrTest, TheFirstAttributeSetsTheFeatureBit) {
  Channel& channel = fs_->get_volume().channel;
  EXPECT_EQ(get_errno(fs_->remove_xattr(file_, "user.a")), ENODATA);
  EXPECT_EQ(run_task(read_superblock(channel)).required_features, 0);
  run_task(fs_->set_xattr(file_, "user.a", "1"));
  EXPECT_EQ(run_task(read_superblock(channel)).required_features, kXattrsFeature);
}

TEST_F(XattrTest, TheLeaseListOfVersion3IsNoXattrIndex) {
  cluster_.execute_now(
      Minitransaction()
          .write(0, MINITX_INODE_FIELD(file_, extension).get_address(), view_bytes(UINT64_MAX / 3))
          .write(0, MINITX_INODE_FIELD(file_, extension_state).get_address(), "\1"));
  Process& reader = start_process();
  EXPECT_THAT(read_xattrs(*reader.file_system), IsEmpty());
  run_task(start_process()->set_xattr(file_, "user.a", "1"));
  EXPECT_EQ(read_xattrs(*reader.file_system), XattrMap({{"user.a", "1"}}));
  expect_consistent();
}

TEST_F(XattrTest, EachCachedOperationTakesOneExchange) {
  fs_->get_volume().random.seed(1);
  run_task(fs_->set_xattr(file_, "user.a", "1"));
  Trace trace;
  run_task(fs_->set_xattr(file_, "user.a", "2").record_trace(trace));
  run_task(fs_->get_xattr(file_, "user.a").record_trace(trace));
  run_task(fs_->list_xattrs(root_).record_trace(trace));
  run_task(fs_->unlink(root_, "file").record_trace(trace));
  EXPECT_EQ(trace.exchange_count, 4);
}

TEST_F(XattrTest, ShrinkInAFullFileSystem) {
  run_task(fs_->set_xattr(file_, "user.large", Bytes(1000, 'v')));
  run_task(fs_->set_xattr(file_, "user.small", Bytes(300, 'v')));
  uint64_t index = 0;
  while (get_errno(fs_->make_directory(root_, std::to_string(++index))) == 0) continue;
  EXPECT_EQ(get_errno(fs_->set_xattr(file_, "user.large", Bytes(9000, 'v'))), ENOSPC);
  run_task(fs_->remove_xattr(file_, "user.large"));
  EXPECT_EQ(read_xattrs(*fs_), XattrMap({{"user.small", Bytes(300, 'v')}}));
  expect_consistent();
}

TEST_F(XattrTest, ClientsWithStaleCachesMatchAModel) {
  cluster_.abort_probability = 0.02;
  const std::array clients = {&start_process(), &start_process()};
  std::mt19937_64 random(1);
  XattrMap model;
  for (int step = 0; step < 2000; ++step) {
    FileSystem& file_system = *clients[random() % 2]->file_system;
    const std::string name = "user." + std::to_string(random() % 3);
    if (random() % 2 == 0) {
      EXPECT_EQ(get_errno(file_system.remove_xattr(file_, name)), model.erase(name) ? 0 : ENODATA);
    } else {
      model[name] = Bytes(random() % (uint64_t{1} << random() % 15), static_cast<char>(step % 3));
      run_task(file_system.set_xattr(file_, name, model[name]));
    }
    if (step % 5 != 0) continue;
    ASSERT_EQ(read_xattrs(*clients[random() % 2]->file_system), model) << step;
    if (step % 100 == 0) expect_consistent();
  }
}

TEST_F(XattrTest, ConcurrentUpdatesLoseNothing) {
  const std::array clients = {&start_process(), &start_process(), &start_process()};
  const std::function<Task<>(size_t)> add_xattr = [&](size_t index) {
    return (*clients[index % 3])
        ->set_xattr(file_, "user." + std::to_string(index), Bytes(index, 'v'));
  };
  run_task(run_in_parallel(200, 8, add_xattr));
  const XattrMap xattrs = read_xattrs(*fs_);
  ASSERT_EQ(xattrs.size(), 200);
  for (const auto& [name, value] : xattrs) EXPECT_EQ(value, Bytes(std::stoi(name.substr(5)), 'v'));
  expect_consistent();
}

TEST_F(XattrTest, TheCheckReportsDamage) {
  run_task(fs_->set_xattr(file_, "user.a", "1"));
  const auto write_bytes = [&](Address address, ByteView bytes) {
    cluster_.execute_now(Minitransaction().write(get_node_id(address), get_offset(address), bytes));
  };
  const Address field = MINITX_INODE_FIELD(file_, extension.xattr_index).get_address();
  const auto xattr_index = parse_bytes<uint32_t>(
      cluster_.execute_now(Minitransaction().read(0, field, sizeof(uint32_t))).reads[0]);
  write_bytes(get_xattr_address(Geometry(), 0, xattr_index) + sizeof(XattrHeader), "\x7f");
  EXPECT_THAT(run_check().problem_counts, ElementsAre(std::pair(ProblemKind::kInvalidXattr, 1)));
  EXPECT_EQ(get_errno(fs_->get_xattr(file_, "user.a")), EIO);
  const auto expected = ElementsAre(std::pair(ProblemKind::kLeakedSpace, 1),
                                    std::pair(ProblemKind::kInvalidXattr, 1));
  write_bytes(get_xattr_address(Geometry(), 0, xattr_index),
              view_bytes(XattrHeader{.length = UINT32_MAX}));
  EXPECT_THAT(run_check().problem_counts, expected);
  write_bytes(field, view_bytes(UINT32_MAX));
  EXPECT_THAT(run_check().problem_counts, expected);
  write_bytes(field, view_bytes(uint32_t{0}));
  EXPECT_THAT(run_check().problem_counts, ElementsAre(std::pair(ProblemKind::kLeakedSpace, 1)));
}

TEST_F(XattrTest, AValueNeedsNoAdjacentCells) {
  // Marks every second cell of the inode's node as used.
  const TableLayout& layout = fs_->get_volume().geometry[Table::kCells];
  const Bytes bits(layout.unit_count / 8, '\x55');
  for (const Address group : {get_group_address(0, 0), get_group_address(0, 1)})
    cluster_.execute_now(Minitransaction().write(0, group + layout.bitmap_offset, bits, bits));
  Process& process = start_process();
  for (const size_t length : {1, 400, 10}) {
    EXPECT_EQ(get_errno(process->set_xattr(file_, "user.a", Bytes(length, 'x'))), 0);
    EXPECT_EQ(run_task(fs_->get_xattr(file_, "user.a")), Bytes(length, 'x'));
  }
}

}  // namespace
}  // namespace minitx::fs
