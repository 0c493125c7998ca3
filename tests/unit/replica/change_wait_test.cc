// Waits for a change on a simulated cluster. The latency bounds are in simulated time.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "node/serving/change_notifier.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

// Far below every protocol timeout.
constexpr Duration kNormalLatency = 5ms;

// The waiter is a second client, so that the writer's traffic tells it nothing.
class ChangeWaitTest : public TestCluster {
 protected:
  void start_waiter(size_t replica_count, size_t node_count = 1) {
    start_cluster(replica_count, node_count);
    waiter_.emplace(config_, waiter_process_, waiter_process_);
    waiter_session_id_ = waiter_->create_session({});
  }
  WaitId start_wait(uint64_t offset, ByteView expected, const WaitOptions& options = {{}, 1h},
                    NodeId node_id = 0) {
    return waiter_->get_change_waiter().start_wait(
        waiter_session_id_, node_id, offset, expected, options,
        [this](TransactionResult result) { results_.push_back(std::move(result)); });
  }
  uint64_t get_watch_count() {
    uint64_t count = 0;
    for (const TestMachine& machine : machines_) {
      for (const auto& [name, value] : machine.get_status().statistics) {
        if (name == "change_watch_count") count += value;
      }
    }
    return count;
  }
  void wait_for_watches(uint64_t count) {
    wait_until([&] { return get_watch_count() == count; });
  }
  void write_bytes(uint64_t offset, ByteView data) {
    ASSERT_TRUE(execute(Minitransaction().write(0, offset, data)).committed);
  }
  TransactionResult take_result(Duration timeout = kNormalLatency) {
    if (!world_.run_until([&] { return !results_.empty(); }, timeout)) {
      return {.status = {StatusCode::kTimeout, "the wait has no result"}};
    }
    return std::exchange(results_, {}).front();
  }
  void expect_change(ByteView expected, Duration timeout = kNormalLatency) {
    const TransactionResult result = take_result(timeout);
    EXPECT_TRUE(result.changed && result.durable) << result.status.message();
    EXPECT_THAT(result.reads, testing::ElementsAre(expected));
  }

  const Bytes zero_ = Bytes(1, '\0');
  SimulatedProcess waiter_process_{world_, "waiter"};
  std::optional<Coordinator> waiter_;
  SessionId waiter_session_id_ = 0;
  std::vector<TransactionResult> results_;
};

TEST_F(ChangeWaitTest, OnlyAChangeOfTheMaskedBitsEndsAWait) {
  start_waiter(3);
  start_wait(8, zero_, {"\x02", 1h});
  wait_for_watches(1);
  EXPECT_EQ(get_replica(0).get_status().lock_count, 0);
  for (const char* data : {"\x01", "\x01", "\xfd"}) write_bytes(8, data);
  write_bytes(9, "x");
  world_.run_for(1min);
  EXPECT_TRUE(results_.empty());
  write_bytes(8, "\x03");
  expect_change("\x03");
  EXPECT_EQ(get_watch_count(), 0);
}

TEST_F(ChangeWaitTest, EveryKindOfModificationEndsAWait) {
  start_waiter(1, 2);
  for (const Minitransaction& update :
       {Minitransaction().add(0, 0, 1), Minitransaction().maximize(0, 8, 1),
        Minitransaction().allocate(0, 16, 1, 8),
        Minitransaction().write(0, 24, "\x01").write(1, 0, "x")}) {
    start_wait(update.get_items().front().offset, zero_);
    wait_for_watches(1);
    ASSERT_TRUE(execute(update).committed);
    EXPECT_TRUE(take_result().changed);
  }
}

TEST_F(ChangeWaitTest, TimeoutReturnsTheCurrentBytes) {
  start_waiter(1);
  start_wait(0, zero_, {.timeout = 1s});
  world_.run_for(1s - kNormalLatency);
  EXPECT_TRUE(results_.empty());
  const TransactionResult result = take_result(2 * kNormalLatency);
  EXPECT_TRUE(result.status.ok() && !result.changed);
  EXPECT_THAT(result.reads, testing::ElementsAre(zero_));
  EXPECT_EQ(get_watch_count(), 0);
  start_wait(0, "x", {.timeout = 0s});
  expect_change(zero_);
}

TEST_F(ChangeWaitTest, TimeoutWithoutAnAnswerIsAnError) {
  start_waiter(1);
  start_wait(0, zero_, {.timeout = 1s});
  wait_for_watches(1);
  get_replica(0).process->pause();
  EXPECT_EQ(take_result(2s + kNormalLatency).status.code(), StatusCode::kAborted);
}

TEST_F(ChangeWaitTest, RejectsBadArguments) {
  start_waiter(1);
  const auto expect_error = [&](WaitId, const char* text) {
    const Status status = take_result(1s).status;
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    EXPECT_THAT(status.message(), testing::HasSubstr(text));
  };
  expect_error(start_wait(0, ""), "length=0 min_length=1");
  expect_error(start_wait(0, Bytes(kMaxWaitBytes + 1, 'x')), "max_length=65536");
  expect_error(start_wait(0, "ab", {.mask = "x"}), "mask_length=1");
  expect_error(start_wait(0, "a", {.timeout = -1ns}), "timeout_ns=-1");
  expect_error(start_wait(kNodeBytes, "a"), "address_space_bytes=1048576");
  expect_error(start_wait(0, "a", {}, 1), "node_id=1");
}

