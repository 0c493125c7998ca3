// Faults and changes of the cluster during a backup.
#include <gmock/gmock.h>

#include "backup/backup_job.h"
#include "backup/verification.h"
#include "salvage/salvaged_image.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class BackupTest : public TestCluster, private BackupJob::Handler {
 protected:
  ~BackupTest() override { process_.kill(); }

  void start_backup(const CopyOptions& options = {}) {
    job_.emplace(config_.cluster_id, config_.nodes, options, process_, process_,
                 static_cast<Handler&>(*this));
  }

  Status finish_backup() {
    world_.run_until([&] { return result_.has_value(); }, 2h);
    return result_.value_or(Status(StatusCode::kTimeout, "the backup is still running"));
  }

  void expect_successful_backup() {
    const Status status = finish_backup();
    EXPECT_TRUE(status.ok()) << status.message();
  }

  DirectoryReport inspect_snapshot(const SimulatedDisk::Snapshot& snapshot) {
    SimulatedDisk disk(world_, "/inspected");
    disk.restore_snapshot(snapshot);
    SimulatedProcess process(world_, "inspector");
    const StatusOr<NodeReport> report = inspect_node_disk(*disk.mount(process));
    EXPECT_TRUE(report.ok()) << report.status().message();
    return report.ok() ? report->storage : DirectoryReport{};
  }

  // Node 0 serves from `old_disk`, because the manager forgets it and does not hear the client.
  void revert_without_witness(const SimulatedDisk::Snapshot& old_disk) {
    for (const TestMachine& machine : machines_) {
      world_.get_network().partition_hosts(client_process_.get_host_name(), machine.address);
    }
    for (TestMachine* machine : {&get_manager(), &get_replica(0)}) machine->kill();
    get_manager().disk.restore_snapshot();
    get_replica(0).disk.restore_snapshot(old_disk);
    for (TestMachine* machine : {&get_manager(), &get_replica(0)}) start_machine(*machine);
    wait_until([&] { return get_replica(0).get_status().is_serving; });
  }

  DirectoryReport inspect_first_copy() { return inspect_snapshot(disks_.front().take_snapshot()); }

  Bytes read_first_copy(uint64_t length) {
    SimulatedDisk disk(world_, "/read");
    disk.restore_snapshot(disks_.front().take_snapshot());
    SimulatedProcess process(world_, "reader");
    const std::unique_ptr<Disk> mount = disk.mount(process);
    const StatusOr<StoredCopy> copy = StoredCopy::open(*mount, config_.cluster_id, 0);
    const NodePlan plan{config_.cluster_id,  0, kNodeBytes, "copy", copy->compute_fingerprint(),
                        copy->get_last_lsn()};
    return *(*SalvagedImage::load(plan, mount.get()))->read_range(0, length);
  }

  void send_marker_request() {
    manager_channel_.connect(process_, get_manager().address);
    manager_channel_.send(
        Hello{.cluster_id = config_.cluster_id, .purpose = ConnectionPurpose::kAdministration});
    manager_channel_.send(AppendMarker{});
  }

  std::optional<Status> result_;
  // True: the test calls send_marker_request.
  bool defers_marker_ = false;
  BackupJob::MarkerCallback marker_callback_;

 private:
  StatusOr<std::unique_ptr<Disk>> open_node_disk(NodeId node_id) override {
    return disks_.emplace_back(world_, get_node_directory("/backup", node_id)).mount(process_);
  }
  void request_marker(BackupJob::MarkerCallback callback) override {
    marker_callback_ = std::move(callback);
    if (!defers_marker_) send_marker_request();
  }
  std::vector<NodeConfig> fetch_nodes() override { return coordinator_->get_nodes(); }
  void handle_progress(const BackupProgress&) override {}
  void handle_result(StatusOr<Catalog> result) override { result_ = result.status(); }

  SimulatedProcess process_{world_, "backup"};
  std::deque<SimulatedDisk> disks_;
  MessageChannel manager_channel_{[this](ByteView message) {
                                    return dispatch_message<ChangeReply>(
                                        message,
                                        [this](const auto& reply) { marker_callback_(reply); });
                                  },
                                  [] {}};
  std::optional<BackupJob> job_;
};

