#include <fmt/core.h>
#include <sys/stat.h>

#include <set>

#include "fixture.h"
#include "fs/volume.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

using testing::ElementsAre;

class FileSystemTest : public FileSystemFixture {
 protected:
  template <typename T>
  Trace trace_task(Task<T> task) {
    Trace trace;
    run_task(std::move(task).record_trace(trace));
    return trace;
  }
};

TEST(OpenTest, RefusesAnUnformattedSmallOrOccupiedCluster) {
  const auto get_open_errno = [](MemoryCluster& cluster,
                                 const std::optional<FormatOptions>& format) {
    return FileSystem::open(cluster, {.use_background_thread = false, .format = format})
        .error()
        .number;
  };
  MemoryCluster cluster(2, 16 * kMebibyte);
  EXPECT_EQ(get_open_errno(cluster, std::nullopt), ENODEV);
  EXPECT_EQ(get_open_errno(cluster, FormatOptions{100}), EINVAL);
  cluster.execute_now(Minitransaction().write(1, 2 * kGroupBytes + 1024, "x"));
  EXPECT_EQ(get_open_errno(cluster, FormatOptions{}), ENODEV);
  MemoryCluster small_cluster(1, kMebibyte);
  EXPECT_EQ(get_open_errno(small_cluster, FormatOptions{}), ENODEV);
}

TEST_F(FileSystemTest, RefusesAnotherFormatVersion) {
  cluster_.execute_now(
      Minitransaction().write(0, kSuperblockAddress + offsetof(Superblock, version), "\x05"));
  EXPECT_EQ(FileSystem::open(cluster_, {.use_background_thread = false}).error().number, ENOTSUP);
}

TEST_F(FileSystemTest, UpdatesTakeOneExchange) {
  fs_->get_volume().random.seed(1);
  const InodeId first = run_task(fs_->make_directory(root_, "first", {.node_id = 1})).inode;
  const InodeId second = run_task(fs_->make_directory(root_, "second", {.node_id = 2})).inode;
  Trace trace;
  const InodeId file = run_task(fs_->create(first, "file").record_trace(trace)).inode;
  EXPECT_EQ(trace.exchange_count, 1);
  EXPECT_THAT(trace.node_ids, ElementsAre(1));
  EXPECT_EQ(trace_task(fs_->allocate_blocks(file, 0, 3, {.node_id = 0})).exchange_count, 1);
  EXPECT_EQ(trace_task(fs_->free_blocks(file, 1, 1)).exchange_count, 1);
  EXPECT_EQ(trace_task(fs_->write(file, 5, "data")).exchange_count, 1);
  EXPECT_EQ(trace_task(fs_->set_attributes(file, {.permissions = 0600})).exchange_count, 1);
  EXPECT_EQ(trace_task(fs_->rename(first, "file", second, "moved")).exchange_count, 1);
  EXPECT_EQ(trace_task(fs_->lookup(second, "moved")).exchange_count, 1);
  EXPECT_EQ(trace_task(fs_->link(file, first, "link")).exchange_count, 1);
  EXPECT_EQ(trace_task(fs_->unlink(first, "link")).exchange_count, 1);
  trace = trace_task(fs_->unlink(second, "moved"));
  EXPECT_EQ(trace.exchange_count, 1);
  EXPECT_EQ(trace.node_ids.size(), 3);
  EXPECT_EQ(trace_task(fs_->remove_directory(root_, "first")).exchange_count, 1);
  expect_consistent();
}

TEST_F(FileSystemTest, ARepeatedLookupOfADirectoryReadsOnlyItsNode) {
  const InodeId shot = run_task(fs_->make_directory(root_, "shot", {.node_id = 1})).inode;
  run_task(fs_->lookup(root_, "shot"));
  const auto other = open_file_system();
  run_task(other->create(shot, "frame"));

  Trace trace;
  EXPECT_EQ(run_task(fs_->lookup(root_, "shot").record_trace(trace)).size, 1);
  EXPECT_EQ(trace.exchange_count, 1);
  EXPECT_THAT(trace.node_ids, ElementsAre(1));
}

