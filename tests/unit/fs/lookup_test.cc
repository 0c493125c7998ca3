// Lookups and updates by a client that has cached nothing, or whose cache is wrong.
#include <map>

#include "fs/directory_format.h"
#include "fs/volume.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

using testing::ElementsAre;

class LookupTest : public ProcessFixture {
 protected:
  static std::string make_name(size_t index) { return "frame." + std::to_string(index); }

  std::vector<InodeId> create_files(size_t count) {
    std::vector<InodeId> files;
    while (files.size() < count) files.push_back(create_file(directory_, make_name(files.size())));
    cluster_.run_until_idle();
    return files;
  }
  InodeId create_remote_inode(bool is_directory, const std::string& name) {
    return run_task(is_directory ? fs_->make_directory(directory_, name, {.node_id = 2})
                                 : fs_->create(directory_, name, {.node_id = 2}))
        .inode;
  }
  void write_inode_word(InodeId id, size_t offset, uint64_t value) {
    cluster_.execute_now(Minitransaction().write(
        id.get_node_id(), get_offset(get_inode_address(id)) + offset, view_bytes(value)));
  }
  template <typename T>
  Trace trace_task(Task<T> task) {
    Trace trace;
    run_task(std::move(task).record_trace(trace));
    return trace;
  }
  // The seed fixes the directory's hash function.
  InodeId create_seeded_directory() {
    fs_->get_volume().random.seed(1);
    return run_task(fs_->make_directory(root_, "shot", {.node_id = 1})).inode;
  }

  InodeId directory_ = create_seeded_directory();
};

// The parameter is the number of index blocks: with direct pointers, and trees of depth 1 and 2.
class ColdLookupTest : public LookupTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kFileCount = 90;

  ColdLookupTest() {
    run_task(fs_->reserve_entries(directory_, GetParam() * FileSystemOptions().split_entry_count));
    files_ = create_files(kFileCount);
  }

  std::vector<InodeId> files_;
};
INSTANTIATE_TEST_SUITE_P(BlockCounts, ColdLookupTest, testing::Values(4, 128, 2048));

TEST_P(ColdLookupTest, TakesOneExchangeInAKnownDirectory) {
  fs_->get_volume().cache.clear();
  run_task(fs_->get_attributes(directory_));
  Trace trace;
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(run_task(fs_->lookup(directory_, make_name(index)).record_trace(trace)).inode,
              files_[index]);
    EXPECT_EQ(get_errno(fs_->lookup(directory_, make_name(kFileCount + index)).record_trace(trace)),
              ENOENT);
  }
  EXPECT_LE(trace.exchange_count, 2 * kFileCount * 105 / 100);
}

TEST_P(ColdLookupTest, AnEmptyCacheCostsAnUpdateOneExchangeAndALookupNone) {
  Trace lookups;
  Trace updates;
  for (size_t index = 0; index < kFileCount; ++index) {
    fs_->get_volume().cache.clear();
    EXPECT_EQ(run_task(fs_->lookup(directory_, make_name(index)).record_trace(lookups)).inode,
              files_[index]);
    fs_->get_volume().cache.clear();
    run_task(fs_->unlink(directory_, make_name(index)).record_trace(updates));
  }
  expect_consistent();
  // A search in an unknown directory omits the deeper trees.
  if (GetParam() > kPointersPerBlock) return;
  EXPECT_LE(lookups.exchange_count, kFileCount * 110 / 100);
  EXPECT_LE(updates.exchange_count, kFileCount * 210 / 100);
}

TEST_F(LookupTest, FindsEveryNameAfterAnotherClientHasSplitTheBlocks) {
  const std::vector<InodeId> files = create_files(60);
  const auto other = open_file_system();
  for (const uint64_t block_count : {8, 32, 256, 1024}) {
    run_task(
        other->reserve_entries(directory_, block_count * FileSystemOptions().split_entry_count));
    for (size_t index = 0; index < files.size(); ++index) {
      EXPECT_EQ(run_task(fs_->lookup(directory_, make_name(index))).inode, files[index]);
    }
  }
}

TEST_F(LookupTest, FindsEveryNameIfTheLaterIndexBlocksAreOnAnotherNode) {
  const std::vector<InodeId> files = create_files(60);
  const TableLayout layout = Geometry()[Table::kBlocks];
  for (const Address group : fs_->get_volume().groups.list_groups()) {
    if (get_node_id(group) != directory_.get_node_id()) continue;
    cluster_.execute_now(Minitransaction().write(get_node_id(group),
                                                 get_offset(group) + layout.bitmap_offset,
                                                 Bytes(layout.unit_count / 8, '\xff')));
  }
  // At 256 blocks, a pointer block is on another node too.
  for (const uint64_t block_count : {16, 256}) {
    run_task(fs_->reserve_entries(directory_, block_count * FileSystemOptions().split_entry_count));
    for (size_t index = 0; index < files.size(); ++index) {
      fs_->get_volume().cache.clear();
      EXPECT_EQ(run_task(fs_->lookup(directory_, make_name(index))).inode, files[index]);
    }
  }
}

