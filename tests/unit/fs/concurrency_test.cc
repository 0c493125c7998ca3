// Operations of one FileSystem object that run at the same time.
#include "fs/transaction.h"
#include "process_fixture.h"

namespace minitx::fs {
namespace {

class ConcurrencyTest : public ProcessFixture {
 protected:
  ConcurrencyTest() : ProcessFixture(1, 8 * kMebibyte) {}

  InodeId file_ = create_file(root_, "file");
};

TEST_F(ConcurrencyTest, EverySyncReportsARollback) {
  Process& process = start_process({.ack = Acknowledgment::kEarly});
  cluster_.save_state();
  run_task(process->write(file_, 0, "lost"));
  cluster_.roll_back();
  std::vector<int> errors;
  for (int index = 0; index < 3; ++index) {
    start_task(process->sync(),
               [&](const Result<>& result) { errors.push_back(result.error().number); });
  }
  cluster_.run_until_idle();
  EXPECT_EQ(errors, std::vector<int>(3, EIO));
  EXPECT_EQ(get_errno(process->sync()), 0);
}

// The requests of `writer_` stay in flight, while it has more writes for node 0 than it may send.
class WriteBacklogTest : public ProcessFixture {
 protected:
  static constexpr size_t kFileCount = 16;

  WriteBacklogTest() {
    const Bytes data(2 * kMebibyte, 'x');
    std::vector<InodeId> files(kFileCount);
    for (size_t index = 0; index < kFileCount; ++index) {
      files[index] = run_task(writer_->create(root_, std::to_string(index), {.node_id = 0})).inode;
      run_task(writer_->write(files[index], 0, data));
    }
    run_task(writer_->write(other_file_, 0, data));
    writer_.client.pause();
    writer_.client.on_execute = [this](const Minitransaction& items, const ExecuteOptions&) {
      for (const Minitransaction::Item& item : items.get_items())
        sent_bytes_[item.node_id] += items.get_data(item).size();
    };
    for (const InodeId file : files) start_write(file, data);
    start_write(other_file_, data);
    cluster_.run_until_idle();
  }
  ~WriteBacklogTest() override { writer_.client.on_execute = nullptr; }

  void start_write(InodeId file, const Bytes& data) {
    start_task(writer_->write(file, 0, data),
               [this](const Result<>& result) { errors_.push_back(result.error().number); });
  }

  Process& writer_ = start_process();
  InodeId other_file_ = run_task(fs_->create(root_, "other", {.node_id = 1})).inode;
  std::map<NodeId, uint64_t> sent_bytes_;
  std::vector<int> errors_;
};

TEST_F(WriteBacklogTest, AHeartbeatWaitsBehindLittleData) {
  EXPECT_GT(sent_bytes_[0], 8 * kMebibyte);
  EXPECT_LE(sent_bytes_[0], 16 * kMebibyte);
  EXPECT_GE(sent_bytes_[1], 2 * kMebibyte);
  writer_.client.resume();
  cluster_.run_for(std::chrono::seconds(1));
  EXPECT_EQ(errors_, std::vector<int>(kFileCount + 1, 0));
  expect_consistent();
}

TEST_F(ConcurrencyTest, SyncReportsAnUpdateThatAForcedRecoveryLeftIncomplete) {
  cluster_.next_durability_status = {StatusCode::kDataLoss, "injected"};
  EXPECT_EQ(get_errno(fs_->sync()), EIO);
}

TEST_F(ConcurrencyTest, ARefusedWaiterKeepsTheLockOfAnotherWaiterOfItsOwner) {
  constexpr FileLock kShared = {LockKind::kWholeFile, LockMode::kShared};
  constexpr FileLock kExclusive = {LockKind::kWholeFile, LockMode::kExclusive};
  constexpr FileLock kUnlock = {LockKind::kWholeFile};
  Process& waiter = start_process();
  for (int round_index = 0; round_index < 100 && !HasFailure(); ++round_index) {
    run_task(fs_->set_lock(file_, kExclusive));
    int grant_count = 0;
    for (int index = 0; index < 2; ++index) {
      start_task(waiter->wait_for_lock(file_, kShared), [&](const Result<>&) { ++grant_count; });
    }
    run_task(fs_->set_lock(file_, kUnlock));
    while (grant_count == 0) cluster_.poll({});
    EXPECT_EQ(get_errno(fs_->set_lock(file_, kExclusive)), EAGAIN);
    run_task(fs_->set_lock(file_, kUnlock));
    while (grant_count < 2) cluster_.poll({});
    run_task(waiter->set_lock(file_, kUnlock));
  }
}

TEST_F(ConcurrencyTest, AnAllocationThatIsTooLargeFailsNoOtherWrite) {
  const InodeId large_file = create_file(root_, "large");
  std::vector<int> errors;
  for (size_t round_count = 1; round_count <= 20 && !HasFailure(); ++round_count) {
    for (int index = 0; index < 2; ++index) {
      start_task(fs_->allocate_bytes(large_file, 0, 4 * kMebibyte),
                 [&](const Result<>& result) { errors.push_back(result.error().number); });
    }
    while (errors.size() < 2 * round_count) {
      EXPECT_EQ(get_errno(fs_->write(file_, 0, "data")), 0);
      run_task(fs_->truncate(file_, 0));
    }
  }
  EXPECT_THAT(errors, testing::Each(ENOSPC));
}

class NearlyFullNodeTest : public FileSystemFixture {};

TEST_F(NearlyFullNodeTest, BlocksComeOnlyFromNodesThatServe) {
  cluster_.stopped_node_ids = {1};
  std::set<NodeId> node_ids;
  for (int index = 0; index < 100; ++index) {
    AttemptHistory history = {.lost_claim_count = 3};
    Transaction transaction(fs_->get_volume(), fs_->get_volume().channel.make_deadline(), history);
    node_ids.insert(get_node_id(run_task(transaction.claim(Table::kBlocks, 0))));
  }
  cluster_.stopped_node_ids.clear();
  EXPECT_FALSE(node_ids.contains(1));
}

TEST_F(ConcurrencyTest, TheChildOfAForkSendsNothing) {
  Process& process = start_process();
  run_task(process->open_inode(file_));
  const auto use_in_child = [&] {
    process.client.on_execute = [](const auto&, const auto&) { _exit(0); };
    const int error_number = process->wait(process->get_attributes(file_)).error().number;
    process.file_system.reset();
    _exit(error_number);
  };
  EXPECT_EXIT(use_in_child(), testing::ExitedWithCode(EIO), "");
}

}  // namespace
}  // namespace minitx::fs
