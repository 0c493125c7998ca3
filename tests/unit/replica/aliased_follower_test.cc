// The address of a stopped replica leads to another follower, as after a wrong name record.
#include "control/hello_acceptor.h"
#include "control/peer_relay.h"
#include "replica/replication_messages.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using AliasedFollowerTest = TestCluster;

TEST_F(AliasedFollowerTest, FollowerAcknowledgesNothingUnderAnotherAddress) {
  start_cluster(5);
  for (const size_t index : {2, 3, 4}) get_replica(index).kill();
  SimulatedProcess alias(world_, get_replica(2).address);
  PeerRelay relay(alias);
  size_t connection_count = 0;
  HelloAcceptor acceptor(config_.cluster_id, [&](auto connection, const Hello& hello) {
    connection_count += hello.purpose == ConnectionPurpose::kReplication;
    relay.accept_connection(std::move(connection), hello, get_replica(1).address);
  });
  ASSERT_TRUE(acceptor.listen(alias, get_replica(2).address).ok());
  const auto reply_count = std::make_shared<size_t>(0);
  world_.get_network().add_observer([this, reply_count](const MessageEvent& event) {
    *reply_count += event.source_host == get_replica(2).address &&
                    get_message_type(event.data) == AppendReply::kType;
  });
  EXPECT_FALSE(execute(Minitransaction().add(0, 0, 1)).committed);
  EXPECT_GT(connection_count, 0);
  EXPECT_EQ(*reply_count, 0);
}

}  // namespace
}  // namespace minitx
