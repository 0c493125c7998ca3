// Updates of an inode whose times come from a client with a clock that is ahead.
#include "fs/inodes.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class ClockOffsetTest : public ProcessFixture {
 protected:
  // Bypasses the cache of `fs_`, as an update by another client does.
  void store_future_time(Field field) {
    cluster_.run_until_idle();
    Minitransaction items;
    items.write(get_node_id(field.object), get_offset(field.get_address()),
                view_bytes(future_time_));
    ASSERT_TRUE(cluster_.execute_now(items).committed);
  }

  void expect_current_times(InodeId inode) {
    const Attributes attributes = run_task(fs_->get_attributes(inode));
    EXPECT_LT(attributes.modification_time, future_time_);
    EXPECT_GT(attributes.modification_time, future_time_ - 2 * kOffsetNanoseconds);
    EXPECT_EQ(attributes.change_time, attributes.modification_time);
  }

  static constexpr Timestamp kOffsetNanoseconds = Duration(std::chrono::hours(1)).count();
  const Timestamp future_time_ = get_current_time() + kOffsetNanoseconds;
  const InodeId file_ = create_file(root_, "file");
};

TEST_F(ClockOffsetTest, AWriteReplacesBothTimes) {
  store_future_time(MINITX_INODE_FIELD(file_, write_time));
  store_future_time(MINITX_INODE_FIELD(file_, change_time));
  run_task(fs_->write(file_, 0, "data"));
  expect_current_times(file_);
}

TEST_F(ClockOffsetTest, ATruncationReplacesBothTimes) {
  store_future_time(MINITX_INODE_FIELD(file_, write_time));
  run_task(fs_->set_attributes(file_, {.size = 0}));
  expect_current_times(file_);
}

TEST_F(ClockOffsetTest, ADelayedWriteLowersNoTime) {
  Process& process = start_process();
  run_task(process->write(file_, 0, "first"));
  process.client.pause();
  start_task(process->write(file_, 0, "delay"), [](const Result<>&) {});
  run_task(fs_->write(file_, 0, "later"));
  const Attributes earlier = run_task(fs_->get_attributes(file_));
  process.client.resume();
  cluster_.run_until_idle();
  ASSERT_EQ(run_task(fs_->read(file_, 0, 5)), "delay");
  const Attributes later = run_task(fs_->get_attributes(file_));
  EXPECT_GE(later.modification_time, earlier.modification_time);
  EXPECT_GE(later.change_time, earlier.change_time);
}

TEST_F(ClockOffsetTest, ANewEntryReplacesTheTimesThatItsClientHasRead) {
  store_future_time(MINITX_INODE_FIELD(root_, write_time));
  // The creation of `file_` counts as 1 ns.
  EXPECT_EQ(run_task(fs_->get_attributes(root_)).modification_time, future_time_ + 1);
  create_file(root_, "other");
  expect_current_times(root_);
}

TEST_F(ClockOffsetTest, NewPermissionsRaiseTheChangeTimeThatTheirClientHasRead) {
  store_future_time(MINITX_INODE_FIELD(file_, write_time));
  EXPECT_EQ(run_task(fs_->get_attributes(file_)).change_time, future_time_);
  run_task(fs_->set_attributes(file_, {.permissions = 0600}));
  const Attributes attributes = run_task(fs_->get_attributes(file_));
  EXPECT_EQ(attributes.modification_time, future_time_);
  EXPECT_GT(attributes.change_time, future_time_);
}

TEST_F(ClockOffsetTest, EachChangeOfAttributesRaisesAChangeTimeThatItsClientHasNotRead) {
  Process& observer = start_process();
  store_future_time(MINITX_INODE_FIELD(file_, change_time));
  Timestamp previous_time = future_time_;
  for (const AttributeChanges& changes : std::vector<AttributeChanges>{
           {.permissions = 0600}, {.user_id = 7}, {.size = 1, .modification_time = 5}}) {
    run_task(fs_->set_attributes(file_, changes));
    const Timestamp change_time = run_task(observer->get_attributes(file_)).change_time;
    EXPECT_GT(change_time, previous_time);
    previous_time = change_time;
  }
  EXPECT_EQ(run_task(observer->get_attributes(file_)).modification_time, 5);
}

TEST_F(ClockOffsetTest, ANewEntryChangesTheTimesThatItsClientHasNotRead) {
  store_future_time(MINITX_INODE_FIELD(root_, write_time));
  create_file(root_, "other");
  const Timestamp time = run_task(fs_->get_attributes(root_)).modification_time;
  EXPECT_GT(time, future_time_);
}

