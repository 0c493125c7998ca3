// A full, slow or absent disk of one replica must not stop the others.
#include <gmock/gmock.h>

#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class UnhealthyDiskTest : public TestCluster {
 protected:
};

TEST_F(UnhealthyDiskTest, FullDiskIsNamedDuringACopy) {
  replica_options_.catch_up_bytes_per_second = 1 << 20;
  start_cluster(3);
  get_replica(2).kill();
  write_bulk_data();
  start_machine(get_replica(2));
  wait_until([&] { return get_replica(2).get_status().copied_bytes > 0; });
  get_replica(2).disk.set_full(true);
  world_.run_for(1s);
  EXPECT_THAT(get_replica(2).get_status().problem, testing::HasSubstr("disk is full"));
  get_replica(2).disk.set_full(false);
  wait_until_healthy();
  expect_equal_images();
}

}  // namespace
}  // namespace minitx
