// A client that cannot reach a manager learns the membership from the replicas.
#include <gmock/gmock.h>

#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ClientMembershipTest : public TestCluster {
 protected:
  // The client stays subscribed to a manager that it no longer hears, as after a power loss.
  void SetUp() override {
    start_cluster(3);
    world_.run_for(1s);
    increment_counter();
    world_.get_network().partition_hosts(get_manager().address, client_process_.get_host_name());
  }

  // The client's host cannot send it.
  template <typename Request>
  void submit_change(const Request& request) {
    SimulatedProcess process(world_, "operator");
    std::optional<bool> is_confirmed;
    MessageChannel channel(
        [&](ByteView message) {
          is_confirmed = get_message_type(message) == ChangeReply::kType;
          return true;
        },
        [] {});
    channel.connect(process, get_manager().address);
    channel.send(
        Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kAdministration});
    channel.send(request);
    wait_until([&] { return is_confirmed.has_value(); });
    ASSERT_TRUE(*is_confirmed);
    world_.run_for(1ms);
  }
};

TEST_F(ClientMembershipTest, MembershipPrecedesTheNextReplyAndIsSentOnce) {
  size_t membership_count = 0;
  world_.get_network().add_observer([&](const MessageEvent& event) {
    membership_count += event.is_delivery && get_message_type(event.data) == Membership::kType &&
                        event.destination_host == client_process_.get_host_name();
  });
  submit_change(EnlargeNode{0, 2 * kNodeBytes});
  ASSERT_EQ(coordinator_->get_nodes()[0].size_bytes, kNodeBytes);
  EXPECT_EQ(read_counter(), 1);
  EXPECT_EQ(coordinator_->get_nodes()[0].size_bytes, 2 * kNodeBytes);
  increment_counter();
  EXPECT_EQ(membership_count, 1);
}

TEST_F(ClientMembershipTest, SubscriberWithAnotherMembershipOfTheSameVersionGetsTheCurrentOne) {
  // The client learns this version as an earlier manager, whose state is lost, had defined it.
  SimulatedNetwork& network = world_.get_network();
  network.set_message_editor([&](const MessageEvent& event) -> std::vector<Bytes> {
    auto membership = decode_message<Membership>(event.data);
    if (!membership || event.destination_host != "client") return {Bytes(event.data)};
    membership->nodes[0].size_bytes = 2 * kNodeBytes;
    return {encode(Membership::kType, *membership)};
  });
  submit_change(EnlargeNode{0, 3 * kNodeBytes});
  read_counter();
  network.set_message_editor(nullptr);
  ASSERT_EQ(coordinator_->get_nodes()[0].size_bytes, 2 * kNodeBytes);
  network.reset_connections("client");
  network.heal_partitions();
  world_.run_for(10s);
  EXPECT_EQ(coordinator_->get_nodes()[0].size_bytes, 3 * kNodeBytes);
}

TEST_F(ClientMembershipTest, FirstRequestReachesAnAddedNodeWhileAReplicaIsSilent) {
  TestMachine& added = add_machine("added:1", 1);
  format_directory(added, config_.cluster_id);
  submit_change(AddNodes{1, {{kNodeBytes, {{added.address}}}}});
  start_machine(added);
  wait_until([&] { return added.get_status().is_serving; });
  wait_until_healthy();
  isolate_machine(get_replica(2));
  ASSERT_EQ(coordinator_->get_nodes().size(), 1);
  increment_counter(1);
  EXPECT_EQ(read_counter(1), 1);
}

TEST_F(ClientMembershipTest, ItemOutsideTheMembershipIsInvalidOnlyAfterAConfirmation) {
  const Minitransaction transaction = Minitransaction().read(1, 0, 1);
  const Status status = execute(transaction).status;
  EXPECT_THAT(status.message(), testing::HasSubstr("node_id=1 node_count=1"));
  EXPECT_EQ(status.code(), StatusCode::kAborted);
  for (size_t index = 0; index < 3; ++index) isolate_machine(get_replica(index));
  const WorldTime start_time = world_.get_time();
  EXPECT_EQ(execute(transaction, {.timeout = 100ms}).status.code(), StatusCode::kAborted);
  EXPECT_LT(world_.get_time() - start_time, 110ms);
  EXPECT_EQ(coordinator_->get_transaction_count(), 0);
  world_.get_network().heal_partitions();
  world_.run_for(10s);
  EXPECT_EQ(execute(transaction).status.code(), StatusCode::kInvalidArgument);
}

TEST_F(ClientMembershipTest, DelayedMembershipConfirmsNothing) {
  submit_change(EnlargeNode{0, 2 * kNodeBytes});
  submit_change(EnlargeNode{0, 3 * kNodeBytes});
  std::optional<TransactionResult> result;
  for (size_t index = 0; index < 3; ++index) {
    world_.get_network().partition_hosts(get_replica(index).address,
                                         client_process_.get_host_name());
  }
  coordinator_->execute(session_id_, Minitransaction().add(0, 2 * kNodeBytes, 1), {},
                        [&](const TransactionResult& value) { result = value; });
  world_.get_network().unblock_link(get_manager().address, client_process_.get_host_name());
  world_.run_for(100ms);
  world_.get_network().heal_partitions();
  wait_until([&] { return result.has_value(); });
  EXPECT_EQ(result->status.message(), "");
}

TEST_F(ClientMembershipTest, FirstMembershipReplacesThePlannedNodesOfTheFile) {
  world_.get_network().heal_partitions();
  ClusterConfig config = config_;
  config.nodes.push_back({kNodeBytes, {{"planned:1"}}});
  coordinator_ = std::make_unique<Coordinator>(config, client_process_, client_process_);
  world_.run_for(1s);
  EXPECT_EQ(coordinator_->get_nodes().size(), 1);
  session_id_ = coordinator_->create_session({});
  EXPECT_EQ(execute(Minitransaction().read(1, 0, 1)).status.code(), StatusCode::kAborted);
  EXPECT_EQ(execute(Minitransaction().read(2, 0, 1)).status.code(), StatusCode::kInvalidArgument);
  submit_change(EnlargeNode{0, 2 * kNodeBytes});
  EXPECT_EQ(coordinator_->get_nodes()[0].size_bytes, 2 * kNodeBytes);
}

TEST_F(ClientMembershipTest, UpdateThatAwaitsTheMembershipOutlivesItsSession) {
  submit_change(EnlargeNode{0, 2 * kNodeBytes});
  const SessionId session_id = coordinator_->create_session({});
  coordinator_->execute(session_id, Minitransaction().add(0, kNodeBytes, 1).add(0, 0, 1), {},
                        [](const TransactionResult&) { ADD_FAILURE() << "the session is closed"; });
  coordinator_->close_session(session_id);
  wait_until([&] { return coordinator_->get_transaction_count() == 0; });
  EXPECT_EQ(read_counter(), 2);
}

}  // namespace
}  // namespace minitx
