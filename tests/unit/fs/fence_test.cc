// Which minitransactions compare a fence, and when a client changes one itself.
#include "fs/liveness.h"
#include "fs/volume.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

constexpr FileLock kExclusiveLock = {.mode = LockMode::kExclusive};

// The holder of a lock on node 0 has a write to node 1 whose outcome is unknown.
class DelayedWriteTest : public ProcessFixture {
 protected:
  DelayedWriteTest() {
    const InodeId file = run_task(fs_->create(root_, "file", {.node_id = 1})).inode;
    run_task(holder_->set_lock(lock_file_, kExclusiveLock));
    run_task(holder_->write(file, 0, "first"));
    cluster_.run_until_idle();
    holder_.client.on_execute = [this](const Minitransaction& items, const ExecuteOptions&) {
      if (items.get_items()[0].node_id == 1) delayed_write_ = items;
    };
    cluster_.unknown_outcome_probability = 1;
    cluster_.withholds_outcomes = true;
    EXPECT_EQ(get_errno(holder_->write(file, 0, "later")), EINPROGRESS);
    cluster_.unknown_outcome_probability = 0;
    holder_.client.on_execute = nullptr;
    EXPECT_TRUE(cluster_.execute_now(delayed_write_).committed);
  }

  void expect_write_is_fenced() {
    run_task(fs_->set_lock(lock_file_, kExclusiveLock));
    EXPECT_FALSE(cluster_.execute_now(delayed_write_).committed);
  }

  Process& holder_ = start_process({.timeout = std::chrono::seconds(5)});
  const InodeId lock_file_ = create_file(root_, "lock");
  Minitransaction delayed_write_;
};

TEST_F(DelayedWriteTest, CannotCommitAfterTheUnlock) {
  run_task(holder_->set_lock(lock_file_, {}));
  expect_write_is_fenced();
}

TEST_F(DelayedWriteTest, KeepsTheLockWhileItsNodeIsUnavailable) {
  cluster_.stopped_node_ids = {1};
  EXPECT_EQ(get_errno(holder_->set_lock(lock_file_, {})), ETIMEDOUT);
  cluster_.run_for(kRecoveryTime);
  EXPECT_EQ(get_errno(fs_->set_lock(lock_file_, kExclusiveLock)), EAGAIN);
  cluster_.stopped_node_ids.clear();
  cluster_.run_for(kRecoveryTime);
  expect_write_is_fenced();
}

TEST_F(DelayedWriteTest, CannotCommitAfterAShutdownInAnOutage) {
  cluster_.stopped_node_ids = {1};
  holder_.file_system.reset();
  cluster_.stopped_node_ids.clear();
  cluster_.run_for(kRecoveryTime);
  expect_write_is_fenced();
}

// The record of the client is on node 1, which is stopped. It has started a lock call on node 0.
class UnavailableRecordTest : public ProcessFixture {
 protected:
  UnavailableRecordTest() {
    run_task(fs_->create(root_, "open", {.node_id = 1, .opens_inode = true}));
    const InodeId lock_file = create_file(root_, "lock");
    cluster_.stopped_node_ids = {1};
    start_task(fs_->set_lock(lock_file, kExclusiveLock),
               [this](const Result<>& result) { is_locked_ = result.ok(); });
    cluster_.run_for(std::chrono::seconds(1));
  }
  ~UnavailableRecordTest() override {
    cluster_.stopped_node_ids.clear();
    cluster_.run_for(kClientTimeout);
    EXPECT_TRUE(is_locked_);
  }

  const InodeId file_ = create_file_with_contents("file", "data");
  bool is_locked_ = false;
};

TEST_F(UnavailableRecordTest, ALockCallDelaysNoOtherOperation) {
  EXPECT_EQ(get_errno(fs_->read(file_, 0, 4)), 0);
}

TEST_F(UnavailableRecordTest, ALockNeedsNoNodeButThatOfItsFile) { EXPECT_TRUE(is_locked_); }

// `holder_` has been expired, which it cannot learn, because it cannot reach the node of its
// record.
class UnreachableRecordTest : public ProcessFixture {
 protected:
  UnreachableRecordTest() {
    run_task(holder_->create(root_, "open", {.node_id = 1, .opens_inode = true}));
    run_task(holder_->open_inode(nested_));
    holder_.client.unreachable_node_ids = {1};
    cluster_.run_for(kRecoveryTime);
  }

