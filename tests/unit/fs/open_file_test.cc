// Open files across processes, and the release of what a dead process held.
#include "fs/inodes.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

using testing::ElementsAre;

// More than one minitransaction frees.
constexpr uint64_t kLargeBlockCount = 10 * 2048;

class OpenFileTest : public ProcessFixture {
 protected:
  InodeId create_large_file(const std::string& name) {
    const InodeId file = create_file(root_, name);
    for (uint64_t index = 0; index < kLargeBlockCount; index += 2048) {
      run_task(fs_->allocate_blocks(file, index, 2048));
    }
    run_task(fs_->write(file, kLargeBlockCount * kBlockBytes - 1, "x"));
    return file;
  }

  Process& first_ = start_process();
  Process& second_ = start_process();
  InodeId file_ = create_file_with_contents("file", "old");
};

TEST_F(OpenFileTest, ARemovedFileIsFreedAfterTheLastCloseOfAnyProcess) {
  run_task(first_->open_inode(file_));
  run_task(first_->open_inode(file_));
  run_task(second_->open_inode(file_));
  run_task(fs_->unlink(root_, "file"));
  cluster_.run_for(kRecoveryTime);
  run_task(second_->append(file_, " new"));
  run_task(second_->close_inode(file_));
  run_task(first_->close_inode(file_));
  EXPECT_EQ(run_task(first_->read(file_, 0, 100)), "old new");
  EXPECT_EQ(run_task(first_->get_attributes(file_)).link_count, 0);
  const CheckReport report = expect_consistent();
  EXPECT_THAT(report.unlinked_inodes, ElementsAre(file_));
  EXPECT_EQ(std::pair(report.client_count, report.hold_count), std::pair(2UL, 1UL));
  run_task(first_->close_inode(file_));
  EXPECT_EQ(get_errno(first_->close_inode(file_)), EINVAL);
  EXPECT_EQ(get_errno(first_->open_inode(file_)), ESTALE);
  EXPECT_EQ(get_errno(first_->open_inode({})), ESTALE);
  expect_no_references(1);
}

TEST_F(OpenFileTest, AReplacedFileStaysUsable) {
  const InodeId replaced = run_task(first_->create(root_, "name", {.opens_inode = true})).inode;
  run_task(second_->rename(root_, "file", root_, "name"));
  run_task(first_->write(replaced, 0, "replaced"));
  EXPECT_EQ(run_task(first_->read(replaced, 0, 100)), "replaced");
  run_task(first_->close_inode(replaced));
  expect_no_references(2);
}

TEST_F(OpenFileTest, APinnedFileCanBeOpenedAfterItsRemoval) {
  run_task(first_->pin(file_));
  run_task(first_->unlink(root_, "file"));
  run_task(first_->open_inode(file_));
  run_task(first_->unpin(file_));
  EXPECT_EQ(run_task(first_->read(file_, 0, 100)), "old");
  run_task(first_->close_inode(file_));
  expect_no_references(1);
}

TEST_F(OpenFileTest, AnOpenAndACloseEachTakeOneExchange) {
  run_task(first_->open_inode(file_));
  run_task(first_->close_inode(file_));
  Trace trace;
  run_task(first_->open_inode(file_).record_trace(trace));
  run_task(first_->open_inode(file_).record_trace(trace));
  run_task(first_->close_inode(file_).record_trace(trace));
  run_task(first_->close_inode(file_).record_trace(trace));
  EXPECT_EQ(trace.exchange_count, 2);
  EXPECT_THAT(trace.node_ids, ElementsAre(file_.get_node_id()));
}

TEST_F(OpenFileTest, AProcessThatEndsReleasesEverythingAtOnce) {
  run_task(first_->open_inode(file_));
  run_task(first_->set_lock(file_, {.mode = LockMode::kExclusive}));
  run_task(fs_->unlink(root_, "file"));
  first_.file_system.reset();
  expect_no_references(1);
  EXPECT_EQ(run_check().client_count, 0);
}

TEST_F(OpenFileTest, ReclaimingWaitsForTheTimeoutAndSparesLiveProcesses) {
  const InodeId other = create_file(root_, "other");
  run_task(first_->open_inode(file_));
  run_task(second_->open_inode(other));
  run_task(fs_->unlink(root_, "file"));
  run_task(fs_->unlink(root_, "other"));
  second_.kill();
  const Duration start_time = cluster_.get_time();
  run_task(fs_->reclaim_abandoned());
  EXPECT_GE(cluster_.get_time() - start_time, kClientTimeout);
  EXPECT_THAT(expect_consistent().unlinked_inodes, ElementsAre(file_));
  EXPECT_EQ(get_errno(fs_->reclaim(file_)), EBUSY);
}

