// Clusters in which acknowledged updates are only in the journal of one follower's host.
#include <gmock/gmock.h>

#include <map>

#include "config/address.h"
#include "links/routed_network.h"
#include "protocol/channel.h"
#include "storage/directory_inspection.h"
#include "storage/journal_link.h"
#include "unit/replica/salvage_helper.h"
#include "unit/replica/test_proxy.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

class JournalClusterTest : public TestCluster {
 protected:
  // Each replica has its own host.
  std::unique_ptr<Network> create_network(SimulatedProcess& process) override {
    if (&process == &client_process_) return nullptr;
    const std::string host = get_address_host(process.get_host_name());
    SimulatedDisk& disk = proxy_disks_.try_emplace(host, world_, "/data").first->second;
    const auto entry = proxies_.try_emplace(
        host, world_, disk, host, host + "-proxy", config_.cluster_id,
        replica_options_.primary_timeout,
        JournalOptions{.ring_bytes = 64 * kDiskBlockBytes, .max_hold_time = 1h});
    return entry.first->second.create_network(process);
  }

  TestMachine& get_primary() { return get_replica(0); }
  TestMachine& get_follower() { return get_replica(1); }
  TestMachine& get_lagging_follower() { return get_replica(2); }
  SimulatedProcess& get_proxy(const TestMachine& machine) {
    return proxies_.at(get_address_host(machine.address)).process;
  }
  void kill_proxy(const TestMachine& machine) { proxies_.erase(get_address_host(machine.address)); }

  // Of the follower. Returns an empty name if there is no link.
  std::string find_link_name() {
    const std::vector<std::string> names = get_follower().disk.list_files();
    const auto name = std::ranges::find_if(
        names, [](const std::string& name) { return name.starts_with(kJournalLinkName); });
    return name == names.end() ? "" : *name;
  }
  FileContent* find_link() { return get_follower().disk.find_file(find_link_name()); }

  void add_update() {
    increment_counter();
    ++expected_counter_;
  }

  void start_journaled_cluster(size_t node_count = 1) {
    start_cluster(3, node_count);
    wait_until([&] { return find_link() != nullptr; });
    // The receipts start once a follower has synced a journaled batch itself.
    for (int count = 0; count < 3; ++count) {
      world_.run_for(2s);
      add_update();
    }
    world_.run_for(2s);
  }

  // Leaves the follower paused, and the lagging follower dead.
  void commit_through_journal() {
    get_lagging_follower().kill();
    get_follower().process->pause();
    for (int count = 0; count < 3; ++count) add_update();
  }

  void kill_followers_unnoticed() {
    replica_options_.follower_timeout = 20s;
    start_journaled_cluster();
    get_lagging_follower().kill();
    world_.get_network().partition_hosts(get_follower().address,
                                         get_proxy(get_follower()).get_host_name());
    get_follower().kill();
  }

  // Also replaces the client, which would be a witness.
  void lose_cluster_power() {
    for (auto& [host, proxy] : proxies_) proxy.process.lose_power();
    for (TestMachine& machine : machines_) {
      if (machine.process) machine.lose_power();
    }
    proxies_.clear();
    for (auto& [host, disk] : proxy_disks_) disk.lose_power(0);
    replace_client();
  }

  void replace_client() {
    coordinator_ = std::make_unique<Coordinator>(config_, client_process_, client_process_);
    session_id_ = coordinator_->create_session({});
  }

  void start_stopped_machines() {
    for (TestMachine& machine : machines_) {
      if (!machine.process) start_machine(machine);
    }
  }

  void erase_primary_disk() {
    get_primary().disk.restore_snapshot();
    format_directory(get_primary(), config_.cluster_id);
  }

  // Replaces the follower's link with an edited copy, or with nothing.
  void edit_journal(absl::FunctionRef<void(std::optional<FileContent>&)> edit) {
    const std::string name = find_link_name();
    SimulatedDisk::Snapshot files = get_follower().disk.take_snapshot();
    std::optional<FileContent> journal = files.at(name);
    files.erase(name);
    edit(journal);
    if (journal) files[name] = *journal;
    get_follower().disk.restore_snapshot(files);
  }

