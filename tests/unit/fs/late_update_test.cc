// An update of a mount that reaches its node after its caller has got an error.
#include "process_fixture.h"

namespace minitx::fs {
namespace {

// The parameter is whether another client updates an inode of the late update first.
class LateUpdateTest : public ProcessFixture, public testing::WithParamInterface<bool> {
 protected:
  template <typename LateTask, typename LaterTask>
  void check_order(LateTask late_update, LaterTask later_update) {
    run_task(process_->get_attributes(root_));
    for (const char* name : {"file", "other"}) run_task(process_->lookup(root_, name));
    cluster_.holds_updates = true;
    ASSERT_EQ(get_errno(std::move(late_update)), EINPROGRESS);
    cluster_.holds_updates = false;
    if (GetParam()) run_task(std::move(later_update));
    EXPECT_EQ(cluster_.execute_now(cluster_.held_update).committed, !GetParam());
  }
  Task<> create_and_remove_file(std::string name) {
    const CreateOptions options;
    co_await fs_->create(root_, name, options);
    co_await fs_->unlink(root_, name);
    co_return kDone;
  }

  const InodeId file_ = create_file_with_contents("file", "old");
  const InodeId other_ = create_file_with_contents("other", "old");
  Process& process_ = start_process();
  const MountInterface mount_{*process_.file_system};
};
INSTANTIATE_TEST_SUITE_P(LaterUpdate, LateUpdateTest, testing::Bool());

TEST_P(LateUpdateTest, AWriteFollowsNoLaterWriteOfTheOldBytes) {
  check_order(mount_.write(file_, 0, "one", WriteMode::kOverwrite), fs_->write(file_, 0, "old"));
}

TEST_P(LateUpdateTest, AChangeOfTheModeFollowsNoLaterOne) {
  check_order(mount_.set_attributes(file_, {.permissions = 0666}),
              fs_->set_attributes(file_, {.permissions = 0600}));
}

TEST_P(LateUpdateTest, AnUnlinkRemovesNoLaterWrite) {
  check_order(mount_.remove_name(root_, "file", false), fs_->write(file_, 0, "two"));
}

TEST_P(LateUpdateTest, ARenameReplacesNoLaterWrite) {
  check_order(mount_.rename(root_, "other", root_, "file", RenameMode::kReplace),
              fs_->write(file_, 0, "two"));
}

TEST_P(LateUpdateTest, ALinkRestoresNoNameThatWasRemovedLater) {
  check_order(mount_.link(other_, root_, "new"), create_and_remove_file("new"));
}

}  // namespace
}  // namespace minitx::fs
