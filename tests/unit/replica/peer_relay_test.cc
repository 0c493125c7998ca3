// Resolution while the link between two primaries is broken.
#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

// The parameter is the replica count and the node count.
class PeerRelayTest : public TestCluster,
                      public testing::WithParamInterface<std::pair<size_t, size_t>> {
 protected:
  PeerRelayTest() { start_cluster(GetParam().first, GetParam().second); }

  // Breaks the link, and ends the client between the votes and the decision of an update.
  void leave_attempt_in_doubt() {
    const Minitransaction increments = Minitransaction().add(0, 0, 1).add(1, 0, 1);
    ASSERT_TRUE(execute(increments).committed);
    world_.run_for(2s);
    ASSERT_TRUE(execute(increments).committed);
    world_.run_for(100ms);
    world_.get_network().partition_hosts(get_replica(0, 0).address, get_replica(0, 1).address);
    coordinator_->execute(session_id_, increments, {}, [](const TransactionResult&) {});
    wait_until([&] { return count_locks() == 2; });
    coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
    session_id_ = coordinator_->create_session({});
  }
  void create_dependent_early_result() {
    for (size_t index = 0; index < GetParam().first; ++index)
      get_replica(index, 1).disk.stall_for(10ms);
    for (const NodeId node_id : {1, 0}) {
      ASSERT_FALSE(
          execute(Minitransaction().write(node_id, 0, "a"), {Acknowledgment::kEarly}).durable);
    }
  }
  uint64_t count_locks() {
    return get_replica(0, 0).get_status().lock_count + get_replica(0, 1).get_status().lock_count;
  }
};

TEST_P(PeerRelayTest, BrokenLinkKeepsNoLockOfADeadClient) {
  leave_attempt_in_doubt();
  const FailureEpoch epoch = get_failure_epoch();
  world_.run_for(500ms);
  ASSERT_EQ(count_locks(), 0);
  for (const NodeId node_id : {0, 1}) EXPECT_EQ(read_counter(node_id), 3);
  world_.run_for(100s);
  EXPECT_TRUE(execute(Minitransaction().add(0, 0, 1).add(1, 0, 1)).committed);
  EXPECT_EQ(get_failure_epoch(), epoch);
}

TEST_P(PeerRelayTest, BrokenLinkDelaysTheResolutionLittle) {
  leave_attempt_in_doubt();
  world_.run_for(50ms);
  EXPECT_KNOWN_BUG("KB9", EXPECT_EQ(count_locks(), 0));
}

TEST_P(PeerRelayTest, BrokenLinkBlocksNoUpdateOfAnEarlyResult) {
  world_.get_network().partition_hosts(get_replica(0, 0).address, get_replica(0, 1).address);
  create_dependent_early_result();
  world_.run_for(1s);
  EXPECT_TRUE(execute(Minitransaction().write(0, 0, "b"), {.timeout = 20s}).committed);
}

TEST_P(PeerRelayTest, LastingBrokenLinkCausesOnlyOneOutage) {
  leave_attempt_in_doubt();
  world_.run_for(10s);
  for (int count = 0; count < 300; ++count) {
    create_dependent_early_result();
    world_.run_for(500ms);
    ASSERT_TRUE(execute(Minitransaction().write(0, 0, "b"), {.timeout = 50ms}).committed);
  }
}

TEST_P(PeerRelayTest, UnreachableRelayIsSkipped) {
  // As if each node's first follower were on the host of the other node's primary.
  for (NodeId node_id = 0; node_id < 2 && GetParam().first > 1; ++node_id) {
    world_.get_network().partition_hosts(get_replica(0, node_id).address,
                                         get_replica(1, node_id).address);
  }
  leave_attempt_in_doubt();
  world_.run_for(500ms);
  EXPECT_EQ(count_locks(), 0);
}

INSTANTIATE_TEST_SUITE_P(ClusterSizes, PeerRelayTest,
                         testing::Values(std::pair(1, 2), std::pair(1, 3), std::pair(3, 3)));

}  // namespace
}  // namespace minitx