TEST_F(OpenFileTest, AWrongExpiryCostsAtMostAnError) {
  const InodeId kept = create_file_with_contents("kept", "kept");
  run_task(first_->open_inode(file_));
  run_task(first_->open_inode(kept));
  run_task(fs_->unlink(root_, "file"));
  first_.client.pause();
  cluster_.run_for(kRecoveryTime);
  expect_no_references(2);
  first_.client.resume();
  EXPECT_EQ(get_errno(first_->read(file_, 0, 100)), ESTALE);

  cluster_.run_for(kClientTimeout);
  run_task(fs_->unlink(root_, "kept"));
  cluster_.run_for(kRecoveryTime);
  EXPECT_EQ(run_task(first_->read(kept, 0, 100)), "kept");
  run_task(first_->close_inode(kept));
  run_task(first_->close_inode(file_));
  expect_no_references(1);
}

TEST_F(OpenFileTest, ARollbackUndoesNeitherAnOpenNorAClose) {
  Process& process = start_process({.ack = Acknowledgment::kEarly});
  const InodeId closed = create_file(root_, "closed");
  run_task(process->open_inode(closed));
  cluster_.save_state();
  run_task(process->close_inode(closed));
  run_task(process->open_inode(file_));
  cluster_.roll_back();
  EXPECT_EQ(get_errno(process->sync()), EIO);
  cluster_.run_until_idle();
  run_task(fs_->unlink(root_, "file"));
  run_task(fs_->unlink(root_, "closed"));
  EXPECT_THAT(expect_consistent().unlinked_inodes, ElementsAre(file_));
}

TEST_F(OpenFileTest, TheFirstOpenDoesNotWaitForTheDiskAndSurvivesARollback) {
  Process& process = start_process({.ack = Acknowledgment::kEarly});
  cluster_.save_state();
  process.client.on_execute = [](const Minitransaction&, const ExecuteOptions& options) {
    EXPECT_EQ(options.ack, Acknowledgment::kEarly);
  };
  run_task(process->open_inode(file_));
  process.client.on_execute = nullptr;
  cluster_.roll_back();
  EXPECT_EQ(get_errno(process->sync()), EIO);
  cluster_.run_until_idle();
  run_task(fs_->unlink(root_, "file"));
  run_task(fs_->reclaim_abandoned());
  EXPECT_EQ(run_task(process->read(file_, 0, 100)), "old");
}

TEST_F(OpenFileTest, ACloseThatFailsIsRepeated) {
  Process& process = start_process({.timeout = std::chrono::milliseconds(100)});
  run_task(process->open_inode(file_));
  run_task(fs_->unlink(root_, "file"));
  cluster_.abort_probability = 1;
  EXPECT_EQ(get_errno(process->close_inode(file_)), ETIMEDOUT);
  cluster_.abort_probability = 0;
  cluster_.run_for(kRecoveryTime);
  expect_no_references(1);
}

TEST_F(OpenFileTest, AHalfFreedFileIsStaleAndNotFullOfZeros) {
  const InodeId large = create_large_file("large");
  bool has_removed = false;
  first_.client.on_execute = [&](const Minitransaction& items, const ExecuteOptions&) {
    has_removed = std::ranges::any_of(items.get_items(),
                                      [](const auto& item) { return item.kind == ItemKind::kAdd; });
    if (has_removed) first_.kill();
  };
  while (!has_removed) run_task(first_->unlink(root_, "large"));
  EXPECT_EQ(expect_consistent().unlinked_inodes.size(), 1);
  EXPECT_EQ(get_errno(fs_->read(large, kLargeBlockCount * kBlockBytes - 1, 1)), ESTALE);
  EXPECT_EQ(get_errno(fs_->open_inode(large)), ESTALE);
}

