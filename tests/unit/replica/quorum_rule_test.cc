// Replacements, lost disks and formatted directories that would leave a node without a quorum.
#include <fmt/core.h>

#include "control/replacement_rule.h"
#include "unit/replica/salvage_helper.h"

namespace minitx {
namespace {

class QuorumRuleTest : public TestCluster {
 protected:
  void restart_on_empty_disk(TestMachine& machine, bool is_formatted = false) {
    machine.kill();
    machine.disk.restore_snapshot();
    if (is_formatted) format_directory(machine, config_.cluster_id);
    start_machine(machine);
  }
  ReplaceReplica make_replacement(size_t index) {
    return {0, get_replica(index).address, {fmt::format("spare{}:1", index)}};
  }
};

TEST_F(QuorumRuleTest, OnlyOneOfConcurrentReplacementsIsStored) {
  start_cluster(3);
  increment_counter();
  size_t stored_count = 0;
  std::deque<MessageChannel> channels;
  get_manager().disk.set_stalled(true);
  for (const size_t index : {0, 1, 2}) {
    MessageChannel& channel = channels.emplace_back(
        [&](ByteView message) {
          stored_count += decode_message<ChangeReply>(message).has_value();
          return false;
        },
        [] {});
    channel.connect(client_process_, get_manager().address);
    channel.send(
        Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kAdministration});
    channel.send(make_replacement(index));
  }
  world_.run_for(10ms);
  get_manager().disk.set_stalled(false);
  wait_until([&] { return std::ranges::none_of(channels, &MessageChannel::is_open); });
  EXPECT_EQ(stored_count, 1);
}

TEST_F(QuorumRuleTest, ReplacementWithoutARemainingMajorityIsRefused) {
  start_cluster(3);
  increment_counter();
  for (const size_t index : {1, 2}) get_replica(index).kill();
  world_.run_for(1s);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_EQ(execute_request(make_replacement(index)).code(), StatusCode::kFailedPrecondition);
  }
}

TEST_F(QuorumRuleTest, AbsentReplicaOfARestartedNodeIsReplacedOnlyAfterResume) {
  start_cluster(3);
  increment_counter();
  for (const size_t index : {0, 1, 2}) get_replica(index).kill();
  for (const size_t index : {0, 1}) start_machine(get_replica(index));
  wait_until_operator_is_needed();
  EXPECT_EQ(execute_request(make_replacement(2)).code(), StatusCode::kFailedPrecondition);
  ASSERT_EQ(resume_without({&get_replica(2)}).message(), "");
  EXPECT_EQ(read_counter(), 1);
  ASSERT_EQ(execute_request(make_replacement(2)).message(), "");
  start_machine(add_machine("spare2:1", 0));
  wait_until_healthy();
}

class SoleSurvivorTest : public QuorumRuleTest, public testing::WithParamInterface<ManagerProof> {};
INSTANTIATE_TEST_SUITE_P(, SoleSurvivorTest,
                         testing::Values(ManagerProof::kEtcd, ManagerProof::kSecondNode));

TEST_P(SoleSurvivorTest, SoleSurvivorGetsTwoNewReplicasAfterResume) {
  start_cluster(GetParam());
  write_bulk_data();
  increment_counter();
  for (const size_t index : {1, 2}) get_replica(index).kill();
  world_.run_for(5s);
  ASSERT_EQ(resume_without({&get_replica(1), &get_replica(2)}).message(), "");
  wait_until([&] { return get_node_status().replicas[1].is_declared_destroyed; });
  EXPECT_EQ(execute_request(make_replacement(0)).code(), StatusCode::kFailedPrecondition);
  for (const size_t index : {1, 2}) {
    const ReplaceReplica request = make_replacement(index);
    ASSERT_EQ(execute_request(request).message(), "");
    start_machine(add_machine(request.new_replica.address, 0));
    wait_until([&] { return get_node_status().is_available; });
    EXPECT_EQ(read_counter(), 1);
  }
  wait_until_healthy();
  expect_equal_images();
}

// With a parameter, the replica restarts before the truncation.
class TruncatingReplicaTest : public QuorumRuleTest,
                              public testing::WithParamInterface<std::optional<ManagerProof>> {};

