// No copy is discarded before its replacement is durable, and damage is repaired from memory first.
#include <gmock/gmock.h>

#include "control/repair_problem.h"
#include "storage/directory_inspection.h"
#include "unit/known_bugs.h"
#include "unit/replica/salvage_helper.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class DamageTest : public TestCluster {
 protected:
  // Leaves the counter at 1, and data in every checkpoint.
  void start_loaded_cluster(size_t replica_count) {
    replica_options_.storage.scrub_interval = 1000s;
    replica_options_.catch_up_bytes_per_second = 1 << 20;
    start_cluster(replica_count);
    write_bulk_data();
    increment_counter();
    world_.run_for(1s);
  }

  // Flips a bit in each block of the files whose names start with `prefix`.
  static void damage_files(TestMachine& machine, std::string_view prefix) {
    for (const auto& [name, content] : machine.disk.take_snapshot()) {
      if (!name.starts_with(prefix)) continue;
      for (uint64_t offset = 0; offset < content.get_size(); offset += kDiskBlockBytes) {
        machine.disk.find_file(name)->flip_bit(offset + 60, 0);
      }
    }
  }

  static Bytes read_block(const FileContent& content, uint64_t offset) {
    Bytes block(kDiskBlockBytes, '\0');
    content.read(offset, block);
    return block;
  }

  void restart_on_empty_disk(TestMachine& machine) {
    machine.kill();
    machine.disk.restore_snapshot();
    start_machine(machine);
  }

  void wait_until_copying(const TestMachine& machine) {
    wait_until([&] { return machine.get_status().copied_bytes > (128 << 10); });
  }

  StatusOr<DirectoryReport> inspect_files(const SimulatedDisk::Snapshot& files) {
    SimulatedDisk disk(world_, "/copy");
    disk.restore_snapshot(files);
    return inspect_directory(
        *disk.mount(client_process_),
        {[](ByteView) { return Status(); }, [](Lsn, ByteView) { return Status(); }});
  }

  // Removes the block that holds `value`, and all later ones of its file.
  static void truncate_log_before(TestMachine& machine, ByteView value) {
    for (const auto& [name, content] : machine.disk.take_snapshot()) {
      Bytes bytes(content.get_size(), '\0');
      content.read(0, bytes);
      const size_t offset = bytes.find(value);
      if (offset == Bytes::npos) continue;
      machine.disk.find_file(name)->truncate(offset - offset % kDiskBlockBytes);
    }
  }

  void expect_intact_directory(const TestMachine& machine) {
    EXPECT_EQ(inspect_files(machine.disk.take_snapshot()).status().message(), "");
  }

  void expect_repair_without_failover() {
    wait_until_healthy();
    EXPECT_EQ(get_node_status().ballot, 1);
    expect_equal_images();
    expect_intact_directory(get_replica(0));
  }
};

TEST_F(DamageTest, CatchUpRepairsTheCheckpointOfThePrimaryFromMemory) {
  start_loaded_cluster(3);
  damage_files(get_replica(0), "extents");
  restart_on_empty_disk(get_replica(2));
  expect_repair_without_failover();
}

TEST_F(DamageTest, CatchUpReplacesARemovedExtentFile) {
  start_loaded_cluster(3);
  ASSERT_TRUE(get_replica(0).mount->remove_file("extents").ok());
  restart_on_empty_disk(get_replica(2));
  expect_repair_without_failover();
}

TEST_F(DamageTest, CatchUpReplacesTheDamagedLogOfThePrimary) {
  start_loaded_cluster(3);
  get_replica(2).kill();
  increment_counter();
  world_.run_for(1s);
  damage_files(get_replica(0), "log-");
  start_machine(get_replica(2));
  expect_repair_without_failover();
}

TEST_F(DamageTest, RepairNeedsNoMajority) {
  start_loaded_cluster(2);
  get_replica(1).kill();
  EXPECT_FALSE(execute(Minitransaction().add(0, 8, 1), {.timeout = 100ms}).committed);
  damage_files(get_replica(0), "extents");
  restart_on_empty_disk(get_replica(1));
  wait_until_healthy();
  EXPECT_EQ(read_counter(), 1);
  expect_intact_directory(get_replica(0));
}