TEST_F(ChangeWaitTest, CancellationCloseAndDisconnectionEndTheWatch) {
  start_waiter(1);
  const WaitId wait_id = start_wait(0, zero_);
  start_wait(0, zero_);
  wait_for_watches(2);
  waiter_->get_change_waiter().cancel_wait(waiter_session_id_, wait_id);
  EXPECT_EQ(take_result().status.code(), StatusCode::kAborted);
  wait_for_watches(1);
  waiter_->close_session(std::exchange(waiter_session_id_, waiter_->create_session({})));
  wait_for_watches(0);
  start_wait(0, zero_);
  wait_for_watches(1);
  waiter_process_.kill();
  wait_for_watches(0);
  EXPECT_TRUE(results_.empty());
}

TEST_F(ChangeWaitTest, ChangeAfterAPowerLossOfThePrimaryIsSeen) {
  start_waiter(3);
  start_wait(0, zero_);
  wait_for_watches(1);
  get_replica(0).lose_power();
  write_bytes(0, "x");
  expect_change("x", 100ms);
}

TEST_F(ChangeWaitTest, ChangeIsSeenAlthoughTheOldPrimaryAndTheManagerAreSilent) {
  start_waiter(3);
  start_wait(0, zero_);
  wait_for_watches(1);
  world_.get_network().block_link(get_manager().address, "waiter");
  get_replica(0).process->pause();
  write_bytes(0, "x");
  expect_change("x", 10s);
}

TEST_F(ChangeWaitTest, UndoIsAChange) {
  start_waiter(1, 2);
  get_replica(0, 1).disk.stall_for(1s);
  ASSERT_TRUE(execute(Minitransaction().write(0, 0, "x").write(1, 0, "x"), {Acknowledgment::kEarly})
                  .committed);
  // The wait starts with a watch only on an open connection.
  start_wait(8, zero_);
  wait_for_watches(1);
  start_wait(0, "x");
  wait_for_watches(2);
  get_replica(0, 1).lose_power();
  start_machine(get_replica(0, 1));
  expect_change(zero_, 3s);
}

TEST_F(ChangeWaitTest, RollbackNoticeEndsTheWaitsOfItsSession) {
  start_waiter(1, 2);
  get_replica(0, 1).disk.stall_for(1s);
  start_wait(0, zero_);
  wait_for_watches(1);
  waiter_->execute(waiter_session_id_, Minitransaction().write(1, 0, "x"), {Acknowledgment::kEarly},
                   [](const TransactionResult&) {});
  world_.run_for(kNormalLatency);
  get_replica(0, 1).lose_power();
  start_machine(get_replica(0, 1));
  EXPECT_EQ(take_result(3s).status.code(), StatusCode::kRollback);
}

TEST_F(ChangeWaitTest, ManyWaitersDelayNeitherTheWriterNorAnotherWaiter) {
  constexpr size_t kWaiterCount = 4000;
  start_waiter(1);
  increment_counter();
  const Duration idle_latency = increment_counter();
  start_wait(64, zero_);
  wait_for_watches(1);
  for (size_t index = 0; index < kWaiterCount; ++index) start_wait(0, "\x02");
  wait_for_watches(kWaiterCount + 1);
  EXPECT_LT(increment_counter(), 2 * idle_latency);
  write_bytes(64, "x");
  world_.run_for(kNormalLatency);
  EXPECT_LT(results_.size(), kWaiterCount / 10);
  EXPECT_EQ(std::ranges::count(results_, "x", [](const auto& result) { return result.reads[0]; }),
            1);
  wait_until([&] { return results_.size() == kWaiterCount + 1; });
}

TEST_F(ChangeWaitTest, WaitersOfARangeThatKeepsChangingLeaveTheNodeToItsWriter) {
  constexpr size_t kWaiterCount = 4000;
  start_waiter(3);
  get_replica(0).process->set_cpu_costs({.per_message = 8us, .per_request = 2us});
  const auto count_commits = [&] {
    uint64_t count = 0;
    for (const WorldTime end_time = world_.get_time() + 2s; world_.get_time() < end_time; ++count) {
      increment_counter();
    }
    return count;
  };
  const uint64_t idle_commit_count = count_commits();
  uint64_t wake_up_count = 0;
  const ResultCallback wait_again = [&](const TransactionResult& result) {
    ++wake_up_count;
    waiter_->get_change_waiter().start_wait(waiter_session_id_, 0, 0, result.reads.at(0),
                                            {.timeout = 1h}, wait_again);
  };
  const TransactionResult first_read = execute(Minitransaction().read(0, 0, 8));
  for (size_t index = 0; index < kWaiterCount; ++index) wait_again(first_read);
  wait_for_watches(kWaiterCount);
  wake_up_count = 0;
  const uint64_t commit_count = count_commits();
  RecordProperty("counts", fmt::format("idle_commit_count={} commit_count={} wake_up_count={}",
                                       idle_commit_count, commit_count, wake_up_count));
  EXPECT_GT(commit_count, idle_commit_count * 9 / 10);
  EXPECT_GT(wake_up_count, kWaiterCount);
}

TEST_F(ChangeWaitTest, WaitsBeyondTheMemoryLimitStillSeeTheirChange) {
  constexpr size_t kWaiterCount = ChangeNotifier::kMaxMemoryBytes / 2 / kMaxWaitBytes + 50;
  start_waiter(1);
  const Bytes zeros(kMaxWaitBytes, '\0');
  for (size_t index = 0; index < kWaiterCount; ++index) start_wait(index, zeros);
  world_.run_for(1s);
  EXPECT_GT(get_watch_count(), kWaiterCount / 2);
  EXPECT_LT(get_watch_count(), kWaiterCount - 50);
  write_bytes(kWaiterCount, "x");
  wait_until([&] { return results_.size() == kWaiterCount; });
  EXPECT_TRUE(std::ranges::all_of(results_, &TransactionResult::changed));
}

}  // namespace
}  // namespace minitx