// Uses every kind of state record, and each operation that takes several minitransactions.
Task<> use_and_remove_files(FileSystem& file_system, InodeId large, InodeId other) {
  const InodeId root = file_system.get_root();
  const CreateOptions options = {.node_id = 1, .opens_inode = true};
  const Attributes created = co_await file_system.create(root, "created", options);
  const FileLock lock = {.mode = LockMode::kExclusive, .last_offset = 99};
  const FileLock partial_unlock = {.first_offset = 10, .last_offset = 19};
  const FileLock unlock;
  co_await file_system.set_lock(created.inode, lock);
  co_await file_system.set_lock(created.inode, partial_unlock);
  co_await file_system.open_inode(large);
  co_await file_system.rename(root, "created", root, "large");
  co_await file_system.close_inode(large);
  co_await file_system.unlink(root, "large");
  co_await file_system.close_inode(created.inode);
  co_await file_system.set_lock(created.inode, unlock);
  co_await file_system.truncate(other, kLargeBlockCount / 2 * kBlockBytes);
  co_return co_await file_system.unlink(root, "other");
}

TEST_F(OpenFileTest, AllSpaceComesBackAfterAKillAtAnyStep) {
  cluster_.resize_node(0, 256 * kMebibyte);
  const Usage initial = run_task(fs_->get_usage());
  const InodeId large = create_large_file("large");
  const InodeId other = create_large_file("other");
  cluster_.run_until_idle();
  cluster_.save_state();
  uint64_t step_count = 0;
  for (bool is_complete = false; !is_complete && !HasFailure(); ++step_count) {
    SCOPED_TRACE(step_count);
    cluster_.roll_back();
    Process& process = start_process();
    // Reads change nothing, so the process is killed after each minitransaction that can.
    uint64_t update_count = 0;
    process.client.on_execute = [&](const Minitransaction& items, const ExecuteOptions&) {
      const auto is_write = [](const auto& item) { return item.kind == ItemKind::kWrite; };
      if (std::ranges::any_of(items.get_items(), is_write) && update_count++ == step_count) {
        process.kill();
      }
    };
    (void)fs_->wait(use_and_remove_files(*process.file_system, large, other));
    cluster_.run_until_idle();
    is_complete = !process.client.is_killed();
    process.kill();
    process.file_system.reset();
    expect_consistent();

    cluster_.run_for(kRecoveryTime);
    const std::vector<std::string> names = list_names(root_);
    expect_no_references(1 + names.size());
    EXPECT_EQ(run_check().client_count, 0);
    for (const std::string& name : names) {
      const Attributes file = run_task(fs_->lookup(root_, name));
      // A truncation that was interrupted leaves no data block beyond the size.
      EXPECT_LE(file.block_count, divide_up(file.size, kBlockBytes) * 257 / 256 + 1);
      if (name != "file") run_task(fs_->unlink(root_, name));
    }
    const Usage usage = run_task(fs_->get_usage());
    EXPECT_EQ(usage.free_block_count, initial.free_block_count);
    EXPECT_EQ(usage.free_inode_count, initial.free_inode_count);
  }
  EXPECT_GE(step_count, 15);
}

TEST_F(OpenFileTest, FreesTheUnlinkedInodesOfFormatVersion1) {
  const InodeId large = create_large_file("large");
  run_task(first_->open_inode(file_));
  run_task(fs_->unlink(root_, "file"));
  // As version 1 left a pinned file: without a name, and without a reference.
  const auto write_value = [&](Address address, auto value) {
    cluster_.execute_now(
        Minitransaction().write(get_node_id(address), get_offset(address), view_bytes(value)));
  };
  run_task(second_->pin(large));
  run_task(second_->unlink(root_, "large"));
  const Address hold =
      second_->get_volume().state.inode_uses.at(large.generation).holds[0].stored.address;
  second_.kill();
  const BitmapBits bits = Geometry()[Table::kStates].get_bits(hold);
  cluster_.execute_now(Minitransaction().write(get_node_id(hold), get_offset(bits.word_address),
                                               view_bytes(uint64_t{0}), view_bytes(bits.mask)));
  write_value(MINITX_INODE_FIELD(large, reference_count).get_address(), uint32_t{0});
  EXPECT_EQ(run_check().problem_counts[ProblemKind::kOrphan], 1);
  write_value(kSuperblockAddress + offsetof(Superblock, version), uint32_t{1});
  Process& upgrader = start_process();
  EXPECT_EQ(expect_consistent().unlinked_inodes.size(), 2);

  EXPECT_EQ(get_errno(upgrader->open_inode(large)), ESTALE);
  cluster_.run_for(kRecoveryTime);
  EXPECT_THAT(expect_consistent().unlinked_inodes, ElementsAre(file_));
  EXPECT_EQ(run_task(read_superblock(fs_->get_volume().channel)).has_version_1_inodes, 0);
}