  // The node must wait while the primary's disk is empty, and recover once that disk returns.
  void expect_detected_damage(absl::FunctionRef<void(std::optional<FileContent>&)> edit) {
    lose_cluster_power();
    edit_journal(edit);
    const SimulatedDisk::Snapshot primary_disk = get_primary().disk.take_snapshot();
    erase_primary_disk();
    start_stopped_machines();
    wait_until_operator_is_needed();
    if (get_node_status().is_available) return;
    get_primary().kill();
    get_primary().disk.restore_snapshot(primary_disk);
    start_machine(get_primary());
    wait_until_healthy();
    EXPECT_EQ(read_counter(), expected_counter_);
    expect_equal_images();
  }

  // Partitions the primary and its proxy from `host_names`.
  void isolate_primary_from(const std::vector<std::string>& host_names) {
    for (const std::string& name : host_names) {
      world_.get_network().partition_hosts(get_primary().address, name);
      world_.get_network().partition_hosts(get_proxy(get_primary()).get_host_name(), name);
    }
  }

  // The lagging follower stays a voter.
  void isolate_primary_from_lagging_follower() {
    isolate_primary_from(
        {get_lagging_follower().address, get_proxy(get_lagging_follower()).get_host_name()});
  }

  uint64_t expected_counter_ = 0;
  std::map<std::string, SimulatedDisk> proxy_disks_;  // By host.
  std::map<std::string, TestProxy> proxies_;          // By host.
};

SAFETY_RULE_TEST_F(JournalClusterTest, RestartRecoversTheJournal, SafetyRule::kJournalRecovery) {
  start_journaled_cluster();
  commit_through_journal();
  lose_cluster_power();
  erase_primary_disk();
  start_stopped_machines();
  EXPECT_EQ(read_counter(), expected_counter_);
}

TEST_F(JournalClusterTest, PowerLossAtEachStepOfTheRecoveryLosesNothing) {
  start_journaled_cluster();
  commit_through_journal();
  lose_cluster_power();
  erase_primary_disk();
  const SimulatedDisk::Snapshot files = get_follower().disk.take_snapshot();
  const SimulatedDisk::Snapshot manager_files = get_manager().disk.take_snapshot();
  const SimulatedDisk::Snapshot lagging_files = get_lagging_follower().disk.take_snapshot();
  bool has_link = true;
  for (Duration delay = 0us; has_link; delay += 50us) {
    ASSERT_LT(delay, 1s) << "the link remains after the recovery";
    get_follower().disk.restore_snapshot(files);
    start_machine(get_follower());
    world_.run_for(delay);
    has_link = find_link() != nullptr;
    get_follower().lose_power();
    start_stopped_machines();
    ASSERT_EQ(read_counter(), expected_counter_) << "delay_us=" << delay / 1us;
    lose_cluster_power();
    erase_primary_disk();
    get_manager().disk.restore_snapshot(manager_files);
    get_lagging_follower().disk.restore_snapshot(lagging_files);
  }
}

SAFETY_RULE_TEST_F(JournalClusterTest, MissingJournalIsDamage, SafetyRule::kJournalDamage) {
  start_journaled_cluster();
  commit_through_journal();
  expect_detected_damage([](auto& journal) { journal.reset(); });
}

SAFETY_RULE_TEST_F(JournalClusterTest, TruncatedJournalIsDamage, SafetyRule::kJournalDamage) {
  start_journaled_cluster();
  commit_through_journal();
  expect_detected_damage([](auto& journal) { journal->truncate(kDiskBlockBytes); });
}

SAFETY_RULE_TEST_F(JournalClusterTest, ZeroedFrameIsDamage, SafetyRule::kJournalDamage) {
  start_journaled_cluster();
  const FileContent old_journal = *find_link();
  commit_through_journal();
  expect_detected_damage([&](auto& journal) {
    Bytes old_block(kDiskBlockBytes, '\0');
    Bytes block = old_block;
    uint64_t offset = 0;
    for (; block == old_block; offset += kDiskBlockBytes) {
      old_journal.read(offset, old_block);
      journal->read(offset, block);
    }
    journal->write_durably(offset - kDiskBlockBytes, Bytes(kDiskBlockBytes, '\0'));
  });
}

