// External pools with killed and paused clients, rollbacks and damaged metadata.
#include <set>

#include "fs/inodes.h"
#include "fs/pool_format.h"
#include "fs/references.h"
#include "minitx/fs/parallel.h"
#include "pool_fixture.h"
#include "unit/known_bugs.h"

namespace minitx::fs {
namespace {

using testing::IsEmpty;
using enum ProblemKind;

constexpr uint64_t kBlock = kPoolBlockBytes;

bool has_write(const Minitransaction& items) {
  return std::ranges::any_of(items.get_items(),
                             [](const auto& item) { return item.kind == ItemKind::kWrite; });
}

class PoolFaultTest : public PoolFixture {
 protected:
  // Runs the task in a new process, which is killed after `update_count` updates. Returns whether
  // the task ended before that.
  bool run_until_killed(uint64_t update_count,
                        const std::function<Task<>(FileSystem&)>& make_task) {
    Process& process = start_process();
    process.client.on_execute = [&](const Minitransaction& items, const auto&) {
      if (has_write(items) && update_count-- == 0) process.kill();
    };
    (void)fs_->wait(make_task(*process.file_system));
    cluster_.run_until_idle();
    const bool is_complete = !process.client.is_killed();
    process.kill();
    process.file_system.reset();
    return is_complete;
  }
};

TEST_F(PoolFaultTest, AllocationAndPublicationAreDurableUnderEarlyAcknowledgments) {
  Process& process = start_process({.ack = Acknowledgment::kEarly});
  Acknowledgment last_ack = Acknowledgment::kEarly;
  process.client.on_execute = [&](const Minitransaction& items, const ExecuteOptions& options) {
    if (has_write(items)) last_ack = options.ack;
  };
  const ExtentAllocation allocation = run_task(process->allocate_extent(file_, 1));
  EXPECT_EQ(std::exchange(last_ack, Acknowledgment::kEarly), Acknowledgment::kDurable);
  run_task(process->publish_extents(file_, {{allocation, 0, 1}}));
  EXPECT_EQ(last_ack, Acknowledgment::kDurable);
  process.client.on_execute = {};
}

TEST_F(PoolFaultTest, ARollbackOfATruncationRestoresItsExtents) {
  write_fragments(file_, 200);
  Process& process = start_process({.ack = Acknowledgment::kEarly});
  const ExtentAllocation allocation = run_task(process->allocate_extent(file_, 1));
  cluster_.run_until_idle();
  cluster_.save_state();
  run_task(process->truncate(file_, 100 * kBlock));
  cluster_.roll_back();
  run_task(process->publish_extents(file_, {{allocation, kBlock, kBlock}}));
  cluster_.run_for(kRecoveryTime);
  EXPECT_EQ(get_used_block_count(), 201);
  EXPECT_EQ(expect_consistent().extent_count, 201);
}

TEST_F(PoolFaultTest, TheBlocksOfADeadClientAreFreedOnlyOnRequest) {
  Process& process = start_process();
  const ExtentAllocation allocation = run_task(process->allocate_extent(file_, 3 * kBlock));
  const UnpublishedExtent listed = run_task(fs_->list_unpublished_extents(pool_.id)).at(0);
  EXPECT_EQ(std::tuple(listed.pool_offset, listed.length, listed.process_id, listed.is_abandoned),
            std::tuple(allocation.pool_offset, allocation.length, getpid(), false));
  EXPECT_EQ(get_errno(fs_->free_abandoned_extents(pool_.id, listed.client_id)), EBUSY);
  EXPECT_EQ(get_errno(process->free_abandoned_extents(pool_.id, listed.client_id)), EBUSY);

  process.kill();
  cluster_.run_for(10 * kRecoveryTime);
  run_task(fs_->reclaim_abandoned());
  run_task(fs_->unlink(root_, "file"));
  EXPECT_TRUE(run_task(fs_->list_unpublished_extents(pool_.id)).at(0).is_abandoned);
  EXPECT_EQ(get_errno(fs_->remove_pool("disks")), EBUSY);
  EXPECT_EQ(run_task(fs_->free_abandoned_extents(pool_.id, listed.client_id + 1)), 0);
  EXPECT_EQ(run_task(fs_->free_abandoned_extents(pool_.id, listed.client_id)), 3 * kBlock);
  EXPECT_EQ(get_used_block_count(), 0);
  EXPECT_EQ(expect_consistent().unpublished_extent_count, 0);
}

TEST_F(PoolFaultTest, AClientThatEndsNormallyKeepsItsAllocations) {
  Process& process = start_process();
  run_task(process->allocate_extent(file_, 1));
  process.file_system.reset();
  EXPECT_TRUE(run_task(fs_->list_unpublished_extents(pool_.id)).at(0).is_abandoned);
}

TEST_F(PoolFaultTest, AClientThatExpiredByMistakeCanStillPublish) {
  Process& process = start_process();
  const ExtentAllocation allocation = run_task(process->allocate_extent(file_, 1));
  pause_until_expired(process);
  cluster_.run_for(kRecoveryTime);
  run_task(process->publish_extents(file_, {{allocation, 0, 1}}));
  EXPECT_EQ(expect_consistent().extent_count, 1);
}

TEST_F(PoolFaultTest, AFencedClientCannotPublishOrFreeReusedBlocks) {
  const Pool pool = run_task(fs_->create_pool("one block", kBlock, kBlock));
  const InodeId file = create_external_file("other", pool);
  Process& process = start_process();
  const ExtentAllocation allocation = run_task(process->allocate_extent(file, 1));
  process.client.pause();
  free_all_abandoned_extents(pool);
  run_task(write_extents(*fs_, file, 0, 10));
  process.client.resume();
  EXPECT_EQ(get_errno(process->publish_extents(file, {{allocation, kBlock, 1}})), ESTALE);
  run_task(process->cancel_extent(allocation));
  EXPECT_EQ(get_used_block_count(pool), 1);
  expect_consistent();
}

TEST_F(PoolFaultTest, AFailedCancellationIsRepeatedInTheBackground) {
  Process& process = start_process({.timeout = std::chrono::milliseconds(50)});
  const ExtentAllocation kept = run_task(process->allocate_extent(file_, kBlock));
  const ExtentAllocation cancelled = run_task(process->allocate_extent(file_, 2 * kBlock));
  cluster_.stopped_node_ids = {file_.get_node_id()};
  EXPECT_EQ(get_errno(process->cancel_extent(cancelled)), ETIMEDOUT);
  cluster_.stopped_node_ids.clear();
  cluster_.run_for(kRecoveryTime);
  EXPECT_EQ(get_used_block_count(), 1);
  run_task(process->publish_extents(file_, {{kept, 0, 1}}));
}

TEST_F(PoolFaultTest, AllocationsAvoidTheSectionsOfAnUnavailableNode) {
  cluster_.stopped_node_ids = {pool_.id.inode.get_node_id() == 1 ? 2U : 1U};
  for (int index = 0; index < 20; ++index) {
    Process& process = start_process({.timeout = std::chrono::seconds(2)});
    EXPECT_EQ(get_errno(process->allocate_extent(file_, 1)), 0);
  }
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(expect_consistent().unpublished_extent_count, 20);
}

TEST_F(PoolFaultTest, AClientThatHasLostItsLockCannotPublish) {
  Process& process = start_process();
  run_task(process->set_lock(file_, {.mode = LockMode::kExclusive}));
  const ExtentAllocation allocation = run_task(process->allocate_extent(file_, 1));
  pause_until_expired(process);
  EXPECT_EQ(get_errno(process->publish_extents(file_, {{allocation, 0, 1}})), EIO);
  run_task(process->cancel_extent(allocation));
  EXPECT_EQ(get_used_block_count(), 0);
}

TEST_F(PoolFaultTest, AKillAfterAnyUpdateLeaksNothing) {
  uint64_t update_count = 0;
  for (bool is_complete = false; !is_complete; ++update_count) {
    const InodeId large = create_external_file("large", pool_);
    write_fragments(large, 900);
    is_complete = run_until_killed(update_count, [&](FileSystem& file_system) -> Task<> {
      co_await write_extents(file_system, large, 0, 5 * kBlock);
      co_await file_system.truncate(large, 1150 * kBlock);
      co_return co_await file_system.unlink(root_, "large");
    });
    expect_consistent();
    cluster_.run_for(kRecoveryTime);
    free_all_abandoned_extents(pool_);
    (void)fs_->wait(fs_->unlink(root_, "large"));
    ASSERT_EQ(get_used_block_count(), 0) << update_count;
    // The root, the file, the pool and its directory.
    expect_no_references(4);
  }
  EXPECT_GE(update_count, 8);
}

TEST_F(PoolFaultTest, AnInterruptedRemovalOfAPoolCanBeRepeated) {
  uint64_t closing_count = 0;
  uint64_t closed_count = 0;
  bool is_complete = false;
  for (uint64_t update_count = 0; !is_complete; ++update_count) {
    const Pool pool = run_task(fs_->create_pool("other", 600 * kBytesPerBitmap, kBlock));
    const InodeId file = create_external_file("other", pool);
    // Stores every summary. Their addresses are in the inode and in two pointer blocks.
    for (uint64_t offset = 0; offset < pool.size; offset += 200 * kBytesPerBitmap) {
      run_task(write_extents(*fs_, file, offset, 200 * kBytesPerBitmap));
    }
    run_task(fs_->unlink(root_, "other"));
    is_complete = run_until_killed(
        update_count, [](FileSystem& file_system) { return file_system.remove_pool("other"); });
    expect_consistent();
    const Result<Pool> found = fs_->wait(fs_->find_pool("other"));
    if (!found.ok()) continue;
    closing_count += found->is_closing ? 1 : 0;
    closed_count += found->is_closed ? 1 : 0;
    run_task(fs_->remove_pool("other"));
  }
  EXPECT_EQ(closing_count, 4);
  EXPECT_EQ(closed_count, 1);
  EXPECT_EQ(expect_consistent().block_count, 2);
}

TEST_F(PoolFaultTest, ARemovalThatRacesAnAllocationNeverLetsBothSucceed) {
  std::set<bool> removal_outcomes;
  Process& writer = start_process();
  for (int round = 0; round < 60; ++round) {
    const std::string name = std::to_string(round);
    const InodeId file =
        create_external_file(name, run_task(fs_->create_pool(name, kBlock, kBlock)));
    run_task(writer->cancel_extent(run_task(writer->allocate_extent(file, 1))));
    std::array<bool, 2> has_succeeded = {};
    const std::function<Task<>(size_t)> race = [&](size_t index) -> Task<> {
      if (index == 0) {
        const Result<> removed = co_await fs_->remove_pool(name).capture();
        has_succeeded[0] = removed.ok();
        co_return kDone;
      }
      for (int step = 0; step < round % 15; ++step) co_await writer->get_attributes(file);
      const Result<ExtentAllocation> allocation =
          co_await writer->allocate_extent(file, 1).capture();
      has_succeeded[1] = allocation.ok();
      EXPECT_THAT(allocation.error().number, testing::AnyOf(0, ESTALE));
      co_return kDone;
    };
    run_task(run_in_parallel(2, 2, race));
    EXPECT_NE(has_succeeded[0], has_succeeded[1]);
    removal_outcomes.insert(has_succeeded[0]);
  }
  EXPECT_EQ(removal_outcomes.size(), 2);
  expect_consistent();
}

// Plants each kind of damage, and expects that check_file_system reports it.
class PoolCheckTest : public PoolFixture {
 protected:
  PoolCheckTest() {
    write_fragments(file_, 10);
    run_task(write_extents(*fs_, small_, 0, kBlock));
    EXPECT_THAT(list_problems(), IsEmpty());
  }