TEST_F(DamageTest, DirectoryHoldsAUsableCopyThroughoutACatchUp) {
  start_loaded_cluster(3);
  const Lsn old_lsn = get_replica(2).get_status().synced_lsn;
  get_replica(2).kill();
  write_bulk_data();
  start_machine(get_replica(2));
  size_t write_count = 0;
  get_replica(2).disk.set_observer([&](const std::string&, bool) { ++write_count; });
  const auto has_caught_up = [&] {
    return get_replica(2).get_status().role == ReplicaRole::kFollower;
  };
  while (!has_caught_up()) {
    wait_until([&, old_count = write_count] { return write_count > old_count || has_caught_up(); });
    const StatusOr<DirectoryReport> report = inspect_files(get_replica(2).disk.take_snapshot());
    ASSERT_EQ(report.status().message(), "");
    ASSERT_GE(report->last_lsn, std::max(old_lsn, report->consistent_lsn));
  }
  expect_equal_images();
}

TEST_F(DamageTest, InterruptedCopyLeavesTheOldData) {
  start_loaded_cluster(3);
  get_replica(2).kill();
  write_bulk_data();
  start_machine(get_replica(2));
  wait_until_copying(get_replica(2));
  get_replica(0).kill();
  restart_on_empty_disk(get_replica(1));
  wait_until_operator_is_needed();
  EXPECT_EQ(resume_without({&get_replica(0), &get_replica(1)}).code(),
            StatusCode::kFailedPrecondition);
  ASSERT_TRUE(has_usable_copy(get_node_status().replicas[2]));
  Image& image = *get_replica(2).replica->get_image();
  wait_until([&] { return image.load_range(0, sizeof(uint64_t)); });
  EXPECT_EQ(decode<uint64_t>(image.read(0, sizeof(uint64_t))), 1);
  const StatusOr<SalvageResult> result = salvage_machines(
      world_, config_, machines_, {.destroyed_addresses = {get_replica(0).address}});
  ASSERT_EQ(result.status().message(), "");
  EXPECT_EQ(result->read_counter(), 1);
}

SAFETY_RULE_TEST_F(DamageTest, DamagedDirectoryIsKeptUntilItsReplacementIsComplete,
                   SafetyRule::kKeptDamagedCopy) {
  start_loaded_cluster(3);
  for (const char* prefix : {"extents", "log-"}) {
    increment_counter();
    world_.run_for(1s);
    const Lsn old_lsn = get_replica(1).get_status().synced_lsn;
    get_replica(1).kill();
    const SimulatedDisk::Snapshot intact_files = get_replica(1).disk.take_snapshot();
    damage_files(get_replica(1), prefix);
    const SimulatedDisk::Snapshot damaged_files = get_replica(1).disk.take_snapshot();
    start_machine(get_replica(1));
    wait_until_copying(get_replica(1));

    // Undoes only the damage, since a checkpoint may have preceded its discovery.
    SimulatedDisk::Snapshot files = get_replica(1).disk.take_snapshot();
    for (const auto& [name, content] : intact_files) {
      if (!name.starts_with(prefix) || !files.contains(name)) continue;
      for (uint64_t offset = 0; offset < content.get_size(); offset += kDiskBlockBytes) {
        if (read_block(files.at(name), offset) == read_block(damaged_files.at(name), offset)) {
          files.at(name).write_durably(offset, read_block(content, offset));
        }
      }
    }
    const StatusOr<DirectoryReport> report = inspect_files(files);
    ASSERT_EQ(report.status().message(), "");
    EXPECT_EQ(report->last_lsn, old_lsn);

    world_.get_network().reset_connections(get_replica(1).address);
    wait_until_healthy();
    expect_equal_images();
    expect_intact_directory(get_replica(1));
  }
}

TEST_F(DamageTest, SoleReplicaReportsDamageToItsLastDurableUpdate) {
  start_cluster(1);
  const Bytes value = "the last durable value";
  ASSERT_TRUE(execute(Minitransaction().write(0, 0, value)).committed);
  TestMachine& machine = get_replica(0);
  machine.lose_power();
  for (const auto& [name, content] : machine.disk.take_snapshot()) {
    Bytes bytes(content.get_size(), '\0');
    content.read(0, bytes);
    const size_t offset = bytes.find(value);
    if (offset != Bytes::npos) machine.disk.find_file(name)->flip_bit(offset, 0);
  }
  start_machine(machine);
  world_.run_for(1s);
  EXPECT_THAT(machine.fatal_error.message(), testing::HasSubstr("invalid log frame"));
}