SAFETY_RULE_TEST_F(JournalClusterTest, OldJournalIsDamage, SafetyRule::kJournalDamage) {
  start_journaled_cluster();
  const FileContent old_journal = *find_link();
  add_update();
  // The metadata stores the journal's position together with the persisted LSN.
  world_.run_for(5s);
  commit_through_journal();
  expect_detected_damage([&](auto& journal) { journal = old_journal; });
}

SAFETY_RULE_TEST_F(JournalClusterTest, ElectionObtainsTheHeldBatches,
                   SafetyRule::kJournalRevocation) {
  start_journaled_cluster();
  // A heartbeat makes the proxy forward its batches, so the last update directly follows one.
  add_update();
  wait_until(
      [&] { return get_follower().get_status().last_lsn == get_primary().get_status().last_lsn; });
  isolate_primary_from_lagging_follower();
  add_update();
  // Unlike a kill, this leaves the stream open.
  get_primary().process->pause();
  EXPECT_EQ(read_counter(), expected_counter_);
}

TEST_F(JournalClusterTest, ElectionReadsTheJournalOfAKilledProxy) {
  start_journaled_cluster();
  isolate_primary_from_lagging_follower();
  add_update();
  get_primary().process->pause();
  kill_proxy(get_follower());
  EXPECT_EQ(read_counter(), expected_counter_);
}

SAFETY_RULE_TEST_F(JournalClusterTest, VoterNoticesADamagedLastFrame, SafetyRule::kJournalDamage) {
  start_journaled_cluster();
  isolate_primary_from_lagging_follower();
  Bytes old_bytes(find_link()->get_size(), '\0');
  // A heartbeat can forward the update to the follower.
  do {
    get_primary().process->resume();
    find_link()->read(0, old_bytes);
    add_update();
    get_primary().process->pause();
    world_.run_for(1ms);
  } while (get_follower().get_status().last_lsn == get_primary().get_status().last_lsn);
  replace_client();
  find_link()->write_durably(0, old_bytes);
  kill_proxy(get_follower());
  EXPECT_FALSE(execute(Minitransaction().read(0, 0, 8), {.timeout = 10s}).committed);
  world_.get_network().heal_partitions();
  get_primary().process->resume();
  EXPECT_EQ(read_counter(), expected_counter_);
}

TEST_F(JournalClusterTest, SealWaitsForDiskSpace) {
  start_journaled_cluster();
  get_follower().disk.get_options().truncation_needs_space = true;
  get_follower().disk.set_full(true);
  kill_proxy(get_follower());
  world_.run_for(2s);
  ASSERT_EQ(get_follower().fatal_error.message(), "");
  get_follower().disk.set_full(false);
  wait_until_healthy();
  EXPECT_EQ(read_counter(), expected_counter_);
}

TEST_F(JournalClusterTest, ElectionReadsTheJournalOfAPausedProxy) {
  start_journaled_cluster();
  isolate_primary_from_lagging_follower();
  add_update();
  get_primary().process->pause();
  get_proxy(get_follower()).pause();
  EXPECT_EQ(read_counter(), expected_counter_);
}

// The proxy still hears the deposed primary, but not the follower's revocation.
SAFETY_RULE_TEST_F(JournalClusterTest, DeposedPrimaryGetsNoReceipt, SafetyRule::kJournalSeal) {
  replica_options_.follower_timeout = 20s;
  start_journaled_cluster();
  SimulatedNetwork& network = world_.get_network();
  isolate_primary_from_lagging_follower();
  isolate_primary_from({get_manager().address, get_follower().address});
  network.partition_hosts(get_follower().address, get_proxy(get_follower()).get_host_name());
  for (const TestMachine* machine : {&get_manager(), &get_follower(), &get_lagging_follower()}) {
    network.partition_hosts(client_process_.get_host_name(), machine->address);
  }
  const Ballot ballot = get_node_status().ballot;
  add_update();
  wait_until([&] { return get_node_status().ballot > ballot && get_node_status().is_available; });
  expected_counter_ += execute(Minitransaction().add(0, 0, 1), {.timeout = 1s}).committed;
  get_primary().kill();
  network.heal_partitions();
  EXPECT_GE(read_counter(), expected_counter_);
}

