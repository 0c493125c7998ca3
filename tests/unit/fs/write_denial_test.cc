// Files that a client executes.
#include "fs/volume.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class WriteDenialTest : public ProcessFixture {
 protected:
  Task<Attributes> open_file(const MountInterface& mount, OpenAccess access) {
    return mount.open_inode(file_, {.access = access});
  }

  // Counts each open from its return until the start of its close.
  Task<> open_and_close_repeatedly(MountInterface mount) {
    for (int index = 0; index < 300; ++index) {
      const auto access = static_cast<OpenAccess>(mount.draw_random_number() % 3);
      co_await mount.sleep_for(std::chrono::microseconds(mount.draw_random_number() % 5000));
      const Result<Attributes> opened = co_await open_file(mount, access).capture();
      EXPECT_TRUE(opened.ok() || (opened.error().number == ETXTBSY && access != OpenAccess::kRead));
      if (!opened.ok()) continue;
      ++open_counts_[access];
      EXPECT_EQ(open_counts_[OpenAccess::kDenyWrite] * open_counts_[OpenAccess::kWrite], 0);
      co_await mount.sleep_for(std::chrono::microseconds(mount.draw_random_number() % 2000));
      --open_counts_[access];
      co_await mount.close_inode(file_, access);
    }
    co_return kDone;
  }

  std::map<OpenAccess, int> open_counts_;
  const InodeId file_ = create_file_with_contents("program", "code");
  Process& runner_process_ = start_process();
  const MountInterface runner_{*runner_process_.file_system};
  const MountInterface writer_ = start_mount();
};

TEST_F(WriteDenialTest, DeniesEachChangeOfDataUntilTheLastClose) {
  run_task(open_file(writer_, OpenAccess::kRead));
  run_task(open_file(runner_, OpenAccess::kDenyWrite));
  run_task(open_file(runner_, OpenAccess::kDenyWrite));
  run_task(runner_.close_inode(file_, OpenAccess::kDenyWrite));
  EXPECT_EQ(get_errno(writer_.write(file_, 0, "x", WriteMode::kOverwrite)), ETXTBSY);
  EXPECT_EQ(get_errno(open_file(runner_, OpenAccess::kWrite)), ETXTBSY);
  EXPECT_EQ(get_errno(open_file(start_mount(), OpenAccess::kWrite)), ETXTBSY);
  EXPECT_EQ(get_errno(fs_->append(file_, "x")), ETXTBSY);
  EXPECT_EQ(get_errno(fs_->truncate(file_, 0)), ETXTBSY);
  EXPECT_EQ(get_errno(fs_->allocate_bytes(file_, 0, 10)), ETXTBSY);
  EXPECT_EQ(get_errno(fs_->free_blocks(file_, 0, 1)), ETXTBSY);
  run_task(fs_->set_attributes(file_, {.permissions = 0700}));
  cluster_.run_for(kRecoveryTime);
  EXPECT_EQ(get_errno(fs_->write(file_, 0, "x")), ETXTBSY);
  EXPECT_EQ(run_task(fs_->read(file_, 0, 10)), "code");
  EXPECT_EQ(expect_consistent().hold_count, 2);
  run_task(runner_.close_inode(file_, OpenAccess::kDenyWrite));
  run_task(fs_->write(file_, 0, "x"));
  run_task(open_file(runner_, OpenAccess::kDenyWrite));
  EXPECT_EQ(get_errno(fs_->write(file_, 0, "y")), ETXTBSY);
}

TEST_F(WriteDenialTest, AnOpenForReadingOnTheSameClientDeniesNothing) {
  run_task(open_file(runner_, OpenAccess::kRead));
  run_task(open_file(runner_, OpenAccess::kDenyWrite));
  EXPECT_EQ(get_errno(fs_->write(file_, 0, "x")), ETXTBSY);
  run_task(runner_.close_inode(file_, OpenAccess::kDenyWrite));
  EXPECT_EQ(expect_consistent().hold_count, 1);
  runner_process_.kill();
  const Duration start_time = cluster_.get_time();
  run_task(fs_->write(file_, 0, "x"));
  EXPECT_LT(cluster_.get_time() - start_time, std::chrono::milliseconds(1));
}