class FirstBlockDamageTest : public DamageTest,
                             public testing::WithParamInterface<std::tuple<size_t, char>> {};

// The block holds the only frame of its segment, and power fails right after the durable result.
TEST_P(FirstBlockDamageTest, DurableUpdateIsKeptOrItsLossIsReported) {
  const auto [replica_count, fill_byte] = GetParam();
  start_cluster(replica_count);
  if (replica_count == 3) isolate_machine(get_replica(2));
  TestMachine& machine = get_replica(0);
  uint64_t update_count = 0;
  std::string segment_name;
  while (segment_name.empty()) {
    ASSERT_LT(++update_count, 200);
    const Bytes value = fmt::format("update {:08}", update_count);
    ASSERT_TRUE(execute(Minitransaction().add(0, 0, 1).write(0, 8, value)).committed);
    for (const auto& [name, content] : machine.disk.take_snapshot()) {
      Bytes block(std::min<uint64_t>(content.get_size(), kDiskBlockBytes), '\0');
      content.read(0, block);
      if (name.starts_with("log-") && block.find(value) != Bytes::npos) segment_name = name;
    }
  }
  for (TestMachine& other : machines_) other.lose_power();
  machine.disk.find_file(segment_name)->write_durably(0, Bytes(kDiskBlockBytes, fill_byte));

  const StatusOr<SalvageResult> salvage = salvage_machines(world_, config_, machines_);
  ASSERT_EQ(salvage.status().message(), "");
  EXPECT_EQ(salvage->plan.is_lossless(), replica_count > 1);
  EXPECT_EQ(salvage->read_counter(), update_count - (replica_count == 1));

  world_.get_network().heal_partitions();
  for (TestMachine& other : machines_) start_machine(other);
  if (replica_count > 1) {
    EXPECT_EQ(read_counter(), update_count);
  } else {
    wait_until([&] { return !machine.fatal_error.ok(); });
    EXPECT_EQ(machine.fatal_error.code(), StatusCode::kCorruption);
  }
}

INSTANTIATE_TEST_SUITE_P(ReplicaCountsAndFillBytes, FirstBlockDamageTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Values('\0', 'x')));

TEST_F(DamageTest, SoleReplicaReportsTheTruncationOfItsLastDurableUpdate) {
  start_cluster(1);
  const Bytes value = "the last durable value";
  ASSERT_TRUE(execute(Minitransaction().write(0, 0, value)).committed);
  TestMachine& machine = get_replica(0);
  machine.lose_power();
  truncate_log_before(machine, value);
  EXPECT_EQ(inspect_files(machine.disk.take_snapshot()).status().code(), StatusCode::kCorruption);
  start_machine(machine);
  world_.run_for(1s);
  EXPECT_THAT(machine.fatal_error.message(), testing::HasSubstr("invalid log frame"));
}

TEST_F(DamageTest, InspectionReportsATruncationBelowTheStoredPersistedLsn) {
  start_cluster(3);
  const Bytes value = "the last durable value";
  ASSERT_TRUE(execute(Minitransaction().write(0, 0, value)).committed);
  world_.run_for(6s);
  TestMachine& machine = get_replica(1);
  machine.lose_power();
  truncate_log_before(machine, value);
  EXPECT_EQ(inspect_files(machine.disk.take_snapshot()).status().code(), StatusCode::kCorruption);
}

