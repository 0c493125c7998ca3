// What dead clients leave on a cluster that the sweeper's cycle needs minutes for.
#include "fs/references.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class SweeperTest : public ProcessFixture {
 protected:
  static constexpr NodeId kNodeCount = 200;

  SweeperTest() : ProcessFixture(kNodeCount, 2048 * kMebibyte) { cluster_.run_for(kClientTimeout); }

  // Returns a removed file on `node_id` that a new process has open.
  InodeId open_removed_file(NodeId node_id) {
    Process& process = start_process();
    const CreateOptions options = {.node_id = node_id, .opens_inode = true};
    const InodeId file = run_task(process->create(root_, "file", options)).inode;
    run_task(process->unlink(root_, "file"));
    return file;
  }

  void kill_processes() {
    for (Process& process : processes_) process.kill();
  }
};

TEST_F(SweeperTest, FreesTheRemovedFilesOfDeadClientsWithinTwoTimeouts) {
  std::vector<InodeId> files;
  for (NodeId node_id = 0; node_id < kNodeCount; node_id += 40)
    files.push_back(open_removed_file(node_id));
  cluster_.run_for(2 * kClientTimeout);
  for (const InodeId file : files) EXPECT_EQ(get_errno(fs_->get_attributes(file)), 0);
  kill_processes();
  cluster_.run_for(2 * kClientTimeout);
  for (const InodeId file : files) EXPECT_EQ(get_errno(fs_->get_attributes(file)), ESTALE);
}

TEST_F(SweeperTest, AStoppedNodeDelaysOnlyItsOwnFiles) {
  const InodeId file = open_removed_file(150);
  const InodeId delayed_file = run_task(fs_->create(root_, "delayed", {.node_id = 7})).inode;
  run_task(processes_.back()->open_inode(delayed_file));
  run_task(fs_->unlink(root_, "delayed"));
  cluster_.stopped_node_ids = {7};
  kill_processes();
  cluster_.run_for(2 * kClientTimeout);
  EXPECT_EQ(get_errno(fs_->get_attributes(file)), ESTALE);
  cluster_.stopped_node_ids.clear();
  cluster_.run_for(kClientTimeout / 2);
  EXPECT_EQ(get_errno(fs_->get_attributes(delayed_file)), ESTALE);
}

TEST_F(SweeperTest, FinishesTheRemovalsOfDeadClientsWithinOneTimeout) {
  for (NodeId node_id = 0; node_id < kNodeCount; node_id += 40) {
    const InodeId file = run_task(fs_->create(root_, "large", {.node_id = node_id})).inode;
    for (uint64_t offset = 0; offset < 64 * kMebibyte; offset += 4 * kMebibyte)
      run_task(fs_->allocate_bytes(file, offset, 4 * kMebibyte));
    const auto read_generation = [&] {
      const uint64_t offset = get_offset(get_inode_address(file));
      return parse_bytes<uint64_t>(
          cluster_.execute_now(Minitransaction().read(node_id, offset, sizeof(uint64_t))).reads[0]);
    };
    Process& process = start_process();
    process.client.on_execute = [&](const auto&, const auto&) {
      if (read_generation() != file.generation) process.kill();
    };
    {
      // A scan during run_until_idle() would finish the removal before the assertion.
      const auto resume_sweeper = fs_->get_volume().state.pause_sweeper();
      cluster_.run_until_idle();
      (void)process->wait(process->unlink(root_, "large"));
      cluster_.run_until_idle();
      process.client.on_execute = nullptr;
      ASSERT_NE(read_generation() & kUnlinkedFlag, 0);
    }
    cluster_.run_for(kClientTimeout);
    EXPECT_EQ(read_generation(), 0) << "node_id=" << node_id;
  }
}

TEST_F(SweeperTest, ALiveClientNeedsNoWatcher) {
  const auto resume_sweeper = fs_->get_volume().state.pause_sweeper();
  Process& sweeper = start_process();
  cluster_.run_for(kClientTimeout);
  open_removed_file(9);
  const Address record = processes_.back()->get_volume().state.id.address;
  cluster_.run_for(kClientTimeout);
  int read_count = 0;
  sweeper.client.on_execute = [&](const Minitransaction& items, const auto&) {
    for (const auto& item : items.get_items())
      read_count += make_address(item.node_id, item.offset) == record;
  };
  cluster_.run_for(3 * kClientTimeout);
  sweeper.client.on_execute = nullptr;
  // Ten scans, and at most one visit of the cycle with its watcher.
  EXPECT_THAT(read_count, testing::AllOf(testing::Ge(9), testing::Le(16)));
}

TEST_F(SweeperTest, AClientRegistersElsewhereIfTheWatchedGroupsAreFull) {
  const TableLayout layout = Geometry()[Table::kStates];
  for (uint64_t index = 0; index < kWatchedGroupCount; ++index) {
    const uint64_t offset = get_offset(get_group_address(3, index)) + layout.bitmap_offset;
    cluster_.execute_now(Minitransaction().write(3, offset, Bytes(layout.unit_count / 8, '\xff')));
  }
  const InodeId file = open_removed_file(3);
  kill_processes();
  // A cycle takes under 60 s here and starts at a random group, so two can pass before the visit.
  cluster_.run_for(14 * kClientTimeout);
  EXPECT_EQ(get_errno(fs_->get_attributes(file)), ESTALE);
}

TEST_F(SweeperTest, FreesTheRemovedFilesOfAClientWhoseExpirerHasEnded) {
  const FileLock lock = {.mode = LockMode::kExclusive};
  const InodeId lock_file = create_file(root_, "lock");
  Process& holder = start_process();
  run_task(holder->set_lock(lock_file, lock));
  std::vector<InodeId> files;
  for (NodeId node_id = 0; node_id < kNodeCount; node_id += 20) {
    const CreateOptions options = {.node_id = node_id, .opens_inode = true};
    files.push_back(run_task(holder->create(root_, "file", options)).inode);
    run_task(holder->unlink(root_, "file"));
  }
  Process& waiter = start_process();
  {
    // The waiter, and not the sweeper, expires the holder.
    const auto resume_sweeper = fs_->get_volume().state.pause_sweeper();
    const auto resume_other_sweeper = waiter->get_volume().state.pause_sweeper();
    holder.kill();
    waiter.client.on_execute = [&](const Minitransaction&, const auto&) {
      if (waiter->get_volume().state.tasks.is_running(kExpirySweepTask)) waiter.kill();
    };
    EXPECT_EQ(get_errno(waiter->set_lock(lock_file, lock)), EAGAIN);
    cluster_.run_for(2 * kClientTimeout);
    ASSERT_TRUE(waiter.client.is_killed());
  }
  cluster_.run_for(kClientTimeout * 9 / 10);
  for (const InodeId file : files) EXPECT_EQ(get_errno(fs_->get_attributes(file)), ESTALE);
}

}  // namespace
}  // namespace minitx::fs
