// Large messages that take longer than the liveness timeout of a connection, and delay its probes.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class SlowTransferTest : public TestCluster {
 protected:
  static constexpr Duration kTransferDuration = 10s;

  // The data has no zeros, which a message would pack.
  const Minitransaction large_write_ =
      Minitransaction().write(0, 0, Bytes(kLargeMessageBytes, 'x'));

  void SetUp() override {
    start_cluster(1, 2);
    ASSERT_TRUE(execute(large_write_).committed);
  }

  void expect_one_attempt(const Minitransaction& transaction) {
    world_.get_network().get_options().large_message_duration = kTransferDuration;
    const WorldTime start_time = world_.get_time();
    const TransactionResult result = execute(transaction, {.timeout = 2 * kTransferDuration});
    EXPECT_TRUE(result.committed) << result.status.message();
    EXPECT_EQ(result.attempt_count, 1);
    EXPECT_GE(world_.get_time() - start_time, kTransferDuration);
  }
};

TEST_F(SlowTransferTest, LargeRequestKeepsItsConnection) { expect_one_attempt(large_write_); }

TEST_F(SlowTransferTest, PrepareMayTakeSecondsWhileAnotherParticipantHasVoted) {
  expect_one_attempt(Minitransaction(large_write_).add(1, 0, 1));
}

TEST_F(SlowTransferTest, LargeReplyKeepsItsConnection) {
  expect_one_attempt(Minitransaction().read(0, 0, kLargeMessageBytes));
}

}  // namespace
}  // namespace minitx