TEST_F(DamageTest, SoleReplicaStartsWithADamagedEmptyLastFrame) {
  start_cluster(1);
  const Bytes value = "the last durable value";
  ASSERT_TRUE(execute(Minitransaction().write(0, 64, value).add(0, 0, 1)).committed);
  world_.run_for(6s);
  TestMachine& machine = get_replica(0);
  machine.lose_power();
  for (const auto& [name, content] : machine.disk.take_snapshot()) {
    Bytes bytes(content.get_size(), '\0');
    content.read(0, bytes);
    if (bytes.find(value) == Bytes::npos) continue;
    machine.disk.find_file(name)->flip_bit(bytes.find_last_not_of('\0'), 0);
  }
  start_machine(machine);
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(DamageTest, SoleReplicaWithoutAConfirmationServesReadsOnAFullDisk) {
  start_loaded_cluster(1);
  world_.run_for(1s);
  TestMachine& machine = get_replica(0);
  ASSERT_TRUE(machine.mount->remove_file("log.confirmation").ok());
  machine.kill();
  machine.disk.set_full(true);
  start_machine(machine);
  const TransactionResult result = execute(Minitransaction().read(0, 0, 8));
  EXPECT_TRUE(result.committed);
  machine.disk.set_full(false);
  EXPECT_EQ(read_counter(), 1);
  wait_until_healthy();
  increment_counter();
  machine.lose_power();
  start_machine(machine);
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(DamageTest, SoleReplicaStartsWithADamagedConfirmation) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  machine.lose_power();
  machine.disk.find_file("log.confirmation")->flip_bit(30, 0);
  start_machine(machine);
  EXPECT_EQ(read_counter(), 1);
}

TEST_F(DamageTest, SoleReplicaRewritesRemovedFilesBeforeItAcknowledgesAnUpdate) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  for (const auto& [name, content] : machine.disk.take_snapshot()) {
    ASSERT_TRUE(machine.mount->remove_file(name).ok());
  }
  increment_counter();
  EXPECT_THAT(*machine.mount->list_files(),
              testing::IsSupersetOf({"extents", "metadata.0", "manifest.0"}));
  machine.lose_power();
  expect_intact_directory(machine);
  start_machine(machine);
  EXPECT_EQ(read_counter(), 2);
}

TEST_F(DamageTest, SoleReplicaRewritesEachRemovedFileBeforeItAcknowledgesAnUpdate) {
  start_cluster(1);
  write_bulk_data();
  TestMachine& machine = get_replica(0);
  uint64_t expected_counter = 0;
  for (const char* prefix : {"extents", "manifest", "metadata"}) {
    world_.run_for(3s);
    increment_counter();
    for (const auto& [name, content] : machine.disk.take_snapshot()) {
      ASSERT_TRUE(!name.starts_with(prefix) || machine.mount->remove_file(name).ok());
    }
    increment_counter();
    machine.kill();
    expect_intact_directory(machine);
    start_machine(machine);
    ASSERT_EQ(read_counter(), expected_counter += 2) << prefix;
  }
}

TEST_F(DamageTest, SoleReplicaRewritesMovedFilesBeforeItAcknowledgesAnUpdate) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  for (const auto& [name, content] : machine.disk.take_snapshot()) {
    ASSERT_TRUE(machine.mount->rename_file(name, "moved-" + name).ok());
  }
  increment_counter();
  machine.kill();
  expect_intact_directory(machine);
}

TEST_F(DamageTest, SoleReplicaNoticesARemovalDuringARepair) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  Timer timer(client_process_);
  for (Duration delay = 0ms; delay < 10ms; delay += 500us) {
    for (const char* prefix : {"metadata", "extents"}) {
      world_.run_for(3s);
      ASSERT_TRUE(machine.mount->remove_file("extents").ok());
      const Lsn old_lsn = machine.get_status().last_lsn;
      timer.start_after(delay, [&] {
        if (machine.get_status().persisted_lsn > old_lsn) return;
        for (const auto& [name, content] : machine.disk.take_snapshot()) {
          ASSERT_TRUE(!name.starts_with(prefix) || machine.mount->remove_file(name).ok());
        }
      });
      increment_counter();
      timer.cancel();
      machine.kill();
      expect_intact_directory(machine);
      ASSERT_FALSE(HasFailure()) << prefix << " delay_us=" << delay / 1us;
      start_machine(machine);
    }
  }
}

TEST_F(DamageTest, IdleReplicaRewritesEachRemovedFile) {
  start_cluster(1);
  write_bulk_data();
  TestMachine& machine = get_replica(0);
  for (const char* prefix : {"log-", "extents", "manifest", "metadata"}) {
    world_.run_for(1s);
    for (const auto& [name, content] : machine.disk.take_snapshot()) {
      ASSERT_TRUE(!name.starts_with(prefix) || machine.mount->remove_file(name).ok());
    }
    world_.run_for(2 * replica_options_.storage.scrub_interval);
    expect_intact_directory(machine);
  }
}