TEST_F(FileSystemTest, ALookupOfADirectorySeesEachChangeOfItsNameByAnotherClient) {
  const auto other = open_file_system();
  const auto make_directory = [&](const std::string& name) {
    return run_task(other->make_directory(root_, name, {.node_id = 1})).inode;
  };
  const InodeId first = make_directory("shot");
  EXPECT_EQ(run_task(fs_->lookup(root_, "shot")).inode, first);
  run_task(other->rename(root_, "shot", root_, "renamed"));
  EXPECT_EQ(get_errno(fs_->lookup(root_, "shot")), ENOENT);
  EXPECT_EQ(run_task(fs_->lookup(root_, "renamed")).inode, first);

  const InodeId second = make_directory("shot");
  run_task(other->rename(root_, "shot", root_, "renamed"));
  EXPECT_EQ(run_task(fs_->lookup(root_, "renamed")).inode, second);

  run_task(other->open_inode(second));
  run_task(other->remove_directory(root_, "renamed"));
  EXPECT_EQ(get_errno(fs_->lookup(root_, "renamed")), ENOENT);
}

TEST_F(FileSystemTest, StoresAttributes) {
  const CreateOptions options = {
      .permissions = 0640, .user_id = 7, .group_id = 8, .type = S_IFCHR, .device = 99};
  const Attributes created = run_task(fs_->create(root_, "device", options));
  // The directory has had one update, which its times include as 1 ns.
  EXPECT_EQ(run_task(fs_->get_attributes(root_)).modification_time, created.change_time + 1);
  run_task(fs_->set_attributes(created.inode,
                               {.group_id = 9, .access_time = -5, .modification_time = 6}));
  const Attributes found = run_task(fs_->lookup(root_, "device"));
  EXPECT_EQ(std::tuple(found.mode, found.user_id, found.group_id, found.device),
            std::tuple(S_IFCHR | 0640, 7, 9, 99));
  EXPECT_EQ(std::tuple(found.access_time, found.modification_time), std::tuple(-5, 6));
  EXPECT_GT(found.change_time, created.change_time);
}

TEST_F(FileSystemTest, AnUpdateReplacesAModificationTimeInTheFuture) {
  run_task(fs_->set_attributes(root_, {.modification_time = INT64_MAX}));
  const Attributes created = run_task(fs_->create(root_, "file"));
  EXPECT_EQ(run_task(fs_->get_attributes(root_)).modification_time, created.change_time + 1);
}

TEST_F(FileSystemTest, RejectsBadArguments) {
  const InodeId file = create_file(root_, std::string(kMaxNameBytes, 'n'));
  for (const char* name : {"", ".", "..", "a/b"})
    EXPECT_EQ(get_errno(fs_->create(root_, name)), EINVAL);
  EXPECT_EQ(get_errno(fs_->lookup(root_, std::string(kMaxNameBytes + 1, 'n'))), ENAMETOOLONG);
  EXPECT_EQ(get_errno(fs_->create(root_, "file", {.type = S_IFDIR})), EINVAL);
  EXPECT_EQ(get_errno(fs_->create(root_, "file", {.node_id = 3})), EINVAL);
  EXPECT_EQ(get_errno(fs_->make_symlink(root_, "link", std::string(4096, 't'))), ENAMETOOLONG);
  EXPECT_EQ(get_errno(fs_->write(file, kMaxFileBytes, "x")), EFBIG);
  EXPECT_EQ(get_errno(fs_->write(file, UINT64_MAX, "xy")), EFBIG);
  EXPECT_EQ(get_errno(fs_->truncate(file, kMaxFileBytes + 1)), EFBIG);
  EXPECT_EQ(get_errno(fs_->read(file, 0, kMaxTransferBytes + 1)), EINVAL);
  EXPECT_EQ(get_errno(fs_->allocate_blocks(file, 0, 1, {.node_id = 3})), EINVAL);
  EXPECT_EQ(get_errno(fs_->allocate_blocks(file, 0, 1, {.node_id = 1U << 31})), EINVAL);
  EXPECT_EQ(get_errno(fs_->get_attributes({})), ESTALE);
  EXPECT_EQ(get_errno(fs_->set_attributes({UINT64_MAX, file.generation}, {})), ESTALE);
  EXPECT_EQ(get_errno(fs_->unpin(file)), EINVAL);
  EXPECT_EQ(get_errno(fs_->reclaim(file)), EBUSY);
}

