#include "fs/leases.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class LeaseTest : public ProcessFixture {
 protected:
  Process& start_lease_holder() {
    Process& process = start_process();
    process->get_volume().state.takes_leases = true;
    EXPECT_TRUE(process->wait(process->open_inode(file_)).ok());
    return process;
  }

  // Returns whether there was an announcement.
  bool acknowledge_change(Process& holder) {
    Volume& volume = holder->get_volume();
    const StoredReference lease = find_own_lease(volume, file_).value_or(StoredReference());
    const PendingAnnouncement pending =
        holder->wait(read_pending_announcements(volume, {lease}))->front();
    if (pending.is_revoked) return holder->wait(renew_lease(volume, file_, lease)).ok();
    return pending.needs_refresh &&
           holder->wait(acknowledge_announcement(volume, lease, pending.count)).ok();
  }

  void start_change(Task<> change) {
    is_finished_ = false;
    start_task(std::move(change), [this](const Result<>& result) {
      EXPECT_TRUE(result.ok()) << result.error().message;
      is_finished_ = true;
    });
  }

  bool finishes_within(Duration duration) {
    cluster_.run_for(duration);
    return is_finished_;
  }

  const InodeId file_ = create_file_with_contents("file", "old");
  bool is_finished_ = false;
};

constexpr Duration kSecond = std::chrono::seconds(1);

TEST_F(LeaseTest, EachKindOfChangeWaitsForEveryLease) {
  Process& first = start_lease_holder();
  Process& second = start_lease_holder();
  std::array changes = {fs_->write(file_, 0, "new"), fs_->truncate(file_, 1),
                        fs_->allocate_bytes(file_, 0, 10000), fs_->free_blocks(file_, 0, 1)};
  for (Task<>& change : changes) {
    start_change(std::move(change));
    for (Process* holder : {&second, &first}) {
      EXPECT_FALSE(finishes_within(kSecond));
      EXPECT_TRUE(acknowledge_change(*holder));
      EXPECT_FALSE(acknowledge_change(*holder));
    }
    EXPECT_TRUE(finishes_within(kSecond));
  }
}

TEST_F(LeaseTest, AChangeWaitsForEarlierLeasesThatEndInAnyOrder) {
  std::array<size_t, 3> order = {0, 1, 2};
  for (bool has_order = true; has_order; has_order = std::ranges::next_permutation(order).found) {
    const std::array holders = {&start_lease_holder(), &start_lease_holder(),
                                &start_lease_holder()};
    start_change(fs_->write(file_, 0, "new"));
    EXPECT_FALSE(finishes_within(kSecond));
    const Process& later = start_lease_holder();
    for (const size_t index : order) {
      EXPECT_FALSE(finishes_within(kSecond));
      const Process& holder = *holders[index];
      EXPECT_TRUE(holder->wait(holder->close_inode(file_)).ok());
      EXPECT_TRUE(run_task(check_file_system(*fs_)).problems.empty());
    }
    EXPECT_TRUE(finishes_within(kSecond));
    EXPECT_TRUE(later->wait(later->close_inode(file_)).ok());
  }
  expect_no_references(2);
}

TEST_F(LeaseTest, TheLeaseOfADeadClientEndsWithItsExpiry) {
  start_lease_holder().kill();
  start_change(fs_->write(file_, 0, "new"));
  EXPECT_FALSE(finishes_within(kClientTimeout - kSecond));
  EXPECT_TRUE(finishes_within(2 * kSecond));
  expect_no_references(2);
}

TEST_F(LeaseTest, UnacknowledgedLeasesAreRevokedTogetherWithoutTheNodeOfTheirClients) {
  const InodeId first_file = run_task(fs_->create(root_, "first", {.node_id = 1})).inode;
  for (int index = 0; index < 3; ++index) {
    const Process& holder = start_process();
    holder->get_volume().state.takes_leases = true;
    for (const InodeId file : {first_file, file_}) run_task(holder->open_inode(file));
  }
  cluster_.stopped_node_ids = {1};
  start_change(fs_->write(file_, 0, "new"));
  EXPECT_FALSE(finishes_within(kClientTimeout - kSecond));
  EXPECT_TRUE(finishes_within(2 * kSecond));
  cluster_.stopped_node_ids.clear();
  expect_consistent();
}

