// A replica rejects a membership that it could not use.
#include "control/control_messages.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using MalformedMembershipTest = TestCluster;

TEST_F(MalformedMembershipTest, OversizedNodeStopsNoReplica) {
  start_cluster(3);
  size_t edit_count = 0;
  world_.get_network().set_message_editor([&](const MessageEvent& event) {
    std::optional<Membership> membership = decode_message<Membership>(event.data);
    if (!membership || event.source_host != get_manager().address ||
        event.destination_host == client_process_.get_host_name()) {
      return std::vector{Bytes(event.data)};
    }
    ++edit_count;
    membership->nodes[0].size_bytes = 2 * kMaxNodeBytes;
    return std::vector{encode(Membership::kType, *membership)};
  });
  // No replica stores the edited membership, so the request does not succeed.
  ASSERT_EQ(execute_request(EnlargeNode{0, 2 * kNodeBytes}).code(), StatusCode::kUnavailable);
  world_.run_for(100ms);
  world_.get_network().set_message_editor({});
  ASSERT_GT(edit_count, 0);
  increment_counter();
  EXPECT_TRUE(execute(Minitransaction().add(0, kNodeBytes, 1)).committed);
}

TEST_F(MalformedMembershipTest, InvalidAddressAndARefusalStopNoClient) {
  start_cluster(3);
  increment_counter();
  bool is_edited = false;
  world_.get_network().set_message_editor([&](const MessageEvent& event) {
    std::optional<Membership> membership = decode_message<Membership>(event.data);
    if (!membership || event.source_host != get_manager().address ||
        event.destination_host != client_process_.get_host_name() ||
        std::exchange(is_edited, true)) {
      return std::vector{Bytes(event.data)};
    }
    membership->nodes[0].replicas[2].address = "no-port";
    return std::vector{encode(Membership::kType, *membership),
                       encode(Refusal::kType, Refusal{.code = StatusCode::kPermissionDenied})};
  });
  ASSERT_TRUE(execute_request(EnlargeNode{0, 2 * kNodeBytes}).ok());
  world_.run_for(100ms);
  world_.get_network().set_message_editor({});
  ASSERT_TRUE(is_edited);
  increment_counter();
}

}  // namespace
}  // namespace minitx