  void expect_file_to_outlive_its_name(const std::string& name, InodeId file) {
    run_task(fs_->unlink(root_, name));
    run_task(fs_->reclaim_abandoned());
    EXPECT_EQ(get_errno(holder_->get_attributes(file)), 0);
    holder_.client.unreachable_node_ids.clear();
    cluster_.run_for(kRecoveryTime);
    EXPECT_EQ(get_errno(holder_->get_attributes(file)), 0);
    expect_consistent();
  }

  Process& holder_ = start_process();
  const InodeId nested_ = create_file(root_, "nested");
};

TEST_F(UnreachableRecordTest, AnOpenKeepsItsFile) {
  const InodeId file = create_file(root_, "file");
  run_task(holder_->open_inode(file));
  expect_file_to_outlive_its_name("file", file);
}

TEST_F(UnreachableRecordTest, ANestedOpenKeepsItsFile) {
  run_task(holder_->open_inode(nested_));
  expect_file_to_outlive_its_name("nested", nested_);
}

TEST_F(UnreachableRecordTest, ACreationKeepsItsFile) {
  const InodeId file = run_task(holder_->create(root_, "file", {.opens_inode = true})).inode;
  expect_file_to_outlive_its_name("file", file);
}

// `holder_` cannot reach node 1, which has its record. Its heartbeat is overdue.
class OverdueRecordTest : public ProcessFixture {
 protected:
  OverdueRecordTest() {
    MountInterface(*holder_.file_system).accept_change_notices();
    run_task(holder_->create(root_, "first", {.node_id = 1, .opens_inode = true}));
    run_task(holder_->open_inode(file_));
  }

  static Task<> delay_repair(Volume& volume, InodeId inode) {
    const KeyedMutex::Guard guard = co_await volume.state.hold_mutex.acquire(inode.generation);
    co_await volume.durable_channel.sleep_for(2 * kRecoveryTime);
    co_return kDone;
  }

  void wait_until_overdue() {
    while (!holder_->get_volume().state.has_overdue_record())
      cluster_.run_for(kClientTimeout / 100);
  }

  Process& holder_ = start_process();
  const InodeId file_ = create_file(root_, "file");
  const InodeId other_file_ = create_file(root_, "other");
};

TEST_F(OverdueRecordTest, AWriteStillAwaitsAMountThatHasReplacedItsRecord) {
  const ClientId old_id = holder_->get_volume().state.id;
  cluster_.stopped_node_ids = {1};
  wait_until_overdue();
  bool has_returned = false;
  start_task(fs_->write(file_, 0, "new"), [&](const auto& /*result*/) { has_returned = true; });
  cluster_.run_for(kClientTimeout / 10);
  run_task(holder_->open_inode(other_file_));
  cluster_.stopped_node_ids.clear();
  cluster_.run_for(kClientTimeout / 2);
  const Hold& hold = holder_->get_volume().state.inode_uses.at(file_.generation).holds.at(0);
  EXPECT_NE(hold.stored.reference.client, old_id);
  EXPECT_FALSE(has_returned);
  run_task(holder_->close_inode(file_));
  while (!has_returned) cluster_.run_for(kClientTimeout / 100);
}

TEST_F(OverdueRecordTest, AReplacedRecordLivesUntilItsLastHoldHasMoved) {
  const InodeId removed =
      run_task(holder_->create(root_, "removed", {.node_id = 1, .opens_inode = true})).inode;
  run_task(fs_->unlink(root_, "removed"));
  const ClientId old_id = holder_->get_volume().state.id;
  cluster_.stopped_node_ids = {1};
  wait_until_overdue();
  run_task(holder_->open_inode(other_file_));
  run_task(holder_->set_lock(other_file_, kExclusiveLock));
  // Like a repair that waits for a third node, or that has many holds to move.
  start_task(delay_repair(holder_->get_volume(), removed), [](const Result<>& /*result*/) {});
  cluster_.stopped_node_ids.clear();
  cluster_.run_for(kRecoveryTime);
  run_task(fs_->reclaim_abandoned());
  cluster_.run_for(2 * kRecoveryTime);
  EXPECT_EQ(get_errno(holder_->get_attributes(removed)), 0);
  run_task(fs_->reclaim_abandoned());
  EXPECT_FALSE(run_task(is_client_alive(fs_->get_volume(), old_id)));
  expect_consistent();
}