TEST_F(DamageTest, GracefulStopRewritesEachRemovedFile) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  stop_gracefully(machine);
  // No client uses the node meanwhile, since a write of the log also finds the removal.
  for (const char* prefix : {"log-", "extents", "manifest", "metadata", "membership", ""}) {
    start_machine(machine);
    wait_until_healthy();
    world_.run_for(3s);
    for (const auto& [name, content] : machine.disk.take_snapshot()) {
      ASSERT_TRUE(!name.starts_with(prefix) || machine.mount->remove_file(name).ok());
    }
    machine.mount->sync_directory([](const Status&) {});
    world_.run_for(100ms);
    stop_gracefully(machine);
    machine.disk.lose_power(0);
    expect_intact_directory(machine);
    EXPECT_NE(machine.disk.find_file("membership.0"), nullptr);
    ASSERT_FALSE(HasFailure()) << "prefix=" << prefix;
  }
  start_machine(machine);
  EXPECT_EQ(read_counter(), 1);
}

enum class FileFault : uint8_t { kReplaced, kMovedAway, kTruncated, kOverwritten };

class StopDamageTest : public DamageTest, public testing::WithParamInterface<FileFault> {
 protected:
  static void inject_fault(TestMachine& machine, std::string_view prefix) {
    if (GetParam() == FileFault::kOverwritten) return damage_files(machine, prefix);
    for (const std::string& name : machine.disk.list_files()) {
      if (!name.starts_with(prefix) || name.starts_with("moved-")) continue;
      if (GetParam() == FileFault::kTruncated) {
        machine.disk.find_file(name)->truncate(0);
        continue;
      }
      const Status status = GetParam() == FileFault::kReplaced
                                ? machine.mount->remove_file(name)
                                : machine.mount->rename_file(name, "moved-" + name);
      ASSERT_TRUE(status.ok() && machine.mount->open_file(name, OpenMode::kCreateIfMissing).ok());
    }
  }
};

TEST_P(StopDamageTest, GracefulStopRewritesEachFileOfASoleReplica) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  stop_gracefully(machine);
  for (const char* prefix : {"log-", "extents", "manifest", "metadata", "membership", ""}) {
    start_machine(machine);
    wait_until_healthy();
    world_.run_for(3s);
    inject_fault(machine, prefix);
    stop_gracefully(machine);
    expect_intact_directory(machine);
    EXPECT_TRUE(read_mirrored_value(*machine.disk.mount(client_process_), kMembershipName).ok());
    ASSERT_FALSE(HasFailure()) << "prefix=" << prefix;
  }
  start_machine(machine);
  EXPECT_EQ(read_counter(), 1);
}

INSTANTIATE_TEST_SUITE_P(Faults, StopDamageTest,
                         testing::Values(FileFault::kReplaced, FileFault::kMovedAway,
                                         FileFault::kTruncated, FileFault::kOverwritten));

TEST_F(DamageTest, GracefulStopRewritesTheTruncatedExtentsOfEveryReplica) {
  start_loaded_cluster(2);
  for (const size_t index : {0, 1}) get_replica(index).disk.find_file("extents")->truncate(0);
  stop_gracefully({&get_replica(0), &get_replica(1)});
  for (const size_t index : {0, 1}) expect_intact_directory(get_replica(index));
}

TEST_F(DamageTest, TwoReplicasServeAlthoughTheLongerLogHasADamagedCheckpoint) {
  replica_options_.storage.scrub_interval = 1000s;
  // The copy outlasts every timeout of an election.
  replica_options_.catch_up_bytes_per_second = 32 << 10;
  start_cluster(3);
  write_bulk_data();
  world_.run_for(1s);
  damage_files(get_replica(2), "extents");
  isolate_machine(get_replica(1));
  increment_counter();
  get_replica(0).lose_power();
  world_.get_network().reset_connections(get_replica(1).address);
  world_.get_network().heal_partitions();
  wait_until([&] { return get_replica(2).get_status().role == ReplicaRole::kPrimary; });
  wait_until([&] { return get_replica(1).get_status().is_serving; });
  EXPECT_EQ(read_counter(), 1);
  expect_intact_directory(get_replica(2));
}

