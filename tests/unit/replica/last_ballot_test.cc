#include "replica/replication_messages.h"
#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

using LastBallotTest = TestCluster;

TEST_F(LastBallotTest, NodeElectsAPrimaryAfterItsLastBallot) {
  start_cluster(3);
  MessageChannel last_primary([](ByteView) { return true; }, [] {});
  last_primary.connect(client_process_, get_replica(0).address);
  last_primary.send(Hello{.cluster_id = config_.cluster_id,
                          .purpose = ConnectionPurpose::kReplication,
                          .sender_id = compute_primary_id(kMaxBallot, get_replica(0).address)});
  wait_until([&] { return get_node_status().ballot == kMaxBallot; });
  last_primary.close();
  world_.run_for(kTimeout);
  EXPECT_KNOWN_BUG("W18", EXPECT_TRUE(get_node_status().is_available));
}

}  // namespace
}  // namespace minitx
