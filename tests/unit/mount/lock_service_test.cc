#include "mount_fixture.h"

namespace minitx::mount {
namespace {

constexpr fs::FileLock kWholeFileLock = {fs::LockKind::kWholeFile, fs::LockMode::kExclusive, 1};

fs::FileLock make_byte_lock(uint64_t owner, uint64_t offset) {
  return {fs::LockKind::kRange, fs::LockMode::kExclusive, owner, offset, offset};
}

class LockServiceTest : public MountFixture {
 protected:
  Call& start_lock(const fs::FileLock& lock, bool waits = false) {
    return start_call(server_.locks, &LockService::set_lock, node_id_, handle_id_, lock, waits);
  }
  int set_lock(const fs::FileLock& lock, bool waits = false) {
    return get_error_number(wait_for_reply(start_lock(lock, waits)));
  }
  bool is_locked(const fs::FileLock& lock) {
    return run_task(fs_->find_conflicting_lock(file_, lock)).has_value();
  }

  FuseNodeId node_id_ = get_node_id();
  HandleId handle_id_ = open_file(node_id_, O_RDWR);
};

TEST_F(LockServiceTest, ACloseThroughAnotherNameReleasesTheLocksOfTheProcess) {
  run_task(fs_->link(file_, root_, "link"));
  ASSERT_EQ(set_lock(make_byte_lock(1, 0)), 0);
  EXPECT_TRUE(is_locked(make_byte_lock(1, 0)));
  run_call(server_.files, &FileService::flush_file, open_file(get_node_id("link"), O_RDONLY), 1);
  EXPECT_FALSE(is_locked(make_byte_lock(1, 0)));
}

TEST_F(LockServiceTest, AGrantUpdatesTheKernelsSize) {
  run_task(fs_->append(file_, "new"));
  ASSERT_EQ(set_lock(kWholeFileLock), 0);
  EXPECT_EQ(kernel_.inodes[node_id_].size, 6);
}

TEST_F(LockServiceTest, AnUndeliveredGrantIsUndone) {
  kernel_.accepts_replies = false;
  ASSERT_EQ(set_lock(kWholeFileLock), 0);
  cluster_.run_until_idle();
  EXPECT_FALSE(is_locked(kWholeFileLock));
}

TEST_F(LockServiceTest, ACycleGivesEdeadlkAndASignalEndsTheOtherWait) {
  ASSERT_EQ(set_lock(make_byte_lock(1, 1)), 0);
  ASSERT_EQ(set_lock(make_byte_lock(2, 2)), 0);
  options_.timeout = 1s;
  Call& waiter = start_lock(make_byte_lock(1, 2), /*waits=*/true);
  run_for(3s);
  EXPECT_EQ(set_lock(make_byte_lock(2, 1), /*waits=*/true), EDEADLK);
  waiter.is_interrupted = true;
  EXPECT_EQ(get_error_number(wait_for_reply(waiter)), EINTR);
}

TEST_F(LockServiceTest, AWaitThatHasEndedInAnOutageIsNoPartOfADeadlock) {
  run_task(fs_->create(root_, "remote", {.node_id = 1}));
  const FuseNodeId remote_id = get_node_id("remote");
  const HandleId remote_handle_id = open_file(remote_id, O_RDWR);
  ASSERT_EQ(set_lock(make_byte_lock(1, 0)), 0);
  run_call(server_.locks, &LockService::set_lock, remote_id, remote_handle_id, make_byte_lock(2, 0),
           false);
  Call& first = start_call(server_.locks, &LockService::set_lock, remote_id, remote_handle_id,
                           make_byte_lock(1, 0), true);
  run_for(1s);
  cluster_.stopped_node_ids = {1};
  run_for(1s);
  first.is_interrupted = true;
  run_for(6s);
  ASSERT_EQ(get_error_number(first.reply.value_or(StatusReply{0})), EINTR);
  Call& second = start_lock(make_byte_lock(2, 0), /*waits=*/true);
  run_for(1s);
  cluster_.stopped_node_ids.clear();
  second.is_interrupted = true;
  EXPECT_EQ(get_error_number(wait_for_reply(second)), EINTR);
}

TEST_F(LockServiceTest, AFlushOfALockedFileLeavesAMarkerThatExpires) {
  const fs::FileLock probe = {fs::LockKind::kClosing, fs::LockMode::kExclusive};
  ASSERT_EQ(set_lock(kWholeFileLock), 0);
  run_call(server_.files, &FileService::flush_file, handle_id_, 2);
  EXPECT_TRUE(is_locked(probe));
  run_for(2 * CloseMarkers::kTimeout);
  EXPECT_FALSE(is_locked(probe));
  EXPECT_TRUE(is_locked(kWholeFileLock));
}

TEST_F(LockServiceTest, ANonblockingCallWaitsForAnotherMountsClose) {
  run_task(fs_->set_lock(file_, kWholeFileLock));
  EXPECT_EQ(set_lock(kWholeFileLock), EAGAIN);
  run_task(fs_->set_lock(file_, {fs::LockKind::kClosing, fs::LockMode::kShared}));
  const Call& call = start_lock(kWholeFileLock);
  run_for(100ms);
  run_task(fs_->set_lock(file_, {.kind = fs::LockKind::kWholeFile, .owner = 1}));
  run_task(fs_->set_lock(file_, {.kind = fs::LockKind::kClosing}));
  EXPECT_EQ(get_error_number(wait_for_reply(call)), 0);
}

TEST_F(LockServiceTest, AnInterruptedCallThatCanWeakenALockGivesEio) {
  uint64_t owner = 0;
  for (const auto mode :
       {fs::LockMode::kUnlocked, fs::LockMode::kShared, fs::LockMode::kExclusive}) {
    ++owner;
    fs::FileLock lock = make_byte_lock(owner, owner);
    ASSERT_EQ(set_lock(lock), 0);
    lock.mode = mode;
    cluster_.stopped_node_ids = {file_.get_node_id()};
    Call& call = start_lock(lock);
    call.is_interrupted = true;
    run_for(6s);
    cluster_.stopped_node_ids.clear();
    EXPECT_EQ(get_error_number(wait_for_reply(call)),
              mode == fs::LockMode::kExclusive ? EINTR : EIO);
    run_for(1s);
  }
}

TEST_F(LockServiceTest, AHandledSignalEndsABlockingLockInAnOutage) {
  kernel_.has_fatal_signal = false;
  cluster_.stopped_node_ids = {file_.get_node_id()};
  Call& call = start_lock(kWholeFileLock, /*waits=*/true);
  call.is_interrupted = true;
  run_for(6s);
  EXPECT_TRUE(call.reply);
  cluster_.stopped_node_ids.clear();
  EXPECT_EQ(get_error_number(wait_for_reply(call)), EINTR);
}

}  // namespace
}  // namespace minitx::mount
