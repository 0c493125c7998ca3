// Only a client that has expired is answered "unknown" (S5).
#include <gtest/gtest.h>

#include "unit/node/scripted_cluster.h"

namespace minitx {
namespace {

// Node 0 has lost the arrival record and the first update of `client_`.
class ClientExpiryTest : public testing::Test {
 protected:
  ClientExpiryTest() {
    client_.deliver_prepare(attempt_, 0);
    cluster_.crash_node(0);
  }

  ScriptedCluster cluster_{2};
  ScriptedClient client_{cluster_, 1};
  ScriptedClient other_client_{cluster_, 2};
  ScriptedClient::Attempt attempt_ = client_.create_attempt(Minitransaction().add(0, 0, 1));
};

TEST_F(ClientExpiryTest, CloseWithAnUnconfirmedOutcomeExpiresNoOtherClient) {
  ASSERT_EQ(other_client_.execute_transaction(Minitransaction().add(0, 8, 1)), Verdict::kCommitted);
  other_client_.deliver_message(0, Disconnect{});
  EXPECT_EQ(cluster_.get_statistics(0).kept_outcome_count, 0);
  EXPECT_EQ(client_.deliver_revocation(attempt_, 0), Verdict::kAborted);
}

TEST_F(ClientExpiryTest, CloseWithAnOpenVoteExpiresNoOtherClient) {
  auto other_attempt =
      other_client_.create_attempt(Minitransaction().write(0, 8, "a").add(1, 8, 1));
  for (const NodeId node_id : {0, 1}) other_client_.deliver_prepare(other_attempt, node_id);
  other_client_.deliver_message(0, Disconnect{});
  cluster_.run_for(100ms);
  ASSERT_EQ(cluster_.read_image(0, 8, 1), "a");
  EXPECT_EQ(client_.deliver_revocation(attempt_, 0), Verdict::kAborted);
}

}  // namespace
}  // namespace minitx
