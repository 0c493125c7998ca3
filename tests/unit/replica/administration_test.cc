// Restarts of the manager, and changes of the membership.
#include <gmock/gmock.h>

#include "replica/replication_messages.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class AdministrationTest : public TestCluster {
 protected:
  void start_with_second_replica_as_primary() {
    start_cluster(3, 1, /*manager_count=*/3);
    stop_gracefully(get_replica(0));
    increment_counter();
    start_machine(get_replica(0));
  }
  // Pauses the preferred replica for `delay` when the next failback starts.
  void delay_failback(Duration delay) {
    ASSERT_TRUE(world_.run_until([&] { return !get_replica(1).get_status().is_serving; }, 60s));
    get_replica(0).process->pause();
    world_.run_for(delay);
    get_replica(0).process->resume();
    world_.run_for(1s);
  }
};

TEST_F(AdministrationTest, ManagerCrashAtAnyMomentOfAFailoverOnlyDelaysIt) {
  manager_options_.adoption_timeout = 100ms;
  start_cluster(3);
  uint64_t expected_count = 0;
  for (Duration delay = 0us; delay < 4ms; delay += 200us) {
    wait_until_healthy();
    TestMachine& primary = *std::ranges::find_if(
        machines_, [](const TestMachine& machine) { return machine.get_status().is_serving; });
    stop_gracefully(primary);
    world_.run_for(delay);
    get_manager().lose_power();
    start_machine(get_manager());
    increment_counter();
    EXPECT_EQ(read_counter(), ++expected_count);
    start_machine(primary);
  }
}

TEST_F(AdministrationTest, SecondFailbackWaitsForALatePreferredReplica) {
  start_with_second_replica_as_primary();
  for (const bool is_elected : {false, true}) {
    delay_failback(3 * manager_options_.election_grace_period);
    ASSERT_EQ(get_replica(0).get_status().is_serving, is_elected);
  }
}

TEST_F(AdministrationTest, FailbacksThatKeepFailingBackOff) {
  start_with_second_replica_as_primary();
  std::vector<WorldTime> times;
  for (int index = 0; index < 4; ++index) {
    delay_failback(2 * manager_options_.election_timeout);
    times.push_back(world_.get_time());
  }
  EXPECT_GE(times[3] - times[2], 4 * manager_options_.failback_delay);
}

TEST_F(AdministrationTest, PeriodicReportDuringAPollKeepsTheStatistics) {
  manager_options_.poll_timeout = 2 * replica_options_.report_interval;
  start_cluster(3);
  get_replica(2).process->pause();
  ASSERT_TRUE(execute_request(GetClusterStatus{}).ok());
  const NodeStatus node = get_node_status();
  EXPECT_FALSE(node.replicas[0].statistics.empty());
  EXPECT_FALSE(node.replicas[1].histograms.empty());
}