TEST_F(FileSystemTest, ListsEachEntryOnceWhileTheDirectorySplits) {
  std::set<std::string> expected;
  for (int index = 0; index < 3000; ++index) {
    create_file(root_, *expected.insert(fmt::format("old{}", index)).first);
  }
  const auto writer = open_file_system();
  int new_count = 0;
  for (uint64_t cursor = 0;;) {
    auto entries = run_task(fs_->read_directory(root_, cursor));
    if (entries.empty()) break;
    entries.resize(std::min<size_t>(entries.size(), 300));
    for (const DirectoryEntry& entry : entries) {
      EXPECT_EQ(expected.erase(entry.name), entry.name.starts_with("old") ? 1 : 0);
      run_task(writer->create(root_, fmt::format("new{}", new_count++)));
    }
    cursor = entries.back().next_cursor;
  }
  EXPECT_THAT(expected, testing::IsEmpty());
  EXPECT_EQ(expect_consistent().entry_count, 3000 + new_count);
}

TEST_F(FileSystemTest, ManyClientsCreateInOneDirectoryWithFewRetries) {
  constexpr int kClientCount = 50;
  constexpr int kRoundCount = 200;
  std::vector<std::unique_ptr<FileSystem>> clients(kClientCount);
  for (auto& client : clients) client = open_file_system();
  const auto run_round = [&](int round_index, Trace& trace) {
    for (int index = 0; index < kClientCount; ++index) {
      start_task(clients[index]
                     ->create(root_, fmt::format("{}.{}", round_index, index))
                     .record_trace(trace),
                 [](const Result<Attributes>& result) { EXPECT_TRUE(result.ok()); });
    }
    cluster_.run_until_idle();
  };
  Trace trace;
  for (int index = 0; index < kRoundCount; ++index) run_round(index, trace);
  EXPECT_LT(trace.exchange_count, 2 * kClientCount * kRoundCount);
  EXPECT_EQ(expect_consistent().entry_count, kClientCount * kRoundCount);
}

TEST_F(FileSystemTest, AReservedDirectoryDoesNotSplit) {
  create_file(root_, "first");
  run_task(fs_->reserve_entries(root_, 1000));

  const uint64_t block_count = run_task(fs_->get_attributes(root_)).block_count;
  EXPECT_EQ(block_count, 64 + 1);
  for (int index = 1; index < 1000; ++index) create_file(root_, std::to_string(index));
  EXPECT_EQ(expect_consistent().block_count, block_count);
  EXPECT_EQ(get_errno(fs_->reserve_entries(root_, UINT64_MAX)), EINVAL);
}

TEST_F(FileSystemTest, AFullWindowForcesASplit) {
  const auto writer = open_file_system({.split_entry_count = 512});
  for (int index = 0; index < 2000; ++index) run_task(writer->create(root_, std::to_string(index)));
  EXPECT_EQ(list_names(root_).size(), 2000);
  expect_consistent();
}

TEST_F(FileSystemTest, ConcurrentRenamesCannotCreateACycle) {
  const auto other = open_file_system();
  for (int round_index = 0; round_index < 100; ++round_index) {
    const InodeId parent = create_directory(root_, std::to_string(round_index));
    const InodeId left = create_directory(create_directory(parent, "left"), "inner");
    const InodeId right = create_directory(create_directory(parent, "right"), "inner");
    std::multiset<int> errors;
    const auto record_error = [&](const Result<>& result) { errors.insert(result.error().number); };
    start_task(fs_->rename(parent, "left", right, "moved"), record_error);
    start_task(other->rename(parent, "right", left, "moved"), record_error);
    cluster_.run_until_idle();
    EXPECT_THAT(errors, ElementsAre(0, EINVAL));
  }
  expect_consistent();
}

TEST_F(FileSystemTest, ConcurrentAppendsDoNotOverlap) {
  constexpr size_t kRecordBytes = 1000;
  const InodeId file = create_file(root_, "file");
  const auto other = open_file_system();
  std::map<uint64_t, char> values_by_offset;
  for (char value = 1; value <= 100; ++value) {
    start_task((value % 2 == 0 ? fs_ : other)->append(file, Bytes(kRecordBytes, value)),
               [&, value](const Result<uint64_t>& offset) { values_by_offset[*offset] = value; });
  }
  cluster_.run_until_idle();
  ASSERT_EQ(values_by_offset.size(), 100);
  Bytes expected;
  for (const auto& [offset, value] : values_by_offset) {
    EXPECT_EQ(offset, expected.size());
    expected.append(kRecordBytes, value);
  }
  EXPECT_TRUE(run_task(fs_->read(file, 0, kMebibyte)) == expected);
  expect_consistent();
}