TEST_F(JournalClusterTest, QuorumCheckSeesTheBatchesThatOnlyTheProxyHas) {
  struct : QuorumCheckHandler {
    void handle_confirmation(uint64_t /*sequence*/, LogEnd end) override { log_end = end; }
    void handle_check_failure() override { ADD_FAILURE(); }
    std::optional<LogEnd> log_end;
  } recorder;
  start_journaled_cluster();
  VoterSet voters;
  world_.get_network().set_message_editor([&](const MessageEvent& event) {
    if (event.destination_host == "client" && get_message_type(event.data) == VoterSet::kType) {
      EXPECT_TRUE(decode_into(Channel::get_body(event.data), voters));
    }
    return std::vector{Bytes(event.data)};
  });
  read_counter();
  world_.get_network().set_message_editor({});
  commit_through_journal();
  SimulatedProcess process(world_, get_address_host(get_primary().address) + ":2");
  const std::unique_ptr<Network> network = create_network(process);
  world_.run_for(10ms);
  const auto connection = network->connect(get_follower().address, get_idle_handler());
  const auto check = connection->open_quorum_check(voters.quorum, recorder);
  ASSERT_NE(check, nullptr);
  wait_until([&] { return recorder.log_end.has_value(); });
  EXPECT_GT(recorder.log_end->lsn, get_follower().get_status().last_lsn);
  EXPECT_GE(recorder.log_end->lsn, get_primary().get_status().persisted_lsn);
}

// The proxy has not seen the close, and the follower may have restarted on a copy of its directory.
SAFETY_RULE_TEST_F(JournalClusterTest, ReceiptForADeadFollowerConfirmsNoRead,
                   SafetyRule::kJournalReceiptTag) {
  kill_followers_unnoticed();
  EXPECT_FALSE(execute(Minitransaction().read(0, 0, 8), {.timeout = 1s}).committed);
}

SAFETY_RULE_TEST_F(JournalClusterTest, ReceiptForADeadFollowerCommitsNoUpdate,
                   SafetyRule::kJournalReceiptTag) {
  kill_followers_unnoticed();
  EXPECT_FALSE(execute(Minitransaction().add(0, 0, 1), {.timeout = 1s}).committed);
}

// Node 0 returns with old disks. Only the proxies of node 1's followers hold the evidence.
SAFETY_RULE_TEST_F(JournalClusterTest, WitnessObtainsTheHeldBatches, SafetyRule::kJournalWitness) {
  replica_options_.heartbeat_interval = 20s;
  replica_options_.primary_timeout = replica_options_.follower_timeout = 200s;
  start_journaled_cluster(2);
  const Minitransaction increment = Minitransaction().add(0, 0, 1).add(1, 0, 1);
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(execute(increment).committed);
    world_.run_for(2s);
  }
  world_.run_for(60s);
  std::vector<SimulatedDisk::Snapshot> old_disks;
  for (size_t index = 0; index < 3; ++index) {
    old_disks.push_back(get_replica(index).disk.take_snapshot());
  }
  get_manager().kill();
  EXPECT_TRUE(execute(increment).committed);
  world_.run_for(20ms);
  get_replica(0, 1).process->pause();
  replace_client();
  for (size_t index = 0; index < 3; ++index) get_replica(index).kill();
  for (size_t index = 0; index < 3; ++index) {
    get_replica(index).disk.restore_snapshot(old_disks[index]);
  }
  start_stopped_machines();
  bool has_served = false;
  world_.run_until([&] { return has_served = get_node_status().is_available; }, 10s);
  EXPECT_FALSE(has_served);
}

