// Which replicas keep their image in memory, and when.
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ImageLocationTest : public TestCluster {
 protected:
  void start_with_data(size_t manager_count = 1) {
    start_cluster(3, 1, manager_count);
    write_bulk_data();
    // Only a chunk with few changed bytes since the last checkpoint can be evicted.
    const Bytes data(4 << 10, 'a');
    for (uint64_t byte_count = 0;
         byte_count < 2 * replica_options_.storage.max_checkpoint_log_bytes;
         byte_count += data.size()) {
      ASSERT_TRUE(execute(Minitransaction().write(0, data.size(), data)).committed);
    }
    increment_counter();
    world_.run_for(1s);
  }

  bool has_whole_image(size_t replica_index) {
    const std::vector<Statistic> statistics = get_replica(replica_index).get_status().statistics;
    return std::ranges::any_of(statistics, [](const Statistic& statistic) {
      return statistic.name == "unloaded_bytes" && statistic.value == 0;
    });
  }

  bool is_primary(size_t replica_index) {
    return get_replica(replica_index).get_status().is_serving;
  }

  // Fails the primary while only the third replica, which never loads its image, has its whole log.
  void fail_primary_while_second_replica_lags(size_t manager_count = 3) {
    replica_options_.storage.background_load_delay = 1h;
    start_with_data(manager_count);
    world_.get_network().block_link(get_replica(0).address, get_replica(1).address);
    increment_counter();
    get_replica(0).kill();
  }
};

TEST_F(ImageLocationTest, ByDefaultAMajorityIsInMemoryAndHoldsTheSuccessor) {
  start_with_data();
  EXPECT_TRUE(has_whole_image(0));
  EXPECT_TRUE(has_whole_image(1));
  EXPECT_FALSE(has_whole_image(2));
  get_replica(0).lose_power();
  increment_counter();
  EXPECT_TRUE(is_primary(1));
}

TEST_F(ImageLocationTest, PrimaryOnDiskHandsOverToAFollowerInMemory) {
  replica_options_.max_primary_unloaded_bytes = 0;
  fail_primary_while_second_replica_lags();
  const Ballot start_ballot = get_replica(2).get_status().ballot;
  wait_until([&] { return is_primary(2); });
  world_.run_for(20ms);
  EXPECT_TRUE(is_primary(1));
  EXPECT_EQ(read_counter(), 2);
  world_.run_for(10s);
  EXPECT_EQ(get_replica(1).get_status().ballot, start_ballot + 2);
}

TEST_F(ImageLocationTest, PrimaryOnDiskKeepsItsRoleIfTheManagersCannotLoseAMember) {
  replica_options_.max_primary_unloaded_bytes = 0;
  fail_primary_while_second_replica_lags(/*manager_count=*/1);
  world_.run_for(10s);
  EXPECT_TRUE(is_primary(2));
}

TEST_F(ImageLocationTest, PrimaryWithASmallImageOnDiskKeepsItsRole) {
  fail_primary_while_second_replica_lags();
  world_.run_for(10s);
  EXPECT_TRUE(is_primary(2));
}

TEST_F(ImageLocationTest, PrimaryOnDiskKeepsItsRoleIfNoFollowerIsInMemory) {
  replica_options_.max_primary_unloaded_bytes = 0;
  replica_options_.in_memory_replica_count = 1;
  fail_primary_while_second_replica_lags();
  world_.run_for(10s);
  EXPECT_TRUE(is_primary(2));
}

TEST_F(ImageLocationTest, ElectionAmongEqualLogsPrefersAnImageInMemory) {
  replica_options_.max_primary_unloaded_bytes = 0;
  replica_options_.in_memory_replica_count = 3;
  start_with_data();
  replica_options_.storage.background_load_delay = 1h;
  get_replica(1).kill();
  start_machine(get_replica(1));
  wait_until_healthy();
  const Ballot start_ballot = get_replica(2).get_status().ballot;
  get_replica(0).kill();
  world_.run_for(10s);
  EXPECT_TRUE(is_primary(2));
  EXPECT_EQ(get_replica(2).get_status().ballot, start_ballot + 1);
}

TEST_F(ImageLocationTest, PromotedFollowerLoadsAndEvictsAfterItsTerm) {
  replica_options_.in_memory_replica_count = 1;
  replica_options_.eviction_delay = 3s;
  start_with_data(/*manager_count=*/3);
  EXPECT_FALSE(has_whole_image(1));
  get_replica(0).kill();
  increment_counter();
  wait_until([&] { return has_whole_image(1); });
  start_machine(get_replica(0));
  wait_until([&] { return is_primary(0); });
  EXPECT_TRUE(has_whole_image(1));
  wait_until([&] { return !has_whole_image(1); });
  EXPECT_EQ(read_counter(), 2);
  expect_equal_images();
}

TEST_F(ImageLocationTest, DamageToARunningFollowerOnDiskIsRepairedFromThePrimary) {
  replica_options_.storage.scrub_interval = 100ms;
  start_with_data();
  const auto file = get_replica(2).disk.find_file("extents");
  for (uint64_t offset = 0; offset < file->get_size(); offset += kDiskBlockBytes) {
    file->flip_bit(offset, 0);
  }
  wait_until([&] { return get_replica(2).get_status().copy_total_bytes > 0; });
  wait_until([&] { return get_replica(2).get_status().problem.empty(); });
  wait_until_healthy();
  expect_equal_images();
}

TEST_F(ImageLocationTest, FailbackWaitsUntilThePreferredReplicaHasLoaded) {
  replica_options_.storage.background_load_delay = 3 * manager_options_.failback_delay;
  start_with_data(/*manager_count=*/3);
  get_replica(0).kill();
  increment_counter();
  start_machine(get_replica(0));
  wait_until([&] { return is_primary(0); });
  EXPECT_TRUE(has_whole_image(0));
}

}  // namespace
}  // namespace minitx
