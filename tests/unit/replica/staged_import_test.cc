// A voter with a lost chunk imports a copy beside its old log, to which it can still return.
#include "storage/directory_inspection.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class StagedImportTest : public TestCluster {
 protected:
  void start_loaded_cluster(size_t replica_count) {
    replica_options_.catch_up_bytes_per_second = 1 << 20;
    start_cluster(replica_count);
    write_bulk_data();
    world_.run_for(1s);
  }

  // Precondition: the image of `machine` is on disk, so that memory cannot repair it.
  void lose_chunk(TestMachine& machine) {
    const uint64_t size = machine.disk.take_snapshot().at("extents").get_size();
    for (uint64_t offset = 0; offset < size; offset += kDiskBlockBytes) {
      machine.disk.find_file("extents")->flip_bit(offset + 60, 0);
    }
    wait_until([&] {
      return std::ranges::any_of(machine.get_status().statistics, [](const auto& statistic) {
        return statistic.name == "damaged_chunk_count" && statistic.value > 0;
      });
    });
  }

  // Sends writes of 16 KiB at intervals of 1 ms, without waiting for their results.
  void start_writes(uint64_t write_count) {
    const Bytes data(16 << 10, 'x');
    for (uint64_t index = 1; index <= write_count; ++index) {
      coordinator_->execute(coordinator_->create_session({}),
                            Minitransaction().write(0, index * data.size(), data), {},
                            [](const TransactionResult&) {});
      world_.run_for(1ms);
    }
  }

  void reconnect_machine(const TestMachine& machine) {
    world_.get_network().reset_connections(machine.address, 1.0);
    world_.get_network().heal_partitions();
  }
};

TEST_F(StagedImportTest, RecordsArePersistedOnlyOnceARestartFindsThem) {
  start_loaded_cluster(3);
  TestMachine& follower = get_replica(2);
  const Lsn old_lsn = follower.get_status().synced_lsn;
  get_replica(1).kill();
  isolate_machine(follower);
  start_writes(8);
  lose_chunk(follower);
  follower.disk.get_options().sync_latency = {10ms, 10ms};
  reconnect_machine(follower);

  wait_until([&] { return get_replica(0).get_status().persisted_lsn > old_lsn; });
  const Lsn persisted_lsn = get_replica(0).get_status().persisted_lsn;
  follower.lose_power();
  const StatusOr<DirectoryReport> report = inspect_directory(
      *follower.disk.mount(client_process_),
      {[](ByteView) { return Status(); }, [](Lsn, ByteView) { return Status(); }});
  ASSERT_EQ(report.status().message(), "");
  EXPECT_GE(report->last_lsn, persisted_lsn);
}

TEST_F(StagedImportTest, AbortedImportDoesNotMarkADivergedTailAsPersisted) {
  start_loaded_cluster(5);
  TestMachine& follower = get_replica(4);
  for (const size_t index : {1, 2, 3}) {
    world_.get_network().partition_hosts(get_replica(0).address, get_replica(index).address);
  }
  const Lsn common_lsn = follower.get_status().last_lsn;
  start_writes(1);
  wait_until([&] { return follower.get_status().synced_lsn > common_lsn; });
  const Lsn tail_lsn = follower.get_status().last_lsn;
  isolate_machine(follower);
  get_replica(0).lose_power();
  world_.get_network().reset_connections(get_replica(0).address, 1.0);
  increment_counter();
  write_bulk_data();
  start_writes(4);
  lose_chunk(follower);
  // The primary's pending connection must be later than the writes, which the import then awaits.
  world_.run_for(2 * replica_options_.follower_timeout);
  reconnect_machine(follower);

  wait_until([&] { return follower.get_status().persisted_lsn > tail_lsn; });
  const Lsn checkpoint_lsn = follower.get_status().persisted_lsn;
  wait_until([&] { return follower.get_status().persisted_lsn > checkpoint_lsn; });
  world_.get_network().reset_connections(follower.address, 1.0);
  isolate_machine(follower);
  wait_until([&] { return follower.get_status().last_lsn == tail_lsn; });
  EXPECT_LE(follower.get_status().persisted_lsn, common_lsn);

  // The replica stores its persisted LSN once per scrub_interval, and reads it at its next start.
  world_.run_for(2 * replica_options_.storage.scrub_interval);
  follower.kill();
  reconnect_machine(follower);
  for (TestMachine* machine : {&follower, &get_replica(0)}) start_machine(*machine);
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 1);
}

}  // namespace
}  // namespace minitx
