// A follower whose disk has no space for a copy beside its old data.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class CopySpaceTest : public TestCluster {
 protected:
  CopySpaceTest() {
    replica_options_.catch_up_bytes_per_second = 1 << 20;
    start_cluster(3);
    get_replica(2).kill();
    write_bulk_data();
    start_machine(get_replica(2));
    wait_until([&] { return get_replica(2).get_status().copied_bytes > 0; });
    get_replica(2).disk.set_full(true);
  }

  bool is_erased_within(Duration timeout) {
    return world_.run_until([&] { return !get_replica(2).get_status().is_intact; }, timeout);
  }
};

TEST_F(CopySpaceTest, OldDataIsErasedWhileTheOthersAreACurrentMajority) {
  EXPECT_FALSE(is_erased_within(10s));
  ASSERT_TRUE(is_erased_within(kTimeout));
  EXPECT_EQ(get_replica(2).get_status().role, ReplicaRole::kRecovering);
  world_.run_for(1s);
  get_replica(2).disk.set_full(false);
  wait_until_healthy();
  expect_equal_images();
}

TEST_F(CopySpaceTest, OldDataStaysWhileAnotherFollowerIsDown) {
  world_.run_for(10s);
  get_replica(1).lose_power();
  EXPECT_FALSE(is_erased_within(4 * kTimeout));
  start_machine(get_replica(1));
  EXPECT_TRUE(is_erased_within(kTimeout));
}

}  // namespace
}  // namespace minitx