TEST_F(AdministrationTest, RestartedManagerDoesNotWaitForADeadPrimary) {
  manager_options_.adoption_timeout = 1h;
  start_cluster(3, 2);
  increment_counter();
  get_manager().kill();
  get_replica(0).lose_power();
  start_machine(get_manager());
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(AdministrationTest, ManagerWithAnOldFileAdoptsTheReplicasState) {
  start_cluster(3);
  const SimulatedDisk::Snapshot old_disk = get_manager().disk.take_snapshot();
  ASSERT_TRUE(execute_request(EnlargeNode{0, 2 * kNodeBytes}).ok());
  ASSERT_TRUE(execute_request(AppendMarker{}).ok());
  get_replica(0).kill();
  increment_counter();
  for (const SimulatedDisk::Snapshot& snapshot : {old_disk, SimulatedDisk::Snapshot{}}) {
    get_manager().kill();
    get_manager().disk.restore_snapshot(snapshot);
    start_machine(get_manager());
    world_.run_for(5s);
    EXPECT_EQ(get_failure_epoch(), 3);
    EXPECT_EQ(get_node_status().ballot, 2);
    EXPECT_EQ(get_node_status().config.size_bytes, 2 * kNodeBytes);
  }
}

TEST_F(AdministrationTest, ReplacedPrimaryStopsAndItsSuccessorCatchesUp) {
  start_cluster(3, 1, /*manager_count=*/3);
  write_bulk_data();
  increment_counter();
  TestMachine& spare = add_machine("spare:1", 0);
  ASSERT_TRUE(execute_request(ReplaceReplica{0, get_replica(0).address, {spare.address}}).ok());
  start_machine(spare);
  wait_until([&] { return spare.get_status().is_serving; });
  EXPECT_EQ(get_replica(0).fatal_error.code(), StatusCode::kNotFound);
  EXPECT_EQ(read_counter(), 1);
  expect_equal_images();
}

TEST_F(AdministrationTest, AddedAndEnlargedNodesServe) {
  start_cluster(1);
  TestMachine& added = add_machine("added:1", 1);
  format_directory(added, config_.cluster_id);
  ASSERT_TRUE(execute_request(AddNodes{1, {{kNodeBytes, {{added.address}}}}}).ok());
  ASSERT_TRUE(execute_request(EnlargeNode{0, 2 * kNodeBytes}).ok());
  start_machine(added);
  wait_until([&] { return added.get_status().is_serving; });
  wait_until_healthy();
  wait_until([&] { return coordinator_->get_nodes()[0].size_bytes == 2 * kNodeBytes; });
  const TransactionResult result = execute(Minitransaction().add(0, kNodeBytes, 1).add(1, 0, 1));
  EXPECT_TRUE(result.committed) << result.status.message();
}

TEST_F(AdministrationTest, ClientIgnoresAMembershipWithoutReplicas) {
  start_cluster(1);
  size_t edit_count = 0;
  world_.get_network().set_message_editor([&](const MessageEvent& event) {
    auto membership = decode_message<Membership>(event.data);
    if (!membership || event.destination_host != client_process_.get_host_name()) {
      return std::vector{Bytes(event.data)};
    }
    ++edit_count;
    membership->nodes[0].replicas.clear();
    return std::vector{encode(Membership::kType, *membership)};
  });
  ASSERT_TRUE(execute_request(EnlargeNode{0, 2 * kNodeBytes}).ok());
  world_.run_for(1s);
  world_.get_network().set_message_editor({});
  EXPECT_GT(edit_count, 0);
  ASSERT_EQ(coordinator_->get_nodes()[0].replicas.size(), 1);
  increment_counter();
  wait_until([&] { return coordinator_->get_nodes()[0].size_bytes == 2 * kNodeBytes; });
}

TEST_F(AdministrationTest, LastBallotServesAndIsNeverFollowed) {
  start_cluster(1);
  MessageChannel channel([](ByteView) { return true; }, [] {});
  channel.connect(client_process_, get_replica(0).address);
  channel.send(Hello{.cluster_id = config_.cluster_id,
                     .purpose = ConnectionPurpose::kReplication,
                     .sender_id = compute_primary_id(kMaxBallot - 1, get_replica(0).address)});
  wait_until([&] { return get_node_status().ballot == kMaxBallot; });
  increment_counter();
  get_replica(0).kill();
  start_machine(get_replica(0));
  world_.run_for(5s);
  EXPECT_EQ(get_node_status().ballot, kMaxBallot);
  EXPECT_THAT(get_node_status().wait_reason, testing::HasSubstr("used all its ballots"));
}

TEST_F(AdministrationTest, InvalidRequestsAreRefused) {
  start_cluster(1);
  EXPECT_EQ(execute_request(ResumeNodes{{"unknown:1"}}).code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(execute_request(EnlargeNode{0, 1}).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(execute_request(GetReplicaStatus{}).code(), StatusCode::kInvalidArgument);
  EXPECT_TRUE(execute_request(GetClusterStatus{}).ok());
}

}  // namespace
}  // namespace minitx