// The first record of `holder_` is on node 1, which was stopped before it took a lock on node 0.
class LockRecordTest : public ProcessFixture {
 protected:
  LockRecordTest() {
    run_task(holder_->create(root_, "open", {.node_id = 1, .opens_inode = true}));
    cluster_.stopped_node_ids = {1};
    EXPECT_EQ(get_errno(holder_->set_lock(file_, kExclusiveLock)), 0);
    run_task(holder_->write(file_, 0, "first"));
  }
  ~LockRecordTest() override { cluster_.stopped_node_ids.clear(); }

  Process& holder_ = start_process();
  const InodeId file_ = create_file(root_, "file");
};

TEST_F(LockRecordTest, ALiveHolderKeepsItsLock) {
  for (int index = 0; index < 2; ++index) {
    EXPECT_EQ(get_errno(fs_->set_lock(file_, kExclusiveLock)), EAGAIN);
    cluster_.run_for(kRecoveryTime);
    cluster_.stopped_node_ids.clear();
  }
  EXPECT_EQ(get_errno(holder_->write(file_, 0, "later")), 0);
}

TEST_F(LockRecordTest, APausedHolderIsFencedDuringTheOutage) {
  holder_.client.pause();
  int error_number = 0;
  start_task(holder_->write(file_, 0, "stale"),
             [&](const Result<>& result) { error_number = result.error().number; });
  run_task(fs_->wait_for_lock(file_, kExclusiveLock));
  holder_.client.resume();
  cluster_.run_for(kClientTimeout);
  EXPECT_EQ(error_number, EIO);
  EXPECT_EQ(run_task(fs_->read(file_, 0, 5)), "first");

  run_task(fs_->set_lock(file_, {}));
  EXPECT_EQ(get_errno(holder_->set_lock(file_, {})), EIO);
  EXPECT_EQ(get_errno(holder_->set_lock(file_, kExclusiveLock)), 0);
}

TEST_F(LockRecordTest, AShutdownFreesBothRecords) {
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(run_check().client_count, 2);
  holder_.file_system.reset();
  EXPECT_EQ(run_check().client_count, 0);
  expect_no_references(3);
}

using UnrelatedOutageTest = ProcessFixture;

TEST_F(UnrelatedOutageTest, ALockWithACachedFenceGetsASeparateRecord) {
  run_task(fs_->create(root_, "open", {.node_id = 1, .opens_inode = true}));
  const InodeId lock_file = create_file(root_, "lock");
  const InodeId file = run_task(fs_->create(root_, "file", {.node_id = 2})).inode;
  run_task(fs_->set_lock(lock_file, kExclusiveLock));
  run_task(fs_->set_lock(lock_file, {}));
  cluster_.stopped_node_ids = {1};
  run_task(fs_->set_lock(lock_file, kExclusiveLock));
  EXPECT_EQ(get_errno(fs_->write(file, 0, "data")), 0);
  cluster_.stopped_node_ids.clear();
}

TEST_F(UnrelatedOutageTest, AFailedUnlockIsRepeated) {
  const InodeId lock_file = create_file(root_, "lock");
  Process& holder = start_process();
  run_task(holder->set_lock(lock_file, kExclusiveLock));
  cluster_.stopped_node_ids = {0, 1};
  cluster_.unknown_outcome_probability = 1;
  cluster_.withholds_outcomes = true;
  EXPECT_EQ(get_errno(holder->set_lock(lock_file, {})), EINPROGRESS);
  cluster_.unknown_outcome_probability = 0;
  cluster_.stopped_node_ids = {1};
  cluster_.run_for(kClientTimeout / 2);
  EXPECT_EQ(get_errno(fs_->set_lock(lock_file, kExclusiveLock)), 0);
  cluster_.stopped_node_ids.clear();
}

}  // namespace
}  // namespace minitx::fs
