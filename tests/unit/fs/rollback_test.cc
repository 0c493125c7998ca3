// A rollback between any two minitransactions of an operation, with early acknowledgments.
#include "fs/inodes.h"
#include "pool_fixture.h"

namespace minitx::fs {
namespace {

const FileSystemOptions kEarlyOptions = {.ack = Acknowledgment::kEarly,
                                         .use_background_thread = false};

// Undoes the early results of `cluster` before one minitransaction of `client`.
class ScheduledRollback {
 public:
  ScheduledRollback(MemoryCluster& cluster, FaultyClient& client, uint64_t step_index)
      : client_(client) {
    cluster.save_state();
    cluster.saves_durable_results = true;
    client.on_execute = [this, &cluster, step_index](const auto&, const auto&) {
      if (step_count_++ != step_index) return;
      cluster.roll_back();
      has_happened_ = true;
    };
  }
  ~ScheduledRollback() { client_.on_execute = {}; }

  bool has_happened() const { return has_happened_; }

 private:
  FaultyClient& client_;
  uint64_t step_count_ = 0;
  bool has_happened_ = false;
};

class RollbackStepTest : public PoolFixture {};

TEST_F(RollbackStepTest, ARemovedPoolAllocatesNothing) {
  for (uint64_t step_index = 0;; ++step_index) {
    const std::string name = "pool" + std::to_string(step_index);
    const Pool pool = run_task(fs_->create_pool(name, kBytesPerBitmap, kPoolBlockBytes));
    const InodeId file = create_external_file(name, pool);
    run_task(fs_->cancel_extent(run_task(fs_->allocate_extent(file, 1))));
    Process& process = start_process(kEarlyOptions);
    const ScheduledRollback rollback(cluster_, process.client, step_index);
    run_task(process->remove_pool(name));
    ASSERT_EQ(get_errno(fs_->allocate_extent(file, 1)), ESTALE) << "step_index=" << step_index;
    if (!rollback.has_happened()) break;
  }
  expect_consistent();
}

TEST_F(RollbackStepTest, ARemovalReliesOnNoEarlyReleaseOfBlocks) {
  for (uint64_t step_index = 0;; ++step_index) {
    const std::string name = "pool" + std::to_string(step_index);
    const Pool pool = run_task(fs_->create_pool(name, kBytesPerBitmap, kPoolBlockBytes));
    const InodeId file = create_external_file(name, pool);
    run_task(write_extents(*fs_, file, 0, 1));
    Process& process = start_process(kEarlyOptions);
    const ScheduledRollback rollback(cluster_, process.client, step_index);
    if (get_errno(process->truncate(file, 0)) != 0) {
      EXPECT_TRUE(rollback.has_happened());
    }
    const int error_number = get_errno(process->remove_pool(name));
    ASSERT_EQ(error_number, run_task(fs_->map_extents(file)).extents.empty() ? 0 : EBUSY)
        << "step_index=" << step_index;
    if (!rollback.has_happened()) break;
  }
  expect_consistent();
}

TEST_F(RollbackStepTest, AnAllocationOfARunningClientIsNotAbandoned) {
  for (uint64_t step_index = 0;; ++step_index) {
    Process& process = start_process(kEarlyOptions);
    const ScheduledRollback rollback(cluster_, process.client, step_index);
    const ExtentAllocation allocation = run_task(process->allocate_extent(file_, 1));
    const bool is_last_step = !rollback.has_happened();
    ASSERT_FALSE(run_task(fs_->list_unpublished_extents(pool_.id)).at(0).is_abandoned)
        << "step_index=" << step_index;
    run_task(process->cancel_extent(allocation));
    process.kill();
    if (is_last_step) break;
  }
}

TEST_F(RollbackStepTest, ARollbackDuringARepairKeepsARemovedOpenFile) {
  for (uint64_t step_index = 0;; ++step_index) {
    Process& process = start_process(kEarlyOptions);
    const InodeId file = run_task(process->create(root_, "open", {.opens_inode = true})).inode;
    run_task(process->unlink(root_, "open"));
    bool is_last_step = false;
    {
      const ScheduledRollback rollback(cluster_, process.client, step_index);
      cluster_.roll_back();
      EXPECT_EQ(get_errno(process->sync()), EIO);
      cluster_.run_until_idle();
      is_last_step = !rollback.has_happened();
    }
    ASSERT_EQ(get_errno(process->get_attributes(file)), 0) << "step_index=" << step_index;
    cluster_.run_until_idle();
    EXPECT_EQ(expect_consistent().hold_count, 1);
    run_task(process->close_inode(file));
    EXPECT_EQ(get_errno(fs_->get_attributes(file)), ESTALE);
    process.file_system.reset();
    if (is_last_step) break;
  }
}

TEST_F(RollbackStepTest, NoUpdateDiscardsAFileWhoseNewVersionIsRolledBack) {
  const std::vector<std::function<Task<>(FileSystem&, InodeId)>> discards = {
      [&](FileSystem& file_system, InodeId) {
        return file_system.rename(root_, "new", root_, "old");
      },
      [&](FileSystem& file_system, InodeId) { return file_system.unlink(root_, "old"); },
      [](FileSystem& file_system, InodeId old_file) { return file_system.truncate(old_file, 0); }};
  for (const auto& discard : discards) {
    uint64_t refusal_count = 0;
    for (uint64_t step_index = 0;; ++step_index) {
      for (const char* name : {"old", "new"}) (void)get_errno(fs_->unlink(root_, name));
      const InodeId old_file = create_file_with_contents("old", "old");
      const InodeId new_file = create_file(root_, "new");
      Process& process = start_process(kEarlyOptions);
      const ScheduledRollback rollback(cluster_, process.client, step_index);
      run_task(process->write(new_file, 0, "new"));
      if (get_errno(discard(*process.file_system, old_file)) == EIO) {
        ++refusal_count;
        EXPECT_EQ(run_task(fs_->read(old_file, 0, 10)), "old");
        EXPECT_EQ(get_errno(process->sync()), EIO);
        run_task(process->write(new_file, 0, "new"));
        run_task(discard(*process.file_system, old_file));
      }
      ASSERT_EQ(run_task(fs_->read(new_file, 0, 10)), "new") << "step_index=" << step_index;
      if (!rollback.has_happened()) break;
    }
    EXPECT_GT(refusal_count, 0);
  }
}

TEST(MigrationRollbackTest, TheMigrationEndsOnlyAfterEachLeakedInodeIsFreed) {
  for (uint64_t step_index = 0;; ++step_index) {
    MemoryCluster cluster(1, 16 * kMebibyte);
    FaultyClient client(cluster);
    FileSystemOptions options = kEarlyOptions;
    options.format.emplace();
    const auto file_system = *FileSystem::open(client, options);
    const Volume& volume = file_system->get_volume();
    const TableLayout& layout = volume.geometry[Table::kInodes];
    const Address address = get_inode_address(volume.root) + sizeof(Inode);
    const Inode inode = {.generation = kUnlinkedFlag | 0x1230 | S_IFREG >> 12};
    const BitmapBits bits = layout.get_bits(address);
    cluster.execute_now(
        Minitransaction()
            .write(0, address, view_bytes(inode))
            .write(0, bits.word_address, view_bytes(bits.mask), view_bytes(bits.mask))
            .write(0, kSuperblockAddress + offsetof(Superblock, has_version_1_inodes), "\1"));
    const ScheduledRollback rollback(cluster, client, step_index);
    ASSERT_TRUE(file_system->wait(file_system->reclaim_abandoned()).ok());
    const bool is_last_step = !rollback.has_happened();
    ASSERT_TRUE(file_system->wait(file_system->reclaim_abandoned()).ok());
    ASSERT_THAT(file_system->wait(check_file_system(*file_system))->unlinked_inodes,
                testing::IsEmpty())
        << "step_index=" << step_index;
    if (is_last_step) break;
  }
}

TEST(FormatRollbackTest, AFormatErasesAllOtherData) {
  for (uint64_t step_index = 0;; ++step_index) {
    MemoryCluster cluster(2, 16 * kMebibyte);
    cluster.execute_now(Minitransaction()
                            .write(0, kGroupTableAddress - kBlockBytes, Bytes(3 * kBlockBytes, 'x'))
                            .write(1, kGroupBytes, Bytes(kBlockBytes, 'x')));
    FaultyClient client(cluster);
    const ScheduledRollback rollback(cluster, client, step_index);
    FileSystemOptions options = kEarlyOptions;
    options.format = {.may_overwrite = [](ByteView) { return true; }};
    const auto opened = FileSystem::open(client, options);
    ASSERT_TRUE(opened.ok()) << opened.error().message;
    const bool is_last_step = !rollback.has_happened();
    ASSERT_THAT((*opened)->wait(check_file_system(**opened))->problems, testing::IsEmpty())
        << "step_index=" << step_index;
    if (is_last_step) break;
  }
}

}  // namespace
}  // namespace minitx::fs