TEST_P(TruncatingReplicaTest, IsNotReplacedWithoutAMajority) {
  GetParam() ? start_cluster(*GetParam()) : start_cluster(3);
  increment_counter();
  TestMachine& deposed = get_replica(0);
  isolate_machine(deposed);
  SimulatedNetwork& network = world_.get_network();
  network.unblock_link(client_process_.get_host_name(), deposed.address);
  execute(Minitransaction().add(0, 0, 1));
  increment_counter();
  get_replica(get_replica(1).get_status().is_serving ? 2 : 1).kill();
  if (GetParam()) {
    deposed.kill();
    start_machine(deposed);
    wait_until([&] { return deposed.get_status().is_intact; });
  }
  network.heal_partitions();
  wait_until([&] { return !deposed.get_status().is_intact; });
  deposed.disk.set_stalled(true);
  world_.run_for(2s);
  ASSERT_EQ(get_node_status().replicas[0].role,
            GetParam() ? ReplicaRole::kRecovering : ReplicaRole::kFollower);
  ASSERT_FALSE(get_node_status().replicas[0].is_intact);
  EXPECT_EQ(execute_request(make_replacement(0)).code(), StatusCode::kFailedPrecondition);
}

INSTANTIATE_TEST_SUITE_P(, TruncatingReplicaTest,
                         testing::Values(std::nullopt, ManagerProof::kEtcd,
                                         ManagerProof::kSecondNode));

TEST_F(QuorumRuleTest, ReplicaThatAbortsAnImportIsNotReplacedWithoutAMajority) {
  start_cluster(3);
  increment_counter();
  TestMachine& follower = get_replica(2);
  follower.kill();
  write_bulk_data();
  start_machine(follower);
  wait_until([&] { return follower.get_status().copy_total_bytes > 0; });
  follower.disk.set_stalled(true);
  get_replica(0).kill();
  world_.run_for(2s);
  EXPECT_EQ(execute_request(make_replacement(2)).code(), StatusCode::kFailedPrecondition);
}

TEST_F(QuorumRuleTest, StalledPrimaryWithoutASuccessorCausesNoLoopOfElections) {
  start_cluster(3);
  increment_counter();
  isolate_machine(get_replica(1));
  for (int count = 0; count < 4; ++count) {
    ASSERT_TRUE(execute(Minitransaction().write(0, 8, Bytes(16 << 10, 'x'))).committed);
  }
  get_replica(0).disk.set_stalled(true);
  coordinator_->execute(session_id_, Minitransaction().add(0, 0, 1), {}, [](const auto&) {});
  restart_on_empty_disk(get_replica(2));
  world_.get_network().reset_connections(get_replica(1).address, 1.0);
  world_.get_network().heal_partitions();
  world_.run_for(60s);
  EXPECT_LT(get_node_status().ballot, 5);
  get_replica(0).disk.set_stalled(false);
  wait_until_healthy();
  increment_counter();
}

TEST_F(QuorumRuleTest, ReplacementIsRetriedWhileAVoterJoinsANewPrimary) {
  start_cluster(3, 1, /*manager_count=*/3);
  bool has_seen_catch_up = false;
  // In some failbacks, replica 2 has the new primary's log before its next report.
  for (int round = 0; round < 5 && !has_seen_catch_up; ++round) {
    get_replica(0).kill();
    increment_counter();
    start_machine(get_replica(0));
    wait_until_healthy();
    const WorldTime end_time = world_.get_time() + 2 * manager_options_.failback_delay;
    wait_until([&] {
      const std::vector<ReplicaStatus> replicas = get_node_status().replicas;
      has_seen_catch_up |= replicas[2].is_catching_up;
      EXPECT_NE(check_replacement(0, replicas, 1).code(), StatusCode::kFailedPrecondition);
      return world_.get_time() >= end_time;
    });
  }
  EXPECT_TRUE(has_seen_catch_up);
  EXPECT_TRUE(execute_request(make_replacement(1)).ok());
}

TEST_F(QuorumRuleTest, ReplacementIsRetriedWhileAReplicaAwaitsItsAdmission) {
  start_cluster(3, 2);
  // The admission waits until the new ballot of the other node is stored.
  get_manager().disk.stall_for(500ms);
  get_replica(0, 1).kill();
  world_.run_for(10ms);
  world_.get_network().reset_connections(get_replica(2).address);
  world_.run_for(200ms);
  ASSERT_EQ(get_node_status().replicas[2].role, ReplicaRole::kDown);
  EXPECT_EQ(execute_request(make_replacement(1)).code(), StatusCode::kUnavailable);
}