TEST_F(DamageTest, GracefulStopCompletesARepair) {
  start_cluster(1);
  write_bulk_data();
  world_.run_for(1s);
  damage_files(get_replica(0), "extents");
  wait_until([&] {
    return std::ranges::any_of(get_replica(0).get_status().statistics, [](const auto& statistic) {
      return statistic.name == "damaged_chunk_count" && statistic.value > 0;
    });
  });
  stop_gracefully(get_replica(0));
  expect_intact_directory(get_replica(0));
}

TEST_F(DamageTest, StatusNamesARepairUntilTheFilesAreIntact) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  ASSERT_EQ(machine.get_status().problem, "");
  machine.disk.get_options().write_latency_per_kibibyte = 5ms;
  ASSERT_TRUE(machine.mount->remove_file("extents").ok());
  increment_counter();
  wait_until([&] { return get_node_status().replicas[0].problem == kRepairProblem; });
  wait_until([&] { return machine.get_status().problem.empty(); });
  expect_intact_directory(machine);
}

TEST_F(DamageTest, SlowReadOfTheLogSkipsNoVerificationOfTheExtents) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  machine.disk.find_file("extents")->truncate(0);
  machine.disk.get_options().read_slowdown = 600;
  bool has_stopped = false;
  machine.replica->stop([&] { has_stopped = true; });
  // A blocking read takes no simulated time, so a pause stands for it.
  machine.process->pause();
  world_.run_for(replica_options_.stop_timeout - 10ms);
  machine.process->resume();
  wait_until([&] { return has_stopped; });
  EXPECT_FALSE(machine.replica->has_stop_timed_out());
  expect_intact_directory(machine);
}

TEST_F(DamageTest, UnsyncedUpdateOnAFullDiskSkipsNoVerification) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  machine.disk.set_full(true);
  const Minitransaction update = Minitransaction().write(0, 64, Bytes(kNodeBytes - 64, 'x'));
  ASSERT_FALSE(execute(update, {.timeout = 1s}).committed);
  ASSERT_LT(machine.get_status().synced_lsn, machine.get_status().last_lsn);
  damage_files(machine, "log-");
  bool has_stopped = false;
  machine.replica->stop([&] { has_stopped = true; });
  world_.run_for(3 * replica_options_.stop_timeout);
  ASSERT_FALSE(has_stopped);
  machine.disk.set_full(false);
  wait_until([&] { return has_stopped; });
  expect_intact_directory(machine);
}

// The parameter is the prefix of the names of the damaged files.
class UnverifiedStopTest : public DamageTest, public testing::WithParamInterface<const char*> {
 protected:
  void expect_stop_after_disk_recovery(TestMachine& machine) {
    world_.run_for(3 * replica_options_.stop_timeout);
    ASSERT_FALSE(has_stopped_);
    // A second signal would otherwise end the process.
    EXPECT_THAT(machine.get_status().problem, testing::EndsWith(kRepairProblem));
    machine.disk.set_stalled(false);
    wait_until([&] { return has_stopped_; });
    expect_intact_directory(machine);
  }

  bool has_stopped_ = false;
};
INSTANTIATE_TEST_SUITE_P(Files, UnverifiedStopTest, testing::Values("log-", "extents"));

TEST_P(UnverifiedStopTest, StalledWriteOfTheMetadataSkipsNoVerification) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  increment_counter();
  machine.disk.set_stalled(true);
  // The periodic store of the metadata hangs.
  world_.run_for(replica_options_.storage.scrub_interval);
  damage_files(machine, GetParam());
  machine.replica->stop([&] { has_stopped_ = true; });
  expect_stop_after_disk_recovery(machine);
}

TEST_P(UnverifiedStopTest, PauseBeforeTheHandOverSkipsNoVerification) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  machine.disk.set_stalled(true);
  ASSERT_FALSE(execute(Minitransaction().add(0, 8, 1), {.timeout = 100ms}).committed);
  damage_files(machine, GetParam());
  machine.replica->stop([&] { has_stopped_ = true; });
  machine.process->pause();
  world_.run_for(2 * replica_options_.stop_timeout);
  machine.process->resume();
  expect_stop_after_disk_recovery(machine);
}