TEST_F(ClockOffsetTest, ADelayedRenameChangesTheTimeOfItsDirectory) {
  Process& process = start_process();
  create_file(root_, "other");
  run_task(process->rename(root_, "file", root_, "old"));
  process.client.pause();
  start_task(process->rename(root_, "old", root_, "new"), [](const auto&) {});
  run_task(fs_->unlink(root_, "other"));
  const Timestamp earlier_time = run_task(fs_->get_attributes(root_)).modification_time;
  process.client.resume();
  cluster_.run_until_idle();
  ASSERT_EQ(run_task(fs_->lookup(root_, "new")).inode, file_);
  const Timestamp time = run_task(fs_->get_attributes(root_)).modification_time;
  EXPECT_GT(time, earlier_time);
}

TEST_F(ClockOffsetTest, EachUpdateOfNamesOrBlocksRaisesAChangeTimeThatItsClientHasNotRead) {
  Process& observer = start_process();
  store_future_time(MINITX_INODE_FIELD(file_, write_time));
  Attributes previous = run_task(observer->get_attributes(file_));
  const auto expect_new_times = [&](Task<> update, bool changes_modification_time) {
    run_task(std::move(update));
    const Attributes current = run_task(observer->get_attributes(file_));
    EXPECT_GT(current.change_time, previous.change_time);
    EXPECT_EQ(current.modification_time != previous.modification_time, changes_modification_time);
    EXPECT_TRUE(is_older(previous, current));
    EXPECT_FALSE(is_older(current, previous));
    previous = current;
  };
  expect_new_times(fs_->link(file_, root_, "second"), false);
  expect_new_times(fs_->rename(root_, "second", root_, "third"), false);
  expect_new_times(fs_->unlink(root_, "third"), false);
  expect_new_times(fs_->allocate_blocks(file_, 0, 1), true);
}

TEST_F(ClockOffsetTest, ExplicitTimesReadBackExactly) {
  run_task(fs_->write(file_, 0, "data"));
  for (const InodeId inode : {file_, root_}) {
    for (const Timestamp time : {future_time_ | 1, Timestamp{0}, Timestamp{-7}}) {
      run_task(fs_->set_attributes(inode, {.access_time = time + 1, .modification_time = time}));
      run_task(fs_->set_attributes(inode, {.permissions = 0700}));
      const Attributes attributes = run_task(start_process()->get_attributes(inode));
      EXPECT_EQ(attributes.modification_time, time);
      EXPECT_EQ(attributes.access_time, time + 1);
    }
  }
}

TEST_F(ClockOffsetTest, TheWraparoundOfTheUpdateCountChangesTheTimesAndKeepsTheEntryCount) {
  store_future_time(MINITX_INODE_FIELD(root_, write_time));
  cluster_.execute_now(Minitransaction().write(
      0, MINITX_INODE_FIELD(root_, directory.update_count).get_address(), view_bytes(UINT32_MAX)));
  Process& observer = start_process();
  const Attributes earlier = run_task(observer->get_attributes(root_));
  EXPECT_LT(earlier.modification_time, future_time_ + 20'000);
  run_task(fs_->unlink(root_, "file"));
  const Attributes later = run_task(observer->get_attributes(root_));
  EXPECT_NE(later.modification_time, earlier.modification_time);
  EXPECT_NE(later.change_time, earlier.change_time);
  EXPECT_TRUE(is_older(earlier, later));
  EXPECT_EQ(later.size, 0);
  expect_consistent();
}

TEST_F(ClockOffsetTest, ADelayedChangeOfTheModificationTimeDoesNotLowerTheChangeTime) {
  Process& process = start_process();
  run_task(process->get_attributes(file_));
  process.client.pause();
  std::optional<Result<>> result;
  start_task(process->set_attributes(file_, {.modification_time = 5}),
             [&](Result<> value) { result = std::move(value); });
  run_task(fs_->write(file_, 0, "data"));
  const Attributes before = run_task(fs_->get_attributes(file_));
  process.client.resume();
  cluster_.run_until_idle();
  ASSERT_TRUE(result && result->ok());
  const Attributes after = run_task(fs_->get_attributes(file_));
  EXPECT_EQ(after.modification_time, 5);
  EXPECT_GT(after.change_time, before.change_time);
}

}  // namespace
}  // namespace minitx::fs