TEST_F(QuorumRuleTest, ReplacementIsRetriedWhileAReplicaMayReconnect) {
  start_cluster(3);
  world_.get_network().reset_connections(get_replica(2).address);
  world_.get_network().block_link(get_manager().address, get_replica(2).address);
  wait_until([&] { return get_node_status().replicas[2].role == ReplicaRole::kDown; });
  EXPECT_EQ(execute_request(make_replacement(1)).code(), StatusCode::kUnavailable);
  world_.run_for(1s);
  EXPECT_EQ(execute_request(make_replacement(1)).code(), StatusCode::kFailedPrecondition);
}

TEST_F(QuorumRuleTest, RunningReplicaIsNotReplacedBesideADisconnectedFollower) {
  start_cluster(3);
  world_.get_network().partition_hosts(get_replica(0).address, get_replica(2).address);
  increment_counter();
  world_.run_for(1s);
  for (const size_t index : {0, 1}) EXPECT_FALSE(execute_request(make_replacement(index)).ok());
  EXPECT_TRUE(execute_request(make_replacement(2)).ok());
}

TEST_F(QuorumRuleTest, RunningReplicaIsNotReplacedBesideAStalledDisk) {
  start_cluster(3);
  get_replica(2).disk.stall_for(kTimeout);
  increment_counter();
  world_.run_for(replica_options_.disk_stall_timeout + 100ms);
  ASSERT_TRUE(execute_request(GetClusterStatus{}).ok());
  EXPECT_FALSE(execute_request(make_replacement(1)).ok());
}

TEST_F(QuorumRuleTest, PausedSoleReplicaIsNotReplaced) {
  start_cluster(1);
  get_replica(0).process->pause();
  ASSERT_TRUE(execute_request(GetClusterStatus{}).ok());
  EXPECT_EQ(execute_request(make_replacement(0)).code(), StatusCode::kFailedPrecondition);
}