  template <typename T>
  T read_value(Address address) {
    Minitransaction items;
    items.read(get_node_id(address), get_offset(address), sizeof(T));
    return parse_bytes<T>(cluster_.execute_now(items).reads[0]);
  }
  // Applies `change` to the stored value, lists the problems, and restores the value.
  template <typename T>
  std::set<ProblemKind> list_problems_after(Address address,
                                            const std::function<void(T&)>& change) {
    const auto write_value = [&](const T& value) {
      cluster_.execute_now(
          Minitransaction().write(get_node_id(address), get_offset(address), view_bytes(value)));
    };
    const T original = read_value<T>(address);
    T changed = original;
    change(changed);
    write_value(changed);
    std::set<ProblemKind> kinds = list_problems();
    write_value(original);
    return kinds;
  }
  std::set<ProblemKind> list_problems() {
    std::set<ProblemKind> kinds;
    for (const Problem& problem : run_check().problems) kinds.insert(problem.kind);
    return kinds;
  }
  static Address get_root_address(InodeId file) {
    return MINITX_INODE_FIELD(file, pointers).get_address();
  }

  InodeId small_ = create_external_file("small", pool_);
};

TEST_F(PoolCheckTest, DamagedBitmap) {
  const Address bitmap = read_value<ExtentRoot>(get_root_address(small_)).entries[0].address;
  const auto check = [&](const std::function<void(PoolBitmap&)>& change) {
    return list_problems_after(bitmap, change);
  };
  EXPECT_EQ(check([](auto& value) { value.tag = 0; }), std::set({kInvalidPool}));
  EXPECT_EQ(check([](auto& value) { value.words[9] = 1; }), std::set({kLeakedSpace, kInvalidPool}));
  EXPECT_EQ(check([](auto& value) { --value.words[0]; }), std::set({kUnmarkedSpace, kInvalidPool}));
}

TEST_F(PoolCheckTest, DamagedSummary) {
  const Address summary = read_value<ExtentRoot>(get_root_address(small_)).entries[0].summary;
  const auto check = [&](const std::function<void(PoolSummary&)>& change) {
    return list_problems_after(summary, change);
  };
  EXPECT_EQ(check([](auto& value) { value.header.tag = 0; }), std::set({kInvalidPool}));
  EXPECT_EQ(check([](auto& value) { ++value.header.used_count; }), std::set({kInvalidPool}));
  EXPECT_EQ(check([](auto& value) { ++value.used_counts[0]; }), std::set({kInvalidPool}));
}

TEST_F(PoolCheckTest, DamagedGeometry) {
  const Address address = MINITX_INODE_FIELD(pool_.id.inode, device).get_address();
  EXPECT_EQ(list_problems_after<uint64_t>(address, [](uint64_t& geometry) { geometry = 0; }),
            std::set({kInvalidPool}));
}

TEST_F(PoolCheckTest, DamagedRoot) {
  const auto check = [&](const std::function<void(ExtentRoot&)>& change) {
    return list_problems_after(get_root_address(small_), change);
  };
  EXPECT_EQ(check([](auto& root) { ++root.used_count; }), std::set({kBlockCountMismatch}));
  EXPECT_EQ(check([](auto& root) { root.entries[0].pool_offset -= kBlock; }),
            std::set({kLeakedSpace, kSharedSpace}));
  EXPECT_EQ(check([](auto& root) { root.pool.inode.generation ^= 16; }),
            std::set({kLeakedSpace, kInvalidExtent}));
  EXPECT_EQ(check([](auto& root) { ++root.pool.inode.number; }),
            std::set({kLeakedSpace, kInvalidExtent}));
  EXPECT_EQ(check([](auto& root) { root.entries[0].address ^= kBlockBytes; }),
            std::set({kLeakedSpace, kInvalidExtent}));
  EXPECT_EQ(check([](auto& root) { root.entries[0].file_offset = kBlock; }),
            std::set({kLeakedSpace, kInvalidExtent, kBlockCountMismatch}));
}

TEST_F(PoolCheckTest, DamagedNode) {
  const ExtentEntry child = read_value<ExtentRoot>(get_root_address(file_)).entries[0];
  const auto check = [&](const std::function<void(ExtentNode&)>& change) {
    return list_problems_after(child.address, change);
  };
  const std::set expected = {kLeakedSpace, kInvalidExtent, kBlockCountMismatch};
  EXPECT_EQ(check([](auto& node) { ++node.version; }), expected);
  EXPECT_EQ(check([](auto& node) { std::swap(node.entries[1], node.entries[2]); }), expected);
  EXPECT_TRUE(check([&](auto& node) { node.entries = {child}; }).contains(kSharedSpace));
}

TEST_F(PoolFaultTest, EachCloseReportsThatAnExpiryHasFreedTheFile) {
  run_task(write_extents(*fs_, file_, 0, kBlock));
  Process& reader = start_process();
  for (int index = 0; index < 3; ++index) run_task(reader->open_inode(file_));
  run_task(fs_->unlink(root_, "file"));
  EXPECT_EQ(get_errno(reader->close_inode(file_)), 0);
  pause_until_expired(reader);
  ASSERT_EQ(get_used_block_count(), 0);
  EXPECT_EQ(get_errno(reader->close_inode(file_)), ESTALE);
  EXPECT_EQ(get_errno(reader->close_inode(file_)), ESTALE);
  EXPECT_EQ(get_errno(reader->close_inode(file_)), EINVAL);
}

TEST_F(PoolFaultTest, ACloseReportsThatAnExpiryHasFreedAPartOfTheFile) {
  constexpr uint64_t kExtentCount = 1000;
  const InodeId intact_file = create_external_file("intact", pool_);
  Process& reader = start_process();
  for (const InodeId file : {file_, intact_file}) {
    write_fragments(file, kExtentCount);
    run_task(reader->open_inode(file));
  }
  run_task(fs_->unlink(root_, "intact"));
  EXPECT_EQ(get_errno(reader->close_inode(intact_file)), 0);
  run_task(fs_->unlink(root_, "file"));
  // The sweeper frees the file through the hold of an expired client, and dies after one step.
  const StoredReference hold =
      reader->get_volume().state.inode_uses.at(file_.generation).holds[0].stored;
  ASSERT_FALSE(run_until_killed(
      1, [&](FileSystem& sweeper) { return release_reference(sweeper.get_volume(), hold); }));
  ASSERT_THAT(get_used_block_count(), testing::AllOf(testing::Gt(0), testing::Lt(kExtentCount)));
  EXPECT_EQ(get_errno(reader->close_inode(file_)), ESTALE);
  EXPECT_EQ(get_used_block_count(), 0);
}

TEST_F(PoolFaultTest, APoolThatIsReportedAsClosedAllocatesNothing) {
  uint64_t closed_count = 0;
  bool is_complete = false;
  for (uint64_t update_count = 0; !is_complete; ++update_count) {
    const std::string name = "pool" + std::to_string(update_count);
    const InodeId file =
        create_external_file(name, run_task(fs_->create_pool(name, kBytesPerBitmap, kBlock)));
    run_task(fs_->cancel_extent(run_task(fs_->allocate_extent(file, 1))));
    is_complete = run_until_killed(
        update_count, [&](FileSystem& file_system) { return file_system.remove_pool(name); });
    const Result<Pool> found = fs_->wait(fs_->find_pool(name));
    if (!found.ok() || !found->is_closed) continue;
    ++closed_count;
    EXPECT_EQ(get_errno(fs_->allocate_extent(file, 1)), ESTALE) << update_count;
  }
  EXPECT_GT(closed_count, 0);
}

TEST_F(PoolFaultTest, ACachedPoolOrDirectoryIsValidated) {
  const InodeId directory = create_directory(root_, "directory");
  run_task(fs_->reserve_entries(directory, 100));
  Process& process = start_process();
  run_task(process->remove_pool("disks"));
  run_task(process->remove_directory(root_, "directory"));
  EXPECT_EQ(get_errno(fs_->create(root_, "other", {.pool = pool_.id})), ESTALE);
  EXPECT_EQ(get_errno(fs_->reserve_entries(directory, 100)), ESTALE);
}

TEST_F(PoolFaultTest, ARepeatedPublicationTakesEffectOnce) {
  for (const bool has_committed : {false, true}) {
    const Attributes before = run_task(fs_->get_attributes(file_));
    const std::vector<WrittenExtent> extents = {
        {run_task(fs_->allocate_extent(file_, 1)), before.size, kBlock}};
    cluster_.holds_updates = cluster_.withholds_outcomes = true;
    ASSERT_EQ(get_errno(fs_->publish_extents(file_, extents, before.data_version)), EINPROGRESS);
    const Minitransaction publication = cluster_.held_update;
    cluster_.holds_updates = cluster_.withholds_outcomes = false;
    if (has_committed) {
      ASSERT_TRUE(cluster_.execute_now(publication).committed);
      const std::vector<WrittenExtent> other = {{extents[0].allocation, 0, 1}};
      EXPECT_EQ(get_errno(fs_->publish_extents(file_, other, before.data_version)), ESTALE);
    }
    EXPECT_EQ(get_errno(fs_->publish_extents(file_, extents, before.data_version)), 0);
    EXPECT_FALSE(cluster_.execute_now(publication).committed);
    EXPECT_EQ(run_task(fs_->get_attributes(file_)).size, before.size + kBlock);
  }
  expect_consistent();
}

TEST_F(PoolFaultTest, ARepeatedPublicationOfAFreedAllocationFails) {
  Process& process = start_process();
  const std::vector<WrittenExtent> extents = {{run_task(process->allocate_extent(file_, 1)), 0, 1}};
  cluster_.holds_updates = cluster_.withholds_outcomes = true;
  ASSERT_EQ(get_errno(process->publish_extents(file_, extents)), EINPROGRESS);
  cluster_.holds_updates = cluster_.withholds_outcomes = false;
  pause_until_expired(process);
  free_all_abandoned_extents(pool_);
  EXPECT_EQ(get_errno(process->publish_extents(file_, extents)), ESTALE);
}

TEST_F(PoolFaultTest, AFailedCancellationIsRepeatedAfterAnExpiry) {
  Process& process = start_process({.timeout = std::chrono::seconds(2)});
  const ExtentAllocation allocation = run_task(process->allocate_extent(file_, 1));
  pause_until_expired(process);
  cluster_.run_for(kClientTimeout);
  cluster_.stopped_node_ids = {file_.get_node_id()};
  EXPECT_EQ(get_errno(process->cancel_extent(allocation)), ETIMEDOUT);
  cluster_.stopped_node_ids.clear();
  cluster_.run_for(kClientTimeout);
  EXPECT_EQ(get_used_block_count(), 0);
}

TEST_F(PoolFaultTest, AnAllocationOfAPausedWriterIsNotReused) {
  const Pool pool = run_task(fs_->create_pool("small", kBlock, kBlock));
  const InodeId file = create_external_file("small", pool);
  Process& writer = start_process();
  run_task(writer->allocate_extent(file, 1));
  pause_until_expired(writer);
  free_all_abandoned_extents(pool);
  const int error_number = get_errno(fs_->allocate_extent(file, 1));
  EXPECT_KNOWN_BUG("POOL2", EXPECT_EQ(error_number, ENOSPC));
}

TEST_F(PoolFaultTest, ARestoredFileMapsNoReusedBlock) {
  const Pool pool = run_task(fs_->create_pool("small", kBlock, kBlock));
  const InodeId file = create_external_file("small", pool);
  const uint64_t pool_offset = run_task(write_extents(*fs_, file, 0, kBlock));
  cluster_.run_until_idle();
  cluster_.save_state();
  run_task(fs_->unlink(root_, "small"));
  ASSERT_EQ(run_task(write_extents(*fs_, create_external_file("other", pool), 0, kBlock)),
            pool_offset);
  cluster_.roll_back();
  ++cluster_.cluster_id;
  const Process& restored = start_process();
  EXPECT_EQ(fs_->wait(restored->map_extents(file)).error().number, ENOTRECOVERABLE);
  EXPECT_EQ(fs_->wait(restored->allocate_extent(file, kBlock)).error().number, ENOTRECOVERABLE);
  run_task(start_process()->confirm_pool_disks());
  EXPECT_EQ(run_task(restored->map_extents(file)).extents.at(0).pool_offset, pool_offset);
}

TEST_F(PoolFaultTest, ARestoredFileOfAnEarlierReleaseMapsNoReusedBlock) {
  const InodeId file =
      create_external_file("small", run_task(fs_->create_pool("small", kBlock, kBlock)));
  Minitransaction items;
  items.write(0, kSuperblockAddress + offsetof(Superblock, pool_cluster_id),
              view_bytes(uint64_t{0}));
  cluster_.execute_now(items);
  ++cluster_.cluster_id;
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(fs_->wait(start_process()->map_extents(file)).error().number, ENOTRECOVERABLE);
  run_task(start_process()->confirm_pool_disks());
  EXPECT_TRUE(fs_->wait(start_process()->map_extents(file)).ok());
}

TEST_F(PoolFaultTest, ThePoolsOfAnEarlierReleaseBelongToTheClusterOfTheFirstOpen) {
  const InodeId file =
      create_external_file("small", run_task(fs_->create_pool("small", kBlock, kBlock)));
  Minitransaction items;
  items.write(0, kSuperblockAddress + offsetof(Superblock, pool_cluster_id),
              view_bytes(uint64_t{0}));
  cluster_.execute_now(items);
  EXPECT_TRUE(fs_->wait(start_process()->map_extents(file)).ok());
  ++cluster_.cluster_id;
  EXPECT_EQ(fs_->wait(start_process()->map_extents(file)).error().number, ENOTRECOVERABLE);
}

}  // namespace
}  // namespace minitx::fs