// The parameters are whether the proxy is killed or paused, and the delay in steps of 100 us.
class ProxyFaultTest : public JournalClusterTest,
                       public testing::WithParamInterface<std::tuple<bool, int>> {
 protected:
  // Runs a chain of updates until the fault. The follower must then have all acknowledged ones.
  void fail_proxy_and_primary(absl::FunctionRef<bool()> has_step_begun) {
    isolate_primary_from_lagging_follower();
    submit_update();
    wait_until(has_step_begun);
    const auto [is_killed, step_count] = GetParam();
    world_.run_for(step_count * 100us);
    is_killed ? kill_proxy(get_follower()) : get_proxy(get_follower()).pause();
    // The receipts in flight still count.
    world_.run_for(1ms);
    is_loading_ = false;
    get_primary().process->pause();
    EXPECT_GE(read_counter(), expected_counter_);
  }

  void submit_update() {
    coordinator_->execute(session_id_, Minitransaction().add(0, 0, 1), {},
                          [this](const TransactionResult& result) {
                            if (!is_loading_) return;
                            expected_counter_ += result.committed;
                            submit_update();
                          });
  }

  bool is_loading_ = true;
};

// The steps are those of the attachment, the grant and the first receipts.
TEST_P(ProxyFaultTest, AfterANewLink) {
  start_journaled_cluster();
  const FileContent* old_file = find_link();
  // No new file may get the address of the old one.
  std::vector<std::shared_ptr<FileContent>> old_files;
  for (const auto& [path, file] : world_.get_shared_files()) old_files.push_back(file.lock());
  find_link()->truncate(old_file->get_size() - kDiskBlockBytes);
  fail_proxy_and_primary([&] {
    const FileContent* file = find_link();
    return file != nullptr && file != old_file;
  });
}

TEST_P(ProxyFaultTest, BetweenReceipts) {
  start_journaled_cluster();
  fail_proxy_and_primary([&] { return expected_counter_ > 10; });
}

INSTANTIATE_TEST_SUITE_P(, ProxyFaultTest,
                         testing::Combine(testing::Bool(), testing::Range(0, 30)));

TEST_F(JournalClusterTest, RemovedLinkOfARunningFollowerIsReplaced) {
  start_journaled_cluster();
  ASSERT_TRUE(get_follower().mount->remove_file(find_link_name()).ok());
  add_update();
  wait_until([&] { return find_link() != nullptr; });
  wait_until_healthy();
  expect_equal_images();
}

TEST_F(JournalClusterTest, PowerLossAtEachStepOfARenameKeepsTheLink) {
  start_journaled_cluster();
  for (Duration delay = 0us; delay < 1ms; delay += 200us) {
    const std::string old_name = find_link_name();
    add_update();
    wait_until([&] { return find_link_name() != old_name; });
    world_.run_for(delay);
    get_follower().lose_power();
    const std::unique_ptr<Disk> disk = get_follower().disk.mount(client_process_);
    const StatusOr<DirectoryReport> report = inspect_directory(
        *disk, {[](ByteView) { return Status(); }, [](Lsn, ByteView) { return Status(); }});
    EXPECT_EQ(report.status().message(), "");
    start_machine(get_follower());
    wait_until_healthy();
    world_.run_for(2s);
  }
}

TEST_F(JournalClusterTest, SalvageReadsTheJournal) {
  start_journaled_cluster();
  commit_through_journal();
  lose_cluster_power();
  const StatusOr<SalvageResult> result = salvage_machines(
      world_, config_, machines_, {.destroyed_addresses = {get_primary().address}});
  ASSERT_TRUE(result.ok()) << result.status().message();
  EXPECT_EQ(result->read_counter(), expected_counter_);
}

TEST_F(JournalClusterTest, GracefulStopLeavesNoLink) {
  start_journaled_cluster();
  add_update();
  stop_gracefully(get_follower());
  EXPECT_EQ(find_link(), nullptr);
}

}  // namespace
}  // namespace minitx