TEST_F(BackupTest, FailsIfAnUndetectedRevertAbortsAnUpdateThatACopyHasCommitted) {
  start_cluster(1, 2);
  const Minitransaction update = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  ASSERT_TRUE(execute(update).committed);
  world_.run_for(3s);
  TestMachine& first = get_replica(0, 0);
  TestMachine& second = get_replica(0, 1);
  const SimulatedDisk::Snapshot old_disk = first.disk.take_snapshot();

  // Node 1 votes, and learns no outcome.
  SimulatedNetwork& network = world_.get_network();
  network.partition_hosts(first.address, second.address);
  // The manager does not relay between the nodes either.
  network.set_message_editor([this](const MessageEvent& event) {
    const std::optional<Hello> hello = decode_message<Hello>(event.data);
    const bool is_relayed = hello && hello->purpose == ConnectionPurpose::kPeer &&
                            event.destination_host == get_manager().address;
    return std::vector{Bytes(is_relayed ? event.data.substr(0, 1) : event.data)};
  });
  const Lsn initial_lsn = second.get_status().last_lsn;
  bool is_committed = false;
  coordinator_->execute(session_id_, update, {},
                        [&](const TransactionResult& result) { is_committed = result.committed; });
  wait_until([&] { return second.get_status().last_lsn > initial_lsn; });
  network.block_link(client_process_.get_host_name(), second.address);
  wait_until([&] { return is_committed; });
  start_backup();
  world_.run_for(3s);
  ASSERT_FALSE(result_);

  revert_without_witness(old_disk);
  network.unblock_link(first.address, second.address);
  network.unblock_link(second.address, first.address);
  EXPECT_THAT(finish_backup().message(), testing::HasSubstr("lost durable updates"));
}

TEST_F(BackupTest, DropsACheckpointWhoseRecordsAnUndetectedRevertHasLost) {
  start_cluster(1);
  TestMachine& replica = get_replica(0);
  // Finds a disk whose log ends among the records that a later checkpoint may contain in part.
  std::map<Lsn, SimulatedDisk::Snapshot> snapshots;
  auto old_disk = snapshots.end();
  DirectoryReport report;
  for (int index = 0; old_disk == snapshots.end() || old_disk->first >= report.consistent_lsn;
       ++index) {
    ASSERT_LT(index, 1000);
    const Bytes data(32 << 10, static_cast<char>(index | 1));
    ASSERT_TRUE(execute(Minitransaction().write(0, index % 32 * data.size(), data)).committed);
    const SimulatedDisk::Snapshot snapshot = replica.disk.take_snapshot();
    report = inspect_snapshot(snapshot);
    snapshots.emplace(report.last_lsn, snapshot);
    old_disk = snapshots.lower_bound(report.checkpoint_lsn);
  }

  bool is_log_requested = false;
  world_.get_network().set_message_editor([&](const MessageEvent& event) {
    const bool is_dropped =
        event.source_host == "backup" && decode_message<ReadPersistedLog>(event.data);
    is_log_requested |= is_dropped;
    return is_dropped ? std::vector<Bytes>() : std::vector{Bytes(event.data)};
  });
  start_backup();
  wait_until([&] { return is_log_requested; });
  world_.get_network().set_message_editor({});

  revert_without_witness(old_disk->second);
  expect_successful_backup();
  const Lsn consistent_lsn = inspect_first_copy().consistent_lsn;
  EXPECT_FALSE(get_manager().manager->get_failure_log().is_lost(0, consistent_lsn));
}