TEST_F(FileSystemTest, EachChangeOfContentsGivesANewDataVersion) {
  const InodeId file = create_file(root_, "file");
  const auto get_version = [&] { return run_task(fs_->get_attributes(file)).data_version; };
  std::set<uint64_t> versions = {get_version()};
  const auto expect_new_version = [&](auto task) {
    run_task(std::move(task));
    EXPECT_TRUE(versions.insert(get_version()).second);
  };
  cluster_.save_state();
  expect_new_version(fs_->write(file, 0, "undone"));
  cluster_.roll_back();
  expect_new_version(fs_->write(file, 0, "data"));
  expect_new_version(fs_->append(file, "more"));
  expect_new_version(fs_->truncate(file, 2));
  expect_new_version(fs_->free_blocks(file, 0, 1));
  const uint64_t version = get_version();
  run_task(fs_->set_attributes(file, {.permissions = 0}));
  EXPECT_EQ(get_version(), version);
}

TEST_F(FileSystemTest, APinnedFileOutlivesItsName) {
  const InodeId file = create_file(root_, "file");
  run_task(fs_->pin(file));
  run_task(fs_->unlink(root_, "file"));
  run_task(fs_->write(file, 0, "data"));
  run_task(fs_->set_attributes(file, {.permissions = 0}));
  EXPECT_EQ(run_task(fs_->read(file, 0, 100)), "data");
  EXPECT_EQ(run_task(fs_->get_attributes(file)).link_count, 0);
  EXPECT_EQ(get_errno(fs_->link(file, root_, "link")), ENOENT);
  EXPECT_THAT(expect_consistent().unlinked_inodes, ElementsAre(file));
  run_task(fs_->unpin(file));
  EXPECT_EQ(get_errno(fs_->read(file, 0, 100)), ESTALE);
  EXPECT_EQ(expect_consistent().inode_count, 1);
}

TEST_F(FileSystemTest, FreesMoreBlocksThanOneMinitransactionCan) {
  const Usage initial = run_task(fs_->get_usage());
  const InodeId file = create_file(root_, "file");
  const auto fill_file = [&] {
    for (uint64_t index = 0; index < 10; ++index)
      run_task(fs_->allocate_blocks(file, index * 2048, 2048));
    run_task(fs_->write(file, kMaxFileBytes - 1, "x"));
  };
  fill_file();
  run_task(fs_->truncate(file, 1));
  EXPECT_EQ(run_task(fs_->get_attributes(file)).block_count, 1);
  fill_file();
  expect_consistent();
  run_task(fs_->unlink(root_, "file"));
  EXPECT_EQ(run_task(fs_->get_usage()).free_block_count, initial.free_block_count);
  EXPECT_EQ(expect_consistent().inode_count, 1);
}

TEST_F(FileSystemTest, ARollbackDropsTheCacheAndFailsTheNextSync) {
  int notice_count = 0;
  const auto early =
      open_file_system({.ack = Acknowledgment::kEarly,
                        .on_rollback = [&](const RollbackNotice&) { ++notice_count; }});
  cluster_.save_state();
  run_task(early->create(root_, "lost"));
  cluster_.roll_back();
  EXPECT_EQ(get_errno(early->lookup(root_, "lost")), ENOENT);
  EXPECT_EQ(notice_count, 1);
  EXPECT_EQ(get_errno(early->sync()), EIO);
  EXPECT_EQ(get_errno(early->sync()), 0);
  expect_consistent();
}

TEST_F(FileSystemTest, AnUnreachableNodeGivesATimeout) {
  const auto client = open_file_system({.timeout = std::chrono::milliseconds(200)});
  cluster_.abort_probability = 1;
  EXPECT_EQ(get_errno(client->create(root_, "file")), ETIMEDOUT);
}