TEST_F(WriteDenialTest, ARemovedExecutableStaysProtectedAndIsFreedAtItsClose) {
  run_task(open_file(runner_, OpenAccess::kDenyWrite));
  run_task(runner_process_->unlink(root_, "program"));
  EXPECT_EQ(get_errno(fs_->write(file_, 0, "x")), ETXTBSY);
  run_task(runner_.close_inode(file_, OpenAccess::kDenyWrite));
  expect_no_references(1);
}

TEST_F(WriteDenialTest, ADeniedWriterReleasesTheHoldOfADeadClientWithoutTheSweeper) {
  const auto resume_own_sweeper = fs_->get_volume().state.pause_sweeper();
  const auto resume_other_sweeper = processes_.back()->get_volume().state.pause_sweeper();
  run_task(open_file(runner_, OpenAccess::kDenyWrite));
  runner_process_.kill();
  EXPECT_EQ(get_errno(open_file(writer_, OpenAccess::kWrite)), ETXTBSY);
  cluster_.run_for(kClientTimeout * 11 / 10);
  run_task(open_file(writer_, OpenAccess::kWrite));
  expect_consistent();
}

TEST_F(WriteDenialTest, TheDeviceOfARegularFileIsNoExecutionCount) {
  const InodeId file = run_task(fs_->create(root_, "other", {.device = UINT64_MAX})).inode;
  run_task(runner_.open_inode(file, {.access = OpenAccess::kDenyWrite}));
  expect_consistent();
  EXPECT_EQ(get_errno(fs_->write(file, 0, "new")), ETXTBSY);
  run_task(runner_.close_inode(file, OpenAccess::kDenyWrite));
  run_task(fs_->write(file, 0, "new"));
}

TEST_F(WriteDenialTest, AClientThatWasExpiredByMistakeDeniesWritesAgain) {
  run_task(open_file(runner_, OpenAccess::kDenyWrite));
  pause_until_expired(runner_process_);
  cluster_.run_for(kClientTimeout);
  EXPECT_EQ(get_errno(fs_->write(file_, 0, "x")), ETXTBSY);
  EXPECT_EQ(expect_consistent().hold_count, 1);
}

TEST_F(WriteDenialTest, AFileCannotBeExecutedUntilItsLastWriterHasClosedItOrExpired) {
  constexpr OpenAccess kAccess = OpenAccess::kWrite;
  const InodeId file = run_task(writer_.create_and_open(root_, "new", {}, kAccess)).inode;
  const auto execute_file = [&] {
    return get_errno(runner_.open_inode(file, {.access = OpenAccess::kDenyWrite}));
  };
  EXPECT_EQ(execute_file(), ETXTBSY);
  run_task(start_mount().open_inode(file, {.access = kAccess}));
  run_task(fs_->write(file, 0, "code"));
  run_task(writer_.close_inode(file, kAccess));
  EXPECT_EQ(execute_file(), ETXTBSY);
  expect_consistent();
  processes_.back().kill();
  EXPECT_EQ(execute_file(), ETXTBSY);
  cluster_.run_for(kClientTimeout * 11 / 10);
  EXPECT_EQ(execute_file(), 0);
}

TEST_F(WriteDenialTest, RacingOpensNeverAdmitAWriterTogetherWithAnExecution) {
  for (int index = 0; index < 8; ++index) {
    start_task(open_and_close_repeatedly(index % 2 == 0 ? runner_ : writer_),
               [](const Result<>& result) { EXPECT_TRUE(result.ok()) << result.error().message; });
  }
  expect_no_references(2);
}

TEST_F(WriteDenialTest, ClientsThatStartAtOnceDoNotFailEachOthersCompares) {
  constexpr uint32_t kClientCount = 1000;
  std::vector<MountInterface> mounts;
  mounts.reserve(kClientCount);
  for (uint32_t index = 0; index < kClientCount; ++index) mounts.push_back(start_mount());
  Trace trace;
  for (const MountInterface& mount : mounts) {
    start_task(open_file(mount, OpenAccess::kDenyWrite).record_trace(trace),
               [](const Result<Attributes>& result) { EXPECT_TRUE(result.ok()); });
  }
  EXPECT_EQ(expect_consistent().hold_count, kClientCount);
  // Only the first execution of a file changes a compared field.
  EXPECT_LT(trace.stale_cache_count, kClientCount);
  for (const MountInterface& mount : mounts)
    run_task(mount.close_inode(file_, OpenAccess::kDenyWrite));
  run_task(fs_->write(file_, 0, "x"));
}

}  // namespace
}  // namespace minitx::fs
