// A cluster that is restored twice with one cluster id, while a client keeps running.
#include "backup/blocking_writer.h"
#include "storage/restore_source.h"
#include "unit/replica/recovery_cluster.h"

namespace minitx {
namespace {

class RepeatedRestoreTest : public RecoveryCluster {
 protected:
  // Leaves the cluster stopped, with an empty manager and `backup` in the replica's directory.
  void restore_backup(const SimulatedDisk::Snapshot& backup, uint64_t backup_id) {
    for (TestMachine& machine : machines_) machine.kill();
    get_manager().disk.restore_snapshot();
    get_replica(0).disk.restore_snapshot(backup);
    SimulatedProcess process(world_, "restore");
    const std::unique_ptr<Disk> mount = get_replica(0).disk.mount(process);
    const WaitFunction wait = [&](absl::FunctionRef<bool()> is_done) { wait_until(is_done); };
    const Bytes source = encode(RestoreSource{config_.cluster_id, backup_id});
    EXPECT_TRUE(BlockingWriter(process, *mount, wait)
                    .store_mirrored_value(kRestoreSourceName, source)
                    .ok());
  }
};

TEST_F(RepeatedRestoreTest, OldClientDoesNotStopTheNode) {
  start_cluster(1);
  increment_counter();
  const SimulatedDisk::Snapshot earlier_backup = get_replica(0).disk.take_snapshot();
  for (int count = 0; count < 2; ++count) {
    get_replica(0).kill();
    start_machine(get_replica(0));
    wait_until_healthy();
    increment_counter();
  }
  const SimulatedDisk::Snapshot later_backup = get_replica(0).disk.take_snapshot();

  restore_backup(earlier_backup, 5);
  replace_client();
  for (TestMachine& machine : machines_) start_machine(machine);
  wait_until_healthy();
  for (int count = 0; count < 20; ++count) increment_counter();

  restore_backup(later_backup, 7);
  // Without a manager, the client asks the replica for its failure log.
  start_machine(get_replica(0));
  world_.run_for(20s);
  start_machine(get_manager());
  world_.run_for(20s);
  EXPECT_FALSE(execute(Minitransaction().read(0, 0, 8)).committed);
  replace_client();
  EXPECT_EQ(read_counter(), 3);
}

TEST_F(RepeatedRestoreTest, HistoriesWithEqualLsnsAreDifferentSalvages) {
  start_cluster(1);
  increment_counter();
  const SimulatedDisk::Snapshot backup = get_replica(0).disk.take_snapshot();
  std::vector<NodePlan> plans;
  for (const char* value : {"old", "new"}) {
    restore_backup(backup, 5);
    replace_client();
    for (TestMachine& machine : machines_) start_machine(machine);
    wait_until_healthy();
    EXPECT_TRUE(execute(Minitransaction().write(0, 64, value)).durable);
    plans.push_back(salvage_cluster().plan.nodes.at(0));
  }
  ASSERT_EQ(plans[0].last_lsn, plans[1].last_lsn);
  EXPECT_NE(plans[0].source_fingerprint, plans[1].source_fingerprint);
}

}  // namespace
}  // namespace minitx