TEST_F(FileSystemTest, AllocationLeavesANodeAfterTwoFullBitmaps) {
  const TableLayout layout = Geometry()[Table::kBlocks];
  for (uint64_t group = kGroupBytes; group < *cluster_.get_node_size(0); group += kGroupBytes) {
    cluster_.execute_now(Minitransaction().write(0, group + layout.bitmap_offset,
                                                 Bytes(layout.unit_count / 8, '\xff')));
  }
  // Each with its number of failed allocations and claims.
  std::vector<std::pair<uint32_t, uint32_t>> exchange_counts;
  for (int index = 0; index < 32; ++index) {
    fs_ = open_file_system();
    const InodeId file = create_file(root_, std::to_string(index));
    Trace trace;
    run_task(fs_->allocate_blocks(file, 0, 1).record_trace(trace));
    exchange_counts.emplace_back(trace.exchange_count, trace.bitmap_collision_count);
    // A split of the directory would show the next client that the node is full.
    run_task(fs_->unlink(root_, std::to_string(index)));
  }
  // The third exchange probes a random node, which may be the full one.
  EXPECT_EQ(std::ranges::min(exchange_counts), std::pair(4U, 2U));
}

class SmallClusterTest : public FileSystemFixture {
 protected:
  SmallClusterTest() : FileSystemFixture(2, 8 * kMebibyte) {}
};

TEST_F(SmallClusterTest, UsesEveryBlockAndThenAddedSpace) {
  const InodeId file = create_file(root_, "file");
  uint64_t block_index = 0;
  const auto fill_blocks = [&] {
    int error = 0;
    for (; error == 0; ++block_index) {
      error = block_index % 2 == 0 ? get_errno(fs_->allocate_blocks(file, block_index, 1))
                                   : get_errno(fs_->write(file, block_index * kBlockBytes, "x"));
    }
    EXPECT_EQ(error, ENOSPC);
    EXPECT_EQ(run_task(fs_->get_usage()).free_block_count, 0);
  };
  fill_blocks();
  cluster_.resize_node(0, 12 * kMebibyte);
  cluster_.resize_node(2, 8 * kMebibyte);
  fill_blocks();
  EXPECT_EQ(expect_consistent().block_count, 4 * Geometry()[Table::kBlocks].unit_count);
}

TEST_F(SmallClusterTest, WriteLeavesANodeWhoseLastBlockOthersKeepTaking) {
  const InodeId file = create_file(root_, "file");
  const TableLayout layout = Geometry()[Table::kBlocks];
  std::optional<int> error;
  start_task(fs_->write(file, 0, "x"), [&](const auto& result) { error = result.error().number; });
  // Node 0 has one free block, and another one after each event.
  for (uint64_t free_index = 1; !error && free_index < layout.unit_count; ++free_index) {
    Bytes bitmap(layout.unit_count / 8, '\xff');
    bitmap[free_index / 8] = static_cast<char>(~(1 << free_index % 8));
    cluster_.execute_now(
        Minitransaction().write(0, get_group_address(0, 0) + layout.bitmap_offset, bitmap));
    cluster_.poll({});
  }
  ASSERT_EQ(error, 0);
  EXPECT_EQ(run_task(fs_->read(file, 0, 1)), "x");
}

TEST_F(SmallClusterTest, ValidatesOptions) {
  EXPECT_EQ(FileSystem::open(cluster_, {.split_entry_count = 0}).error().number, EINVAL);
  EXPECT_EQ(FileSystem::open(cluster_, {.timeout = Duration::zero()}).error().number, EINVAL);
  const std::function<Task<>(size_t)> make_task = [&](size_t) { return fs_->sync(); };
  EXPECT_EQ(get_errno(run_in_parallel(1, 0, make_task)), EINVAL);
  fs_ = open_file_system({.timeout = Duration::max()});
  EXPECT_EQ(get_errno(fs_->create(root_, "file")), 0);
}

TEST_F(SmallClusterTest, UsesEveryInode) {
  int error = 0;
  for (int index = 0; error == 0; ++index)
    error = get_errno(fs_->create(root_, std::to_string(index)));
  EXPECT_EQ(error, ENOSPC);
  EXPECT_EQ(run_task(fs_->get_usage()).free_inode_count, 0);
  expect_consistent();
}

}  // namespace
}  // namespace minitx::fs
