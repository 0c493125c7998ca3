// An early result must not depend on a further step of any replica (LX1).
#include "storage/log_tail.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

// The parameters are the replica count, and whether the pause ends in a power loss or in a kill.
class PausedReplicaTest : public TestCluster,
                          public testing::WithParamInterface<std::tuple<size_t, bool>> {
 protected:
  void start_nodes(size_t node_count) {
    start_cluster(std::get<0>(GetParam()), node_count);
    for (TestMachine& machine : machines_) {
      if (machine.node_id) machine.disk.get_options().sync_latency = {5ms, 5ms};
    }
    for (int count = 0; count < 20; ++count) increment_counter(count % node_count);
  }

  void execute_early(const Minitransaction& transaction) {
    const TransactionResult result = execute(transaction, {Acknowledgment::kEarly});
    ASSERT_TRUE(result.committed && !result.durable);
  }

  void pause_and_crash_replicas() {
    for (TestMachine& machine : machines_) {
      if (machine.node_id) machine.process->pause();
    }
    world_.run_for(200ms);
    for (TestMachine& machine : machines_) {
      if (machine.node_id) std::get<1>(GetParam()) ? machine.lose_power() : machine.kill();
    }
    for (TestMachine& machine : machines_) {
      if (machine.node_id) start_machine(machine);
    }
    wait_until_healthy();
    world_.run_for(5s);
  }
};

TEST_P(PausedReplicaTest, CrashAfterAPauseUndoesNoOldAcknowledgment) {
  start_nodes(1);
  // The later records wait in the process for the write of the first.
  for (int count = 0; count < 3; ++count) execute_early(Minitransaction().add(0, 0, 1));
  pause_and_crash_replicas();
  ASSERT_EQ(rollback_count_, 0);
  EXPECT_EQ(read_counter(), 23);
}

TEST_P(PausedReplicaTest, UpdatesOfSeveralNodesSurvive) {
  start_nodes(2);
  for (int count = 0; count < 3; ++count) {
    execute_early(Minitransaction().add(0, 0, 1).add(1, 0, 1));
  }
  pause_and_crash_replicas();
  ASSERT_EQ(rollback_count_, 0);
  EXPECT_EQ(read_counter(0), 13);
  EXPECT_EQ(read_counter(1), 13);
}

// No reply waits for the replication of these records when the primary sends them.
TEST_P(PausedReplicaTest, EarlyReadOfPendingDurableUpdatesSurvives) {
  start_nodes(1);
  const SessionId writer_id = coordinator_->create_session({});
  for (int count = 0; count < 2; ++count) {
    coordinator_->execute(writer_id, Minitransaction().add(0, 0, 1), {},
                          [](const TransactionResult&) {});
    world_.run_for(1ms);
  }
  execute_early(Minitransaction().compare(0, 0, encode(uint64_t{22})));
  pause_and_crash_replicas();
  ASSERT_EQ(rollback_count_, 0);
  EXPECT_EQ(read_counter(), 22);
}

// Node 1 gets no early request, so only node 0 can see that its votes are not submitted.
TEST_P(PausedReplicaTest, EarlyResultBehindContendedDurableUpdatesSurvives) {
  start_nodes(2);
  const SessionId writer_id = coordinator_->create_session({});
  for (int count = 0; count < 4; ++count) {
    coordinator_->execute(writer_id, Minitransaction().write(0, 8, "a").add(0, 0, 1).add(1, 0, 1),
                          {}, [](const TransactionResult&) {});
    world_.run_for(200us);
  }
  const TransactionResult result =
      execute(Minitransaction().read(0, 0, 8), {Acknowledgment::kEarly});
  ASSERT_TRUE(result.committed);
  pause_and_crash_replicas();
  EXPECT_EQ(rollback_count_, 0);
}

TEST_P(PausedReplicaTest, ContendedDurableUpdatesSubmitNothing) {
  start_nodes(2);
  constexpr int kUpdateCount = 20;
  int commit_count = 0;
  const WorldTime start_time = world_.get_time();
  for (int count = 0; count < kUpdateCount; ++count) {
    coordinator_->execute(
        session_id_, Minitransaction().write(0, 8, "a").write(1, 8, "a"), {},
        [&](const TransactionResult& result) { commit_count += result.committed; });
  }
  wait_until([&] { return commit_count == kUpdateCount; });
  EXPECT_LT(world_.get_time() - start_time, kUpdateCount * 5ms);
  for (TestMachine& machine : machines_) {
    if (machine.node_id) EXPECT_EQ(machine.disk.find_file(kLogTailName)->get_size(), 0);
  }
}

// The votes of node 1 can be neither submitted nor synced.
TEST_P(PausedReplicaTest, ResolutionNeedsNoSubmissionAndGivesNoEarlyResult) {
  start_nodes(2);
  const Minitransaction update = Minitransaction().write(0, 8, "a").write(1, 8, "a");
  ASSERT_TRUE(execute(update).committed);
  world_.run_for(2s);
  for (TestMachine& machine : machines_) {
    if (machine.node_id != 1) continue;
    machine.disk.get_options().submission_latency = 1s;
    machine.disk.get_options().sync_latency = {300ms, 300ms};
  }
  coordinator_->execute(session_id_, update, {Acknowledgment::kEarly},
                        [](const TransactionResult&) {});
  world_.run_for(2ms);
  ASSERT_EQ(get_replica(0, 0).get_status().lock_count, 1);
  coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
  session_id_ = coordinator_->create_session({});
  world_.run_for(10ms);
  EXPECT_EQ(get_replica(0, 0).get_status().lock_count, 0);
  const TransactionResult result =
      execute(Minitransaction().read(0, 8, 1), {Acknowledgment::kEarly});
  EXPECT_TRUE(result.committed && result.durable);
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, PausedReplicaTest,
                         testing::Combine(testing::Values(1, 3), testing::Bool()));

}  // namespace
}  // namespace minitx