TEST_F(BackupTest, RestartsACopyWhoseLsnsAnotherHistoryHasReused) {
  start_cluster(1);
  TestMachine& replica = get_replica(0);
  const auto restart_and_write = [&](const SimulatedDisk::Snapshot& disk, char byte, int count) {
    revert_without_witness(disk);
    SimulatedProcess process(world_, fmt::format("writer-{}", byte));
    Coordinator coordinator(config_, process, process);
    const auto session_id = coordinator.create_session({});
    for (int offset = 0; offset < count; ++offset) {
      bool is_committed = false;
      coordinator.execute(
          session_id, Minitransaction().write(0, offset, Bytes(1, byte)), {},
          [&](const TransactionResult& result) { is_committed = result.committed; });
      wait_until([&] { return is_committed; });
    }
  };
  const SimulatedDisk::Snapshot old_disk = replica.disk.take_snapshot();
  restart_and_write(old_disk, 'a', 10);
  defers_marker_ = true;
  start_backup();
  wait_until([&] { return marker_callback_ != nullptr; });

  restart_and_write(old_disk, 'b', 30);
  defers_marker_ = false;
  send_marker_request();
  expect_successful_backup();
  EXPECT_EQ(read_first_copy(30), Bytes(30, 'b'));
}

TEST_F(BackupTest, TakesItsCutAlthoughTheLogGrowsFasterThanTheCopy) {
  start_cluster(1);
  write_bulk_data();
  start_backup({.max_bytes_per_second = 512 << 10});
  // The updates write up to four times as many bytes per second.
  for (int index = 0; marker_callback_ == nullptr; ++index) {
    ASSERT_LT(index, 1000);
    const Bytes data(64 << 10, static_cast<char>(index));
    ASSERT_TRUE(execute(Minitransaction().write(0, 0, data)).committed);
    world_.run_for(31ms);
  }
  expect_successful_backup();
}

TEST_F(BackupTest, VerificationRefusesALogThatSkipsTheRecordsOfItsCheckpoint) {
  start_cluster(1);
  increment_counter();
  get_replica(0).kill();
  start_machine(get_replica(0));
  wait_until_healthy();
  start_backup();
  expect_successful_backup();
  NodeReport report{inspect_first_copy()};
  const Catalog catalog{.cluster_id = config_.cluster_id, .nodes = {{0, report.storage.last_lsn}}};
  report.storage.consistent_lsn = report.storage.ballot_ends.front();
  EXPECT_TRUE(check_cut(catalog, 0, report).ok());
  ++report.storage.consistent_lsn;
  EXPECT_THAT(check_cut(catalog, 0, report).message(), testing::HasSubstr("parts of updates"));
}

TEST_F(BackupTest, FollowsAPrimaryThatHasReplacedAReplica) {
  start_cluster(3, 1, /*manager_count=*/3);
  increment_counter();
  TestMachine& spare = add_machine("spare:1", 0);
  ASSERT_TRUE(execute_request(ReplaceReplica{0, get_replica(0).address, {spare.address}}).ok());
  start_machine(spare);
  wait_until([&] { return spare.get_status().is_serving; });
  start_backup();  // With the addresses from before the replacement.
  expect_successful_backup();
}

TEST_F(BackupTest, LeavesADeposedPrimary) {
  start_cluster(3);
  increment_counter();
  isolate_machine(get_replica(0));
  start_backup();
  expect_successful_backup();
}

TEST_F(BackupTest, WaitsForALargeReplyThatKeepsArriving) {
  start_cluster(1);
  write_bulk_data();
  world_.get_network().get_options().large_message_duration = 20s;
  start_backup({.timeout = 15s});
  expect_successful_backup();
}

TEST_F(BackupTest, KeepsItsCheckpointWhileItWaitsForTheRateLimit) {
  start_cluster(1);
  write_bulk_data();
  start_backup({.max_bytes_per_second = 512});
  expect_successful_backup();
}

}  // namespace
}  // namespace minitx
