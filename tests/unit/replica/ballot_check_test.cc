// Reads under Settings::client_confirms_reads.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class BallotCheckTest : public TestCluster {
 protected:
  void start_checked_cluster(size_t replica_count) {
    config_.settings.client_confirms_reads = true;
    start_cluster(replica_count);
    increment_counter();
    connect_to_followers();
  }

  void connect_to_followers() {
    world_.run_for(2s);
    read_counter();
    world_.run_for(100ms);
  }

  // Returns how many messages the primary sends its followers during 20 reads.
  uint64_t count_appends_of_reads(size_t primary_index = 0) {
    const auto get_append_count = [&] {
      const auto statistics = get_replica(primary_index).get_status().statistics;
      return std::ranges::find_if(
                 statistics,
                 [](const auto& statistic) { return statistic.name == "sent_append_count"; })
          ->value;
    };
    const uint64_t start_count = get_append_count();
    for (int index = 0; index < 20; ++index) read_counter();
    return get_append_count() - start_count;
  }
};

TEST_F(BallotCheckTest, PrimaryOfThreeSendsNoConfirmations) {
  start_checked_cluster(3);
  EXPECT_LT(count_appends_of_reads(), 10);
}

TEST_F(BallotCheckTest, PrimaryOfFiveSendsNoConfirmations) {
  start_checked_cluster(5);
  EXPECT_LT(count_appends_of_reads(), 10);
}

TEST_F(BallotCheckTest, SilentOrRestartedFollowerCausesNoError) {
  start_checked_cluster(3);
  for (const size_t index : {1, 2, 1}) {
    get_replica(index).process->pause();
    EXPECT_EQ(read_counter(), 1);
    get_replica(index).kill();
    EXPECT_EQ(read_counter(), 1);
    start_machine(get_replica(index));
    wait_until_healthy();
    connect_to_followers();
    EXPECT_LT(count_appends_of_reads(), 10);
  }
}

TEST_F(BallotCheckTest, PrimaryAloneAnswersNoRead) {
  start_checked_cluster(3);
  for (const size_t index : {1, 2}) get_replica(index).process->pause();
  EXPECT_FALSE(execute(Minitransaction().read(0, 0, 8), {.timeout = 1s}).status.ok());
}

TEST_F(BallotCheckTest, PrimaryConfirmsTheReadUnlessTheCheckedFollowerIsItsVoter) {
  start_checked_cluster(3);
  for (const size_t index : {1, 2}) {
    world_.get_network().block_link(get_replica(index).address, get_replica(0).address);
  }
  get_manager().kill();
  // The followers still answer the client with the primary's ballot.
  world_.run_for(2 * replica_options_.follower_timeout);
  EXPECT_FALSE(execute(Minitransaction().read(0, 0, 8), {.timeout = 1s}).status.ok());
}

TEST_F(BallotCheckTest, ReplyOfADeposedPrimaryIsNotUsed) {
  start_checked_cluster(3);
  SimulatedNetwork& network = world_.get_network();
  for (const TestMachine* machine : {&get_manager(), &get_replica(1), &get_replica(2)}) {
    network.partition_hosts(get_replica(0).address, machine->address);
  }
  network.partition_hosts(client_process_.get_host_name(), get_manager().address);
  wait_until([&] {
    return get_replica(1).get_status().is_serving || get_replica(2).get_status().is_serving;
  });
  ASSERT_TRUE(get_replica(0).get_status().is_serving);
  ASSERT_LT(coordinator_->get_failure_epoch(), get_failure_epoch());
  EXPECT_EQ(read_counter(), 1);
  EXPECT_EQ(coordinator_->get_failure_epoch(), get_failure_epoch());
}

TEST_F(BallotCheckTest, ChecksResumeAfterAFailover) {
  start_checked_cluster(3);
  get_replica(0).kill();
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
  // The first follower that the client tries may be the dead one.
  for (int index = 0; index < 2; ++index) connect_to_followers();
  EXPECT_LT(count_appends_of_reads(get_replica(1).get_status().is_serving ? 1 : 2), 10);
}

}  // namespace
}  // namespace minitx
