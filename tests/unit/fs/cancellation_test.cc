#include "fs/cancellation.h"

#include "process_fixture.h"

namespace minitx::fs {
namespace {

using State = Cancellation::State;
constexpr Duration kOutageTime = std::chrono::seconds(1);

class CancellationTest : public ProcessFixture {
 protected:
  CancellationTest() { run_task(process_->lookup(root_, "file")); }

  template <typename T>
  void start_cancellable_task(Task<T> task) {
    start_task(std::move(task).attach_cancellation(cancellation_),
               [this](const Result<T>& result) { error_number_ = result.error().number; });
  }

  void start_rename() { start_cancellable_task(process_->rename(root_, "file", root_, "new")); }

  const InodeId file_ = create_file(root_, "file");
  Process& process_ = start_process();
  Cancellation cancellation_;
  std::optional<int> error_number_;
};

TEST_F(CancellationTest, AnUpdateThatWaitsForANodeNeverCommits) {
  cluster_.stopped_node_ids = {0};
  start_rename();
  cluster_.run_for(kOutageTime);
  while (cancellation_.get_state() == State::kSending) cluster_.poll({});
  cancellation_.cancel();
  EXPECT_EQ(cancellation_.get_state(), State::kNoEffect);
  cluster_.stopped_node_ids.clear();
  cluster_.run_for(kOutageTime);
  EXPECT_EQ(error_number_, EINTR);
  EXPECT_THAT(list_names(root_), testing::ElementsAre("file"));
}

TEST_F(CancellationTest, AnUpdateInFlightReportsItsCommit) {
  process_.client.on_execute = [](const Minitransaction&, const ExecuteOptions& options) {
    EXPECT_LE(options.timeout, std::chrono::seconds(1));
  };
  cluster_.unknown_outcome_probability = 1;
  start_cancellable_task(process_->set_attributes(file_, {.user_id = 7}));
  cancellation_.cancel();
  EXPECT_EQ(cancellation_.get_state(), State::kSending);
  while (cancellation_.get_state() == State::kSending) cluster_.poll({});
  EXPECT_EQ(cancellation_.get_state(), State::kUnknown);
  cluster_.run_until_idle();
  EXPECT_EQ(cancellation_.get_state(), State::kCommitted);
  EXPECT_EQ(error_number_, 0);
}

TEST_F(CancellationTest, AFailedCompareStartsNoFurtherAttempt) {
  run_task(fs_->truncate(file_, 3));
  start_cancellable_task(process_->append(file_, "late"));
  cancellation_.cancel();
  cluster_.run_until_idle();
  EXPECT_EQ(error_number_, EINTR);
  EXPECT_EQ(cancellation_.get_state(), State::kNoEffect);
  EXPECT_EQ(run_task(fs_->get_attributes(file_)).size, 3);
}

TEST_F(CancellationTest, StopsLockGrantsButNoUnlockOrClose) {
  run_task(process_->open_inode(file_));
  run_task(process_->set_lock(file_, {.mode = LockMode::kShared}));
  cancellation_.cancel();
  EXPECT_EQ(get_errno(process_->set_lock(file_, {.mode = LockMode::kExclusive})
                          .attach_cancellation(cancellation_)),
            EINTR);
  EXPECT_FALSE(run_task(fs_->find_conflicting_lock(file_, {.mode = LockMode::kShared})));
  run_task(process_->set_lock(file_, {}).attach_cancellation(cancellation_));
  run_task(process_->close_inode(file_).attach_cancellation(cancellation_));
  expect_no_references(2);
}

TEST_F(CancellationTest, ALimitEndsARunningWaitForAnOutcome) {
  cluster_.unknown_outcome_probability = 1;
  process_.client.drops_outcome_queries = true;
  start_rename();
  cluster_.run_for(kOutageTime);
  EXPECT_EQ(error_number_, std::nullopt);
  MountInterface(*process_.file_system).limit_outcome_waits(kOutageTime / 2);
  cluster_.run_for(kOutageTime);
  EXPECT_EQ(error_number_, EINPROGRESS);
  EXPECT_EQ(cancellation_.get_state(), State::kUnknown);
}

}  // namespace
}  // namespace minitx::fs