TEST_F(QuorumRuleTest, MoveBackToARunningFormerVoterLosesNoUpdate) {
  start_cluster(3);
  TestMachine& spare = add_machine("spare1:1", 0);
  isolate_machine(get_replica(1));
  ASSERT_TRUE(execute_request(make_replacement(1)).ok());
  start_machine(spare);
  wait_until_healthy();
  world_.get_network().partition_hosts(get_replica(0).address, get_replica(2).address);
  increment_counter();
  for (TestMachine* machine : {&get_replica(0), &spare, &get_manager()}) machine->lose_power();
  for (const size_t index : {1, 2}) {
    world_.get_network().reset_connections(get_replica(index).address);
  }
  world_.get_network().heal_partitions();
  start_machine(get_manager());
  world_.run_for(5s);
  ASSERT_TRUE(is_voter(get_replica(1).get_status()));
  const ReplaceReplica request{0, spare.address, {get_replica(1).address}};
  // The address is refused before the check of the quorum.
  EXPECT_EQ(execute_request(request).code(), StatusCode::kInvalidArgument);
  world_.run_for(5s);
  for (TestMachine* machine : {&get_replica(0), &spare}) start_machine(*machine);
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(QuorumRuleTest, EmptyReplicasDoNotReviveADeposedPrimary) {
  start_cluster(3);
  get_replica(0).process->pause();
  isolate_machine(get_replica(0));
  increment_counter();
  for (TestMachine* machine : {&get_manager(), &get_replica(1), &get_replica(2)}) {
    restart_on_empty_disk(*machine);
  }
  world_.get_network().reset_connections(get_replica(0).address, 1.0);
  coordinator_.reset();
  world_.get_network().heal_partitions();
  get_replica(0).process->resume();
  world_.run_for(10s);
  ASSERT_TRUE(get_replica(0).get_status().is_serving);
  wait_until_operator_is_needed();
  EXPECT_EQ(resume_without({&get_replica(1), &get_replica(2)}).code(),
            StatusCode::kFailedPrecondition);
  wait_until_operator_is_needed();
  const StatusOr<SalvageResult> result = salvage_machines(world_, config_, machines_);
  ASSERT_EQ(result.status().message(), "");
  EXPECT_FALSE(result->plan.is_lossless());
}

TEST_F(QuorumRuleTest, ReplicasIgnoreAnEmptiedManagerThatLeadsAlone) {
  start_cluster(3);
  config_.managers = {{get_manager().address}, {"second:1"}, {"third:1"}};
  ASSERT_TRUE(execute_request(AddManagers{list_manager_addresses(config_.managers)}).ok());
  for (const char* address : {"second:1", "third:1"}) {
    start_machine(add_machine(address, std::nullopt));
  }
  world_.run_for(5s);
  for (const size_t index : {4, 5}) isolate_machine(machines_[index]);
  config_.managers.resize(1);
  restart_on_empty_disk(get_manager());
  world_.run_for(10s);
  const Ballot ballot = get_replica(1).get_status().ballot;
  get_replica(0).kill();
  world_.run_for(10s);
  EXPECT_EQ(get_replica(1).get_status().ballot, ballot);
}

TEST_F(QuorumRuleTest, OnlyManagerThatIsCutOffAddsNoNode) {
  start_cluster(3);
  for (const size_t index : {1, 2}) isolate_machine(get_replica(index));
  const AddNodes request{1, {{kNodeBytes, {{"added:1"}}}}};
  EXPECT_EQ(execute_request(request).code(), StatusCode::kUnavailable);
  world_.get_network().heal_partitions();
  wait_until_healthy();
  EXPECT_TRUE(execute_request(request).ok());
}

TEST_F(QuorumRuleTest, PrimaryOfTwoReplicasIsReplacedWithoutAForcedRecovery) {
  start_cluster(2);
  increment_counter();
  ASSERT_TRUE(execute_request(make_replacement(0)).ok());
  start_machine(add_machine("spare0:1", 0));
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(QuorumRuleTest, EmptyFollowerOfTwoReplicasCatchesUpAfterAManagerRestart) {
  start_cluster(2);
  increment_counter();
  restart_on_empty_disk(get_manager());
  restart_on_empty_disk(get_replica(1));
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(QuorumRuleTest, FormattedDirectoriesOfANodeThatHasServedAreNotIntact) {
  start_cluster(3);
  increment_counter();
  world_.run_for(1s);
  get_replica(0).kill();
  increment_counter();
  coordinator_.reset();
  for (TestMachine& machine : machines_) machine.kill();
  for (const size_t index : {1, 2}) restart_on_empty_disk(get_replica(index), true);
  restart_on_empty_disk(get_manager());
  start_machine(get_replica(0));
  wait_until_operator_is_needed();
}

TEST_F(QuorumRuleTest, FormattedDirectoryIsNotIntactDuringItsCatchUp) {
  start_cluster(3);
  increment_counter();
  world_.run_for(1s);
  write_bulk_data();
  coordinator_.reset();
  restart_on_empty_disk(get_replica(1), true);
  wait_until([&] { return get_replica(1).get_status().copied_bytes > 0; });
  EXPECT_FALSE(get_replica(1).get_status().is_intact);
  wait_until([&] { return is_voter(get_replica(1).get_status()); });
  EXPECT_TRUE(get_replica(1).get_status().is_intact);
}

// A replica that is still blank afterwards counts as a lost disk.
TEST_F(QuorumRuleTest, NodeFirstServesWhenNoCopyIsBlank) {
  bool serves_with_blank_copy = false;
  world_.get_network().partition_hosts("node0-0:1", "node0-1:1");
  world_.schedule_task(5s, [&] {
    serves_with_blank_copy =
        get_replica(0).get_status().is_serving && get_replica(1).get_status().is_blank;
    EXPECT_NE(get_node_status().wait_reason.find("node0-1:1"), std::string::npos);
    world_.get_network().heal_partitions();
  });
  start_cluster(3);
  world_.run_for(5s);
  increment_counter();
  EXPECT_FALSE(serves_with_blank_copy);
}

TEST_F(QuorumRuleTest, FormattedNodeWaitsForTheNodeThatKnowsThatItHasServed) {
  start_cluster(1, 2);
  ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  coordinator_.reset();
  for (TestMachine& machine : machines_) machine.kill();
  restart_on_empty_disk(get_replica(0), true);
  restart_on_empty_disk(get_manager());
  wait_until_operator_is_needed();
  start_machine(get_replica(0, 1));
  wait_until_operator_is_needed();
  EXPECT_TRUE(get_node_status(1).is_available);
}

}  // namespace
}  // namespace minitx
