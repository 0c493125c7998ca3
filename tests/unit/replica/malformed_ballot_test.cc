// A replica rejects a ballot that no LSN can hold.
#include "control/control_messages.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using MalformedBallotTest = TestCluster;

TEST_F(MalformedBallotTest, FailureEntryAboveTheLastBallotStopsNoReplica) {
  start_cluster(3);
  increment_counter();
  size_t edit_count = 0;
  world_.get_network().set_message_editor([&](const MessageEvent& event) {
    std::vector messages = {Bytes(event.data)};
    if (decode_message<Membership>(event.data) && event.source_host == get_manager().address &&
        event.destination_host != client_process_.get_host_name()) {
      ++edit_count;
      const FailureEntries entries = {0, {{0, kMaxBallot + 1, 0, get_replica(0).address}}};
      messages.push_back(encode(FailureEntries::kType, entries));
    }
    return messages;
  });
  ASSERT_TRUE(execute_request(EnlargeNode{0, 2 * kNodeBytes}).ok());
  world_.run_for(100ms);
  world_.get_network().set_message_editor({});
  ASSERT_GT(edit_count, 0);
  increment_counter();
  EXPECT_LT(get_node_status().ballot, kMaxBallot);
}

}  // namespace
}  // namespace minitx