TEST_F(LookupTest, DistinguishesNamesWithTheSameHashBitsAndHomeSlot) {
  std::map<std::pair<uint64_t, size_t>, std::string> names_by_slot;
  std::vector<std::string> names;
  for (size_t index = 0; names.empty(); ++index) {
    const uint64_t hash = hash_name(directory_, make_name(index));
    const auto [entry, is_new] = names_by_slot.insert(
        {{get_low_bits(hash, kMaxDirectoryDepth), get_home_slot(hash)}, make_name(index)});
    if (!is_new) names = {entry->second, make_name(index)};
  }
  const InodeId first = create_file(directory_, names[0]);
  EXPECT_EQ(get_errno(start_process()->lookup(directory_, names[1])), ENOENT);
  const InodeId second = create_file(directory_, names[1]);
  EXPECT_EQ(run_task(start_process()->lookup(directory_, names[1])).inode, second);
  run_task(start_process()->unlink(directory_, names[1]));
  EXPECT_EQ(run_task(start_process()->lookup(directory_, names[0])).inode, first);
}

TEST_F(LookupTest, GivesEstaleInADirectoryWhoseInodeIsReused) {
  const auto other = open_file_system();
  EXPECT_EQ(get_errno(other->lookup(directory_, "frame")), ENOENT);
  run_task(fs_->remove_directory(root_, "shot"));
  const InodeId successor = run_task(fs_->make_directory(root_, "shot", {.node_id = 1})).inode;
  ASSERT_EQ(successor.number, directory_.number);
  create_file(successor, "frame");
  EXPECT_EQ(get_errno(other->lookup(directory_, "frame")), ESTALE);
  EXPECT_EQ(get_errno(start_process()->unlink(directory_, "frame")), ESTALE);
}

TEST_F(LookupTest, DoesNotReturnAnotherInodeForADanglingEntry) {
  const InodeId file = create_file(directory_, "frame");
  write_inode_word(file, offsetof(Inode, generation), file.generation ^ 16);
  EXPECT_EQ(get_errno(start_process()->lookup(directory_, "frame")), ESTALE);
}

TEST_F(LookupTest, ResolvesAPathWithoutLocksAndThenWithoutTheRootsNode) {
  const InodeId layer = create_remote_inode(/*is_directory=*/true, "layer");
  Process& process = start_process();
  cluster_.run_until_idle();
  std::vector<std::set<NodeId>> requests;
  process.client.on_execute = [&](const Minitransaction& items, const ExecuteOptions&) {
    requests.emplace_back();
    for (const auto& item : items.get_items()) requests.back().insert(item.node_id);
  };
  const auto resolve_path = [&] {
    const InodeId shot = run_task(process->lookup(root_, "shot")).inode;
    EXPECT_EQ(run_task(process->lookup(shot, "layer")).inode, layer);
    return std::exchange(requests, {});
  };
  EXPECT_THAT(resolve_path(),
              ElementsAre(ElementsAre(0), ElementsAre(1), ElementsAre(1), ElementsAre(2)));
  EXPECT_THAT(resolve_path(), ElementsAre(ElementsAre(1), ElementsAre(2)));
  process.client.on_execute = nullptr;
}

TEST_F(LookupTest, BindsADirectoryOfAnEarlierFormat) {
  const InodeId layer = create_remote_inode(/*is_directory=*/true, "layer");
  write_inode_word(layer, offsetof(Inode, name_version), 0);
  const auto other = open_file_system();
  EXPECT_EQ(run_task(other->lookup(directory_, "layer")).inode, layer);
  EXPECT_EQ(count_exchanges(other->lookup(directory_, "layer")), 1);
  run_task(fs_->rename(directory_, "layer", directory_, "renamed"));
  EXPECT_EQ(get_errno(other->lookup(directory_, "layer")), ENOENT);
}