TEST_F(DamageTest, SoleReplicaWithIntactFilesExitsOnAFullDisk) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  machine.disk.set_full(true);
  const Minitransaction update = Minitransaction().write(0, 64, Bytes(kNodeBytes - 64, 'x'));
  ASSERT_FALSE(execute(update, {.timeout = 1s}).committed);
  bool has_stopped = false;
  machine.replica->stop([&] { has_stopped = true; });
  wait_until([&] { return has_stopped; });
  EXPECT_TRUE(machine.replica->has_stop_timed_out());
}

TEST_F(DamageTest, SoleReplicaDoesNotExitWhileAFullDiskBlocksItsRepair) {
  start_loaded_cluster(1);
  TestMachine& machine = get_replica(0);
  ASSERT_TRUE(machine.mount->remove_file("extents").ok());
  machine.disk.set_full(true);
  std::ignore = execute(Minitransaction().add(0, 8, 1), {.timeout = 1s});
  EXPECT_THAT(machine.get_status().problem, testing::EndsWith(kRepairProblem));
  EXPECT_THAT(machine.get_status().problem, testing::HasSubstr("disk is full"));
  bool has_stopped = false;
  machine.replica->stop([&] { has_stopped = true; });
  world_.run_for(3 * replica_options_.stop_timeout);
  ASSERT_FALSE(has_stopped);
  machine.disk.set_full(false);
  wait_until([&] { return has_stopped; });
  expect_intact_directory(machine);
}

// The parameter is whether the current disk has a checkpoint.
class ReturningDiskTest : public DamageTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Checkpoint, ReturningDiskTest, testing::Bool());

TEST_P(ReturningDiskTest, CurrentDiskStopsANodeOnOldDisks) {
  start_cluster(3);
  world_.run_for(3s);
  std::vector<SimulatedDisk::Snapshot> old_disks;
  old_disks.reserve(machines_.size());
  for (const TestMachine& machine : machines_) old_disks.push_back(machine.disk.take_snapshot());
  if (GetParam()) {
    write_bulk_data();
  } else {
    increment_counter();
    world_.run_for(replica_options_.storage.scrub_interval);
  }
  coordinator_.reset();
  for (TestMachine& machine : machines_) machine.kill();
  const SimulatedDisk::Snapshot current_disk = get_replica(1).disk.take_snapshot();
  for (size_t index = 0; index < machines_.size(); ++index) {
    machines_[index].disk.restore_snapshot(old_disks[index]);
    start_machine(machines_[index]);
  }
  wait_until_healthy();

  get_replica(1).kill();
  get_replica(1).disk.restore_snapshot(current_disk);
  // The manager cannot stop the primary yet, so only the follower's refusal protects the disk.
  for (const size_t index : {0, 2}) {
    world_.get_network().partition_hosts(get_manager().address, get_replica(index).address);
  }
  get_manager().disk.stall_for(3s);
  start_machine(get_replica(1));
  world_.run_for(3s);
  world_.get_network().heal_partitions();
  wait_until_operator_is_needed();
  EXPECT_EQ(get_replica(1).get_status().last_lsn, inspect_files(current_disk)->last_lsn);
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kDataLoss);
  EXPECT_EQ(resume_without({&get_replica(1)}).code(), StatusCode::kFailedPrecondition);
  const StatusOr<SalvageResult> result =
      salvage_machines(world_, config_, machines_, {.chosen_addresses = {get_replica(1).address}});
  ASSERT_EQ(result.status().message(), "");
  EXPECT_NE(result->images[0].find_first_not_of('\0'), Bytes::npos);
}

TEST_F(DamageTest, RenamedFilesReplaceNoEarlierOnes) {
  start_cluster(3);
  TestMachine& machine = get_replica(2);
  for (int round = 0; round < 2; ++round) {
    machine.kill();
    // damage_files changes only synced blocks, so an unsynced write would be an intact copy.
    machine.disk.lose_power(/*keep_probability=*/1);
    damage_files(machine, "metadata");
    start_machine(machine);
    wait_until_healthy();
  }
  EXPECT_THAT(*machine.mount->list_files(),
              testing::Contains(testing::EndsWith("-manifest.0")).Times(2));
}

}  // namespace
}  // namespace minitx