class LargeClusterTest : public ProcessFixture {
 protected:
  LargeClusterTest() : ProcessFixture(200, 8 * kMebibyte) {}
};

TEST_F(LargeClusterTest, IdleClientsRarelyContactTheFirstNode) {
  constexpr int kProcessCount = 100;
  constexpr int kDurationSeconds = 300;
  cluster_.run_for(kClientTimeout);
  int request_count = 0;
  for (int index = 0; index < kProcessCount; ++index) {
    start_process().client.on_execute = [&](const auto&, const auto&) { ++request_count; };
  }
  cluster_.run_for(std::chrono::seconds(kDurationSeconds));
  EXPECT_LE(request_count, kProcessCount * kDurationSeconds / 100);
  processes_.clear();
}

TEST_F(FileSystemFixture, AClientThatUsesNoInodeReplacesADeadSweeper) {
  const InodeId file = create_file(root_, "file");
  FaultyClient client(cluster_);
  const auto sweeper = *FileSystem::open(
      client, {.client_timeout = kClientTimeout / 10, .use_background_thread = false});
  run_task(sweeper->open_inode(file));
  run_task(fs_->unlink(root_, "file"));
  cluster_.run_for(kClientTimeout);
  client.kill_after(0);
  cluster_.run_for(21 * kClientTimeout);
  EXPECT_EQ(expect_consistent().inode_count, 1);
}

class SmallNodeTest : public ProcessFixture {
 protected:
  SmallNodeTest() : ProcessFixture(1, 8 * kMebibyte) {}
};

TEST_F(SmallNodeTest, OpensAndLocksWorkOnAFullFileSystem) {
  const InodeId file = create_file(root_, "file");
  for (int index = 0; fs_->wait(fs_->create(root_, std::to_string(index))).ok();) ++index;
  while (fs_->wait(fs_->append(file, Bytes(kBlockBytes, 'x'))).ok()) continue;
  const Usage usage = run_task(fs_->get_usage());
  ASSERT_EQ(usage.free_inode_count + usage.free_block_count, 0);
  Process& process = start_process();
  run_task(process->open_inode(file));
  run_task(process->set_lock(file, {.mode = LockMode::kExclusive}));
  run_task(fs_->unlink(root_, "file"));
  EXPECT_EQ(run_task(process->read(file, 0, 1)), "x");
  process.kill();
  cluster_.run_for(kRecoveryTime);
  expect_no_references(usage.inode_count - 1);
}

TEST_F(SmallNodeTest, AFullRecordTableGivesAClearError) {
  std::vector<InodeId> files;
  Result<Attributes> created = Attributes();
  while (created.ok()) {
    created = fs_->wait(fs_->create(root_, std::to_string(files.size()), {.opens_inode = true}));
    if (created.ok()) files.push_back(created->inode);
  }
  EXPECT_EQ(created.error().number, ENFILE);
  EXPECT_EQ(created.error().message, "too many open files and locks: node_id=0 limit=416");
  EXPECT_EQ(files.size(), 415);
  EXPECT_EQ(get_errno(fs_->set_lock(files[0], {.mode = LockMode::kShared})), ENOLCK);
  run_task(fs_->close_inode(files[1]));
  run_task(fs_->set_lock(files[0], {.mode = LockMode::kShared}));
  expect_consistent();
}

TEST(StateLayoutTest, EveryGeometryHasRecordsWithDistinctLockIndexes) {
  for (uint32_t inode_count = 64; Geometry::is_valid(inode_count); inode_count += 64) {
    const TableLayout layout = Geometry(inode_count)[Table::kStates];
    ASSERT_GE(layout.unit_count, 32);
    for (const uint64_t group_index : {uint64_t{0}, kMaxNodeBytes / kGroupBytes - 2}) {
      for (uint64_t index = 0; index < layout.unit_count; ++index) {
        const Address address =
            get_group_address(5, group_index) + layout.table_offset + index * kStateBytes;
        ASSERT_NE(get_lock_index(address), 0);
        ASSERT_EQ(get_lock_address(5, get_lock_index(address)), address);
      }
    }
  }
}

}  // namespace
}  // namespace minitx::fs