TEST_F(LookupTest, ReadsOnlyTheNodeOfARemoteFileUntilItLosesAName) {
  const InodeId file = create_remote_inode(/*is_directory=*/false, "first");
  // Updates then leave the change time alone.
  write_inode_word(file, offsetof(Inode, change_time), INT64_MAX / 2);
  const auto other = open_file_system();
  const auto bind_second_name = [&] {
    run_task(fs_->link(file, directory_, "second"));
    EXPECT_EQ(run_task(other->lookup(directory_, "second")).inode, file);
    const Trace trace = trace_task(other->lookup(directory_, "second"));
    EXPECT_EQ(trace.exchange_count, 1);
    EXPECT_THAT(trace.node_ids, ElementsAre(2));
  };
  bind_second_name();
  run_task(fs_->unlink(directory_, "second"));
  EXPECT_EQ(get_errno(other->lookup(directory_, "second")), ENOENT);
  bind_second_name();
  run_task(fs_->rename(directory_, "second", directory_, "third"));
  EXPECT_EQ(get_errno(other->lookup(directory_, "second")), ENOENT);
  bind_second_name();
  const InodeId replacement = create_file(directory_, "replacement");
  run_task(fs_->rename(directory_, "replacement", directory_, "second"));
  EXPECT_EQ(run_task(other->lookup(directory_, "second")).inode, replacement);
}

TEST_F(LookupTest, SeesTheRenameOfARemoteFileWhoseUpdateCountHasWrappedAround) {
  const InodeId file = create_remote_inode(/*is_directory=*/false, "first");
  const auto other = open_file_system();
  ASSERT_EQ(run_task(other->lookup(directory_, "first")).update_count, 0);
  run_task(fs_->rename(directory_, "first", directory_, "second"));
  // This word has the block count and the update count.
  write_inode_word(file, offsetof(Inode, block_count), 0);
  EXPECT_EQ(get_errno(other->lookup(directory_, "first")), ENOENT);
}

TEST_F(LookupTest, DoesNotFindANameThatARollbackUndoesDuringTheLookup) {
  for (const bool is_directory : {false, true}) {
    const std::string name = make_name(is_directory);
    const InodeId inode = create_remote_inode(is_directory, name);
    write_inode_word(inode, offsetof(Inode, change_time), INT64_MAX / 2);
    Process& process = start_process({.ack = Acknowledgment::kEarly});
    cluster_.run_until_idle();
    cluster_.save_state();
    run_task(process->rename(directory_, name, directory_, "undone"));
    EXPECT_EQ(run_task(process->lookup(directory_, "undone")).inode, inode);

    process.client.pause();
    std::optional<int> error_number;
    start_task(process->lookup(directory_, "undone"),
               [&](const Result<Attributes>& result) { error_number = result.error().number; });
    cluster_.roll_back();
    // The update count is then that of the undone rename.
    run_task(fs_->set_attributes(inode, {.permissions = 0700}));
    process.client.resume();
    cluster_.run_until_idle();
    EXPECT_EQ(error_number, ENOENT) << "is_directory=" << is_directory;
    EXPECT_EQ(get_errno(process->lookup(directory_, "undone")), ENOENT);
    EXPECT_EQ(run_task(process->lookup(directory_, name)).inode, inode);
  }
}

TEST_F(LookupTest, PendingOperationsDoNotEvictWhatOthersHaveRead) {
  constexpr size_t kFileCount = 1000;
  run_task(fs_->reserve_entries(directory_, 4 * kFileCount));
  create_files(kFileCount);
  const auto other = open_file_system({.cache_bytes = 4096});
  Trace trace;
  size_t success_count = 0;
  // Each rename waits for two searches and a failed guess that the new name is absent.
  for (size_t index = 0; index < kFileCount; index += 2) {
    start_task(other->rename(directory_, make_name(index), directory_, make_name(index + 1))
                   .record_trace(trace),
               [&](const Result<>& result) { success_count += result.ok(); });
  }
  cluster_.run_until_idle();
  EXPECT_EQ(success_count, kFileCount / 2);
  EXPECT_LE(trace.exchange_count, success_count * 410 / 100);
  expect_consistent();
}

TEST(CacheTest, KeepsAValueOnlyWhileItIsPinned) {
  Cache cache(1000);
  uint64_t next_key = 1;
  const auto fill_cache = [&] {
    for (int count = 0; count < 100; ++count) cache.insert(next_key++, Bytes(100, 'x'));
  };
  {
    Cache::Pins pins;
    pins.add_key(cache, 0);
    cache.insert(0, "pinned");
    fill_cache();
    EXPECT_THAT(cache.find(0), testing::Pointee(Bytes("pinned")));
    EXPECT_EQ(cache.find(1), nullptr);
  }
  fill_cache();
  EXPECT_EQ(cache.find(0), nullptr);
}

}  // namespace
}  // namespace minitx::fs