TEST_F(LeaseTest, ARevokedLeaseKeepsItsFileOpenAndCanBeRenewed) {
  Process& holder = start_lease_holder();
  run_task(fs_->unlink(root_, "file"));
  start_change(fs_->write(file_, 0, "one"));
  ASSERT_TRUE(finishes_within(kRecoveryTime));
  EXPECT_TRUE(acknowledge_change(holder));
  start_change(fs_->write(file_, 0, "two"));
  EXPECT_FALSE(finishes_within(kSecond));
  EXPECT_TRUE(acknowledge_change(holder));
  EXPECT_TRUE(finishes_within(kSecond));
  run_task(holder->close_inode(file_));
  expect_no_references(1);
}

TEST_F(LeaseTest, ALeaseWithProgressIsNotRevoked) {
  Process& holder = start_lease_holder();
  Volume& volume = holder->get_volume();
  const StoredReference lease = find_own_lease(volume, file_).value_or(StoredReference());
  start_change(fs_->write(file_, 0, "new"));
  for (int index = 0; index < 4; ++index) {
    EXPECT_FALSE(finishes_within(kClientTimeout / 2));
    EXPECT_TRUE(holder->wait(report_refresh_progress(volume, lease)).ok());
  }
  EXPECT_TRUE(acknowledge_change(holder));
  EXPECT_TRUE(finishes_within(kSecond));
}

TEST_F(LeaseTest, ALargeTruncationWaitsOnlyAfterItsLastStep) {
  for (uint64_t index = 0; index < 5; ++index) {
    run_task(fs_->allocate_bytes(file_, index * kMaxTransferBytes, kMaxTransferBytes));
  }
  Process& holder = start_lease_holder();
  start_change(fs_->truncate(file_, 0));
  EXPECT_FALSE(finishes_within(kSecond));
  EXPECT_EQ(holder->wait(holder->get_attributes(file_))->size, 0);
  EXPECT_TRUE(acknowledge_change(holder));
  EXPECT_TRUE(finishes_within(kSecond));
}

TEST_F(LeaseTest, AnUnfinishedShutdownLeavesNoLeaseThatNeedsAnExpiry) {
  Process& holder = start_lease_holder();
  std::vector<InodeId> files(20);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = create_file(root_, std::to_string(index));
    run_task(holder->open_inode(files[index]));
  }
  cluster_.run_until_idle();
  holder.client.kill_after(10);
  holder.file_system.reset();
  for (const InodeId file : files) {
    start_change(fs_->write(file, 0, "new"));
    EXPECT_TRUE(finishes_within(kSecond / 2));
  }
  cluster_.run_for(kRecoveryTime);
}

TEST_F(LeaseTest, TheDeviceOfARegularFileIsNoLease) {
  const InodeId file = run_task(fs_->create(root_, "other", {.device = UINT64_MAX})).inode;
  const Process& holder = start_lease_holder();
  EXPECT_TRUE(holder->wait(holder->open_inode(file)).ok());
  expect_consistent();
  // The announcement count wraps around.
  start_change(fs_->write(file, 0, "new"));
  EXPECT_FALSE(finishes_within(kSecond));
  EXPECT_TRUE(holder->wait(holder->close_inode(file)).ok());
  EXPECT_TRUE(finishes_within(kSecond));
}

TEST_F(LeaseTest, TheCheckReportsALeaseOutsideItsList) {
  start_lease_holder();
  const Address flag = MINITX_INODE_FIELD(file_, has_leases).get_address();
  Minitransaction items;
  items.write(get_node_id(flag), get_offset(flag), view_bytes(uint8_t{0}));
  Channel& channel = fs_->get_volume().channel;
  run_task(channel.execute(items, channel.make_deadline()));
  const CheckReport report = run_check();
  ASSERT_EQ(report.problems.size(), 1);
  EXPECT_EQ(report.problems[0].kind, ProblemKind::kInvalidReference);
}

}  // namespace
}  // namespace minitx::fs
