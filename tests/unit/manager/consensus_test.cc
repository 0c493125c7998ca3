// Managers that replicate their state, without any replica to recover it from.
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <deque>

#include "manager/file_state_store.h"
#include "manager/manager.h"
#include "protocol/message_channel.h"
#include "simulated_env/disk.h"
#include "unit/manager/stateless_replica.h"
#include "unit/safety_rules.h"

namespace minitx {
namespace {

struct ManagerMachine {
  ManagerMachine(SimulatedWorld& world, const std::string& address)
      : address(address), disk(world, "/" + address) {}

  void kill() {
    if (process && process->is_alive()) process->kill();
    replica.reset();
    manager.reset();
    store.reset();
    mount.reset();
    process.reset();
  }
  void lose_power() {
    process->lose_power();
    kill();
    disk.lose_power(0);
  }
  bool is_leader() const { return manager && manager->is_leader(); }

  const std::string address;
  SimulatedDisk disk;
  Status fatal_error;
  std::unique_ptr<StatelessReplica> replica;
  std::unique_ptr<SimulatedProcess> process;
  std::unique_ptr<Disk> mount;
  std::unique_ptr<StateStore> store;
  std::unique_ptr<Manager> manager;
};

// The size of node 0 stands for the state.
class ConsensusTest : public testing::Test {
 protected:
  ConsensusTest() {
    spdlog::set_level(spdlog::level::off);
    options_.adoption_timeout = 0s;
    for (const char* address : {"first:1", "second:1", "third:1"}) {
      machines_.emplace_back(world_, address);
      config_.managers.push_back({address});
    }
  }
  ~ConsensusTest() override {
    for (ManagerMachine& machine : machines_) machine.kill();
  }

  void start_manager(size_t index) { start_manager(index, config_); }
  void start_manager(size_t index, const ClusterConfig& config) {
    ManagerMachine& machine = machines_[index];
    machine.process = std::make_unique<SimulatedProcess>(world_, machine.address);
    SimulatedProcess& process = *machine.process;
    machine.mount = machine.disk.mount(process);
    machine.store = create_file_state_store(process, *machine.mount);
    machine.manager = std::make_unique<Manager>(config, machine.address, 1, process, process,
                                                *machine.store, options_);
    machine.replica = std::make_unique<StatelessReplica>(config, machine.address, tool_);
    ASSERT_TRUE(
        machine.manager->start([&](const Status& error) { machine.fatal_error = error; }).ok());
  }
  // Manager 0 leads afterwards.
  void start_all() {
    for (const size_t index : {0, 1, 2}) start_manager(index);
    world_.run_for(2 * options_.settle_time);
    ASSERT_TRUE(machines_[0].is_leader());
  }
  void isolate_manager(size_t index) {
    for (const ManagerMachine& other : machines_) {
      if (&other == &machines_[index]) continue;
      world_.get_network().partition_hosts(machines_[index].address, other.address);
    }
  }
  // The started managers reach neither manager 1 nor manager 2.
  void start_partitioned_managers(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) {
      for (const size_t other_index : {1, 2}) {
        world_.get_network().partition_hosts(machines_[index].address,
                                             machines_[other_index].address);
      }
      start_manager(index);
    }
  }
  bool wait_for_leader(std::initializer_list<size_t> indexes, Duration timeout = 10s) {
    return world_.run_until(
        [&] {
          const auto* found = std::ranges::find_if(
              indexes, [&](size_t index) { return machines_[index].is_leader(); });
          if (found != indexes.end()) leader_index_ = *found;
          return found != indexes.end();
        },
        timeout);
  }
  // Returns whether the manager confirms the change.
  bool set_size(size_t index, uint64_t size_bytes) {
    StatelessReplica& replica = *machines_[index].replica;
    replica.request_admission();
    world_.run_until([&] { return !replica.awaits_admission(); }, 1s);
    return send_request(index, ConnectionPurpose::kAdministration, EnlargeNode{0, size_bytes});
  }
  template <typename Request>
  bool send_request(size_t index, ConnectionPurpose purpose, const Request& request) {
    bool is_confirmed = false;
    MessageChannel channel(
        [&](ByteView message) {
          is_confirmed = std::is_same_v<Request, SetManagers>
                             ? decode_message<ManagerAddresses>(message).has_value()
                             : decode_message<ChangeReply>(message).has_value();
          return false;
        },
        [] {});
    channel.connect(tool_, machines_[index].address);
    channel.send(Hello{.cluster_id = config_.cluster_id, .purpose = purpose});
    channel.send(request);
    world_.run_until([&] { return !channel.is_open(); }, 1s);
    return is_confirmed;
  }
  // Returns whether the manager approves the managers of `config`.
  bool set_managers(size_t index, const ClusterConfig& config) {
    return send_request(index, ConnectionPurpose::kConsensus,
                        SetManagers{list_manager_addresses(config.managers)});
  }
  // Adds a machine, and returns config_ with it in place of the manager at `index`.
  ClusterConfig plan_move(size_t index) {
    ClusterConfig config = config_;
    config.managers[index].former_addresses.push_back(config.managers[index].address);
    config.managers[index].address =
        machines_.emplace_back(world_, fmt::format("spare{}:1", machines_.size())).address;
    return config;
  }
  ClusterStatus get_status() { return machines_[leader_index_].manager->get_cluster_status(); }
  uint64_t get_size() { return get_status().nodes[0].config.size_bytes; }

  SimulatedWorld world_{1};
  ClusterConfig config_{.cluster_id = 7, .nodes = {{1, {{"replica:1"}}}}};
  ManagerOptions options_;
  std::deque<ManagerMachine> machines_;
  SimulatedProcess tool_{world_, "tool"};
  size_t leader_index_ = 0;
};

TEST_F(ConsensusTest, KilledLeaderIsReplacedWithoutATimeout) {
  start_all();
  ASSERT_TRUE(set_size(0, 2));
  machines_[0].kill();
  ASSERT_TRUE(wait_for_leader({1, 2}, options_.peer_timeout / 2));
  EXPECT_EQ(get_size(), 2);
  EXPECT_EQ(get_status().lagging_managers, std::vector<std::string>{"first:1"});
}

TEST_F(ConsensusTest, FrozenLeaderIsReplacedAndConfirmsNothingAfterwards) {
  start_all();
  machines_[0].process->freeze();
  isolate_manager(0);
  ASSERT_TRUE(wait_for_leader({1, 2}, 2 * options_.peer_timeout));
  ASSERT_TRUE(set_size(leader_index_, 2));
  machines_[0].process->resume();
  EXPECT_FALSE(set_size(0, 3));
  world_.get_network().heal_partitions();
  world_.run_for(5s);
  ASSERT_TRUE(machines_[leader_index_].is_leader());
  EXPECT_EQ(get_size(), 2);
  EXPECT_TRUE(get_status().lagging_managers.empty());
}

TEST_F(ConsensusTest, FollowerThatIsCutOffFromTheLeaderDoesNotDeposeIt) {
  start_all();
  world_.get_network().partition_hosts(machines_[0].address, machines_[1].address);
  const auto has_lost_leader = [&] { return !machines_[0].is_leader(); };
  EXPECT_FALSE(world_.run_until(has_lost_leader, 5s));
  world_.get_network().heal_partitions();
  EXPECT_FALSE(world_.run_until(has_lost_leader, 5s));
}

TEST_F(ConsensusTest, ConfirmedChangeSurvivesAPowerLossOfAllAndTheLossOfOneDisk) {
  start_all();
  uint64_t size_bytes = 1;
  for (const size_t lost_index : {0, 1, 2, 2, 1, 0}) {
    ASSERT_TRUE(set_size(leader_index_, ++size_bytes));
    for (ManagerMachine& machine : machines_) machine.lose_power();
    machines_[lost_index].disk.restore_snapshot();
    for (const size_t index : {0, 1, 2}) start_manager(index);
    ASSERT_TRUE(wait_for_leader({0, 1, 2}, options_.settle_time / 2));
    EXPECT_EQ(get_size(), size_bytes);
    world_.run_for(1s);
  }
}

TEST_F(ConsensusTest, StalledDiskOfTheLeaderDelaysNoChange) {
  start_all();
  machines_[0].disk.set_stalled(true);
  EXPECT_TRUE(set_size(0, 2));
  machines_[1].disk.set_stalled(true);
  EXPECT_FALSE(set_size(0, 3));
}

TEST_F(ConsensusTest, RevertedManagerWaitsForTheOneThatHasTheChange) {
  start_all();
  const SimulatedDisk::Snapshot old_disk = machines_[1].disk.take_snapshot();
  isolate_manager(2);
  ASSERT_TRUE(set_size(0, 2));
  for (const size_t index : {0, 1}) machines_[index].kill();
  machines_[1].disk.restore_snapshot(old_disk);
  world_.get_network().heal_partitions();
  start_manager(1);
  EXPECT_FALSE(wait_for_leader({1, 2}, options_.settle_time - 100ms));
  start_manager(0);
  ASSERT_TRUE(wait_for_leader({0, 1, 2}));
  EXPECT_EQ(get_size(), 2);
}

TEST_F(ConsensusTest, RestartWhileAnotherManagerIsDownOnlyDelaysTheElection) {
  start_all();
  machines_[2].lose_power();
  ASSERT_TRUE(set_size(0, 2));
  machines_[0].kill();
  start_manager(0);
  ASSERT_TRUE(wait_for_leader({0, 1}));
  EXPECT_EQ(get_size(), 2);
}

TEST_F(ConsensusTest, RevertedManagerGivesADeposedLeaderNoMajority) {
  start_all();
  const SimulatedDisk::Snapshot old_disk = machines_[1].disk.take_snapshot();
  machines_[0].process->freeze();
  isolate_manager(0);
  ASSERT_TRUE(wait_for_leader({1, 2}));
  // Manager 0 learns nothing of its successor, and does not notice its isolation.
  machines_[1].kill();
  machines_[1].disk.restore_snapshot(old_disk);
  world_.get_network().unblock_link(machines_[0].address, machines_[1].address);
  world_.get_network().unblock_link(machines_[1].address, machines_[0].address);
  world_.get_network().partition_hosts(machines_[1].address, machines_[2].address);
  start_manager(1);
  machines_[0].process->resume();
  EXPECT_FALSE(set_size(0, 2));
}

// The process that has left manager 2's address may run on another machine, beside manager 0.
SAFETY_RULE_TEST_F(ConsensusTest, EmptyDirectoryCompletesNoMajority,
                   SafetyRule::kManagerGenerations) {
  start_all();
  machines_[2].kill();
  machines_[2].disk.restore_snapshot();
  isolate_manager(0);
  start_manager(2);
  ASSERT_FALSE(wait_for_leader({1, 2}));
  world_.get_network().heal_partitions();
  ASSERT_TRUE(wait_for_leader({0, 1, 2}));
  ASSERT_TRUE(set_size(leader_index_, 2));
  world_.run_for(1s);
  machines_[0].kill();
  ASSERT_TRUE(wait_for_leader({1, 2}, options_.settle_time / 2));
  EXPECT_EQ(get_size(), 2);
}

TEST_F(ConsensusTest, DirectoryOfAPeerCompletesNoMajority) {
  start_all();
  world_.run_for(1s);
  machines_[2].kill();
  machines_[2].disk.restore_snapshot(machines_[1].disk.take_snapshot());
  isolate_manager(0);
  for (int start_count = 0; start_count < 2; ++start_count) {
    if (start_count > 0) machines_[2].kill();
    start_manager(2);
    ASSERT_FALSE(wait_for_leader({1, 2}));
  }
  world_.get_network().heal_partitions();
  ASSERT_TRUE(wait_for_leader({0, 1, 2}));
  ASSERT_TRUE(set_size(leader_index_, 2));
  world_.run_for(1s);
  machines_[0].kill();
  ASSERT_TRUE(wait_for_leader({1, 2}));
  EXPECT_EQ(get_size(), 2);
}

SAFETY_RULE_TEST_F(ConsensusTest, OnlyTheLastAdmittedDirectoryCompletesAMajority,
                   SafetyRule::kManagerGenerations) {
  start_all();
  const auto swap_directory = [&](const SimulatedDisk::Snapshot& directory) {
    machines_[2].kill();
    SimulatedDisk::Snapshot previous = machines_[2].disk.take_snapshot();
    machines_[2].disk.restore_snapshot(directory);
    start_manager(2);
    world_.run_for(3s);
    return previous;
  };
  const SimulatedDisk::Snapshot rebuilt_directory = swap_directory(swap_directory({}));
  ASSERT_TRUE(machines_[0].manager->get_cluster_status().lagging_managers.empty());
  isolate_manager(0);
  swap_directory(rebuilt_directory);
  EXPECT_FALSE(wait_for_leader({1, 2}));
}

TEST_F(ConsensusTest, AddedManagersJoinTheRunningOneAndNeverLeadWithoutIt) {
  ClusterConfig old_config = config_;
  old_config.managers.resize(1);
  start_manager(0, old_config);
  ASSERT_TRUE(wait_for_leader({0}));
  isolate_manager(0);
  for (const size_t index : {1, 2}) start_manager(index);
  EXPECT_FALSE(wait_for_leader({1, 2}));
  ASSERT_TRUE(set_size(0, 2));

  world_.get_network().heal_partitions();
  world_.run_for(5s);
  machines_[0].kill();
  ASSERT_TRUE(wait_for_leader({1, 2}));
  EXPECT_EQ(get_size(), 2);
  isolate_manager(0);
  start_manager(0, old_config);
  EXPECT_FALSE(wait_for_leader({0}));
}

SAFETY_RULE_TEST_F(ConsensusTest, VoteCountsOnlyOnceItIsStored, SafetyRule::kStoredPromises) {
  start_all();
  // Manager 1 wins the next election, and the vote of manager 2 is lost with its power.
  machines_[2].disk.set_stalled(true);
  machines_[0].kill();
  for (int count = 0; count < 3; ++count) {
    world_.run_for(3s);
    world_.get_network().reset_connections(machines_[1].address);
  }
  world_.run_for(3s);
  machines_[1].process->freeze();
  isolate_manager(1);
  machines_[2].lose_power();
  machines_[2].disk.set_stalled(false);
  for (const size_t index : {0, 2}) start_manager(index);
  ASSERT_TRUE(wait_for_leader({0, 2}));
  ASSERT_TRUE(set_size(leader_index_, 2));
  machines_[leader_index_].kill();
  machines_[1].process->resume();
  world_.get_network().heal_partitions();
  // A resumed leader reports its former role and state until it is deposed.
  ASSERT_TRUE(world_.run_until([&] { return !machines_[1].is_leader(); }, 10s));
  ASSERT_TRUE(wait_for_leader({0, 1, 2}));
  EXPECT_EQ(get_size(), 2);
}

// The parameter is the time from the end of the voter's disk stall to its power loss, in us.
class StoredPromiseTest : public ConsensusTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Delays, StoredPromiseTest, testing::Range(0, 3000, 100));

TEST_P(StoredPromiseTest, RestartedVoterKeepsItsPromise) {
  start_all();
  machines_[2].disk.set_stalled(true);
  machines_[0].kill();
  for (int count = 0; count < 3; ++count) {
    world_.run_for(3s);
    world_.get_network().reset_connections(machines_[1].address);
  }
  world_.run_for(3s);
  machines_[2].disk.set_stalled(false);
  world_.run_for(GetParam() * 1us);
  machines_[1].process->freeze();
  isolate_manager(1);
  machines_[2].lose_power();
  for (const size_t index : {0, 2}) start_manager(index);
  ASSERT_TRUE(wait_for_leader({0, 2}));
  ASSERT_TRUE(set_size(leader_index_, 2));
  machines_[leader_index_].kill();
  machines_[1].process->resume();
  world_.get_network().heal_partitions();
  // It may have been frozen just before it learns that its first write is stored.
  world_.run_for(1ms);
  // A resumed leader reports its former role and state until it is deposed.
  ASSERT_TRUE(world_.run_until([&] { return !machines_[1].is_leader(); }, 10s));
  ASSERT_TRUE(wait_for_leader({0, 1, 2}));
  EXPECT_EQ(get_size(), 2);
}

TEST_F(ConsensusTest, ReplacedManagerDoesNotCountTowardItsOwnMove) {
  start_all();
  const ClusterConfig config = plan_move(1);
  machines_[1].kill();
  world_.run_for(1s);
  machines_[2].disk.set_stalled(true);
  EXPECT_FALSE(set_managers(0, config));
  start_manager(1);
  world_.run_for(1s);
  EXPECT_FALSE(set_managers(0, config));
  machines_[2].disk.set_stalled(false);
  world_.run_for(5s);
  EXPECT_TRUE(set_managers(0, config));
}

TEST_F(ConsensusTest, TermOfAFormerListDisplacesNoLaterChange) {
  start_all();
  isolate_manager(0);
  for (int count = 0; count < 5; ++count) {
    world_.run_for(3s);
    world_.get_network().reset_connections(machines_[1].address);
  }
  for (const size_t index : {1, 2}) machines_[index].kill();
  const ClusterConfig config = plan_move(1);
  start_manager(3, config);
  ASSERT_TRUE(wait_for_leader({0, 3}));
  ASSERT_TRUE(set_size(leader_index_, 2));
  machines_[leader_index_].kill();
  world_.get_network().heal_partitions();
  start_manager(2, config);
  ASSERT_TRUE(wait_for_leader({0, 2, 3}));
  EXPECT_EQ(get_size(), 2);
}

TEST_F(ConsensusTest, LateManagerRestoresAChangeThatTheLeaderLacks) {
  start_all();
  const SimulatedDisk::Snapshot old_disk = machines_[1].disk.take_snapshot();
  isolate_manager(2);
  ASSERT_TRUE(set_size(0, 2));
  for (const size_t index : {0, 1, 2}) machines_[index].lose_power();
  machines_[1].disk.restore_snapshot(old_disk);
  world_.get_network().heal_partitions();
  for (const size_t index : {1, 2}) start_manager(index);
  ASSERT_TRUE(wait_for_leader({1, 2}));
  ASSERT_EQ(get_size(), 1);
  start_manager(0);
  world_.run_for(5s);
  ASSERT_TRUE(wait_for_leader({0, 1, 2}));
  EXPECT_EQ(get_size(), 2);
}

TEST_F(ConsensusTest, MinorityApprovesNoMoveButJoinsAListThatReplicasConfirm) {
  start_all();
  isolate_manager(0);
  world_.run_for(1s);
  const ClusterConfig config = plan_move(1);
  EXPECT_FALSE(set_managers(0, config));
  for (const size_t index : {1, 2}) machines_[index].kill();
  start_manager(3, config);
  EXPECT_TRUE(wait_for_leader({0, 3}));
}

TEST_F(ConsensusTest, MoveOfARunningManagerOrFromAnOutdatedListIsRefused) {
  start_all();
  const ClusterConfig config = plan_move(1);
  EXPECT_FALSE(set_managers(0, config));
  machines_[1].kill();
  world_.run_for(1s);
  ASSERT_TRUE(set_managers(0, config));
  start_manager(3, config);
  world_.run_for(5s);
  machines_[2].kill();
  world_.run_for(1s);
  ASSERT_TRUE(wait_for_leader({0, 3}));
  EXPECT_FALSE(set_managers(leader_index_, plan_move(2)));
}

TEST_F(ConsensusTest, MoveThatIsInterruptedByAPowerLossIsCompletedOrRepeated) {
  start_all();
  ASSERT_TRUE(set_size(0, 2));
  machines_[1].kill();
  for (Duration delay = 0us; delay < 3ms; delay += 100us) {
    world_.run_for(1s);
    const ClusterConfig config = plan_move(1);
    world_.schedule_task(delay, [this, index = leader_index_] {
      machines_[index].lose_power();
      start_manager(index);
    });
    set_managers(leader_index_, config);
    world_.run_for(5s);
    ASSERT_TRUE(wait_for_leader({0, 2}));
    ASSERT_TRUE(set_managers(leader_index_, config));
    world_.run_for(1s);
    ASSERT_TRUE(wait_for_leader({0, 2}));
    EXPECT_EQ(get_size(), 2);
    EXPECT_EQ(get_status().lagging_managers, std::vector{config.managers[1].address});
  }
}

TEST_F(ConsensusTest, RestartWithAnOutdatedFileKeepsTheStoredList) {
  start_all();
  machines_[0].kill();
  isolate_manager(0);
  config_.managers.resize(1);
  start_manager(0);
  EXPECT_FALSE(wait_for_leader({0}));
}

TEST_F(ConsensusTest, AddedManagersGetNoStateBeforeTheFirstHasStoredTheList) {
  ClusterConfig old_config = config_;
  old_config.managers.resize(1);
  start_manager(0, old_config);
  ASSERT_TRUE(wait_for_leader({0}));
  machines_[0].disk.set_stalled(true);
  for (const size_t index : {1, 2}) start_manager(index);
  world_.run_for(5s);
  machines_[0].lose_power();
  machines_[0].disk.set_stalled(false);
  isolate_manager(0);
  start_manager(0, old_config);
  world_.run_for(5s);
  EXPECT_EQ(std::ranges::count_if(machines_, &ManagerMachine::is_leader), 1);
}

TEST_F(ConsensusTest, FileThatSharesNoMajorityWithTheStoredListIsIgnored) {
  start_all();
  config_ = plan_move(1);
  config_ = plan_move(2);
  // As in the file of a second add-managers.
  for (ManagerConfig& manager : config_.managers) manager.former_addresses.clear();
  machines_[0].kill();
  for (const size_t index : {0, 3, 4}) start_manager(index);
  world_.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(machines_, &ManagerMachine::is_leader), 1);
}

TEST_F(ConsensusTest, FileOfAnOverlappingAdditionIsIgnored) {
  start_all();
  config_ = plan_move(2);
  config_.managers[2].former_addresses.clear();
  machines_[0].kill();
  start_partitioned_managers({0, 3});
  world_.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(machines_, &ManagerMachine::is_leader), 1);
}

TEST_F(ConsensusTest, FileOfALargerAdditionIsIgnored) {
  start_all();
  for (const char* address : {"fourth:1", "fifth:1"}) {
    config_.managers.push_back({machines_.emplace_back(world_, address).address});
  }
  machines_[0].kill();
  start_partitioned_managers({0, 3, 4});
  world_.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(machines_, &ManagerMachine::is_leader), 1);
}

TEST_F(ConsensusTest, ManagerFromBeforeTwoMovesJoinsTwoEmptyManagers) {
  start_all();
  for (ManagerMachine& machine : machines_) machine.kill();
  config_ = plan_move(1);
  config_ = plan_move(2);
  for (const size_t index : {0, 3, 4}) start_manager(index);
  EXPECT_TRUE(wait_for_leader({0, 3, 4}));
}

TEST_F(ConsensusTest, OverrideOfVersion1IsIgnoredIfTheFileHasChanged) {
  using Addresses = std::vector<std::string>;
  {
    SimulatedProcess process(world_, machines_[2].address);
    const std::unique_ptr<Disk> mount = machines_[2].disk.mount(process);
    const std::unique_ptr<StateStore> store = create_file_state_store(process, *mount);
    const Bytes value =
        encode(Addresses{"first:1", "old:1", "third:1"}, Addresses{"moved:1", "old:1", "third:1"});
    store->compare_and_swap(0, {{"managers", value}},
                            [](const StatusOr<uint64_t>& version) { EXPECT_TRUE(version.ok()); });
    world_.run_for(1s);
  }
  for (const size_t index : {0, 1, 2}) start_manager(index);
  world_.run_for(5s);
  ASSERT_TRUE(wait_for_leader({0, 1, 2}));
  EXPECT_TRUE(get_status().lagging_managers.empty());
}

TEST_F(ConsensusTest, ManagerWhoseDiskFailsIsReported) {
  start_all();
  for (const size_t index : {0, 1}) {
    machines_[index].disk.set_sync_failure(true);
    ASSERT_TRUE(set_size(0, 2 + index));
    world_.run_for(1s);
    EXPECT_EQ(get_status().lagging_managers, std::vector{machines_[index].address});
    machines_[index].disk.set_sync_failure(false);
    world_.run_for(1s);
    EXPECT_TRUE(get_status().lagging_managers.empty());
  }
}

TEST_F(ConsensusTest, DirectoryOfAnotherClusterIsRefused) {
  start_all();
  machines_[1].kill();
  ++config_.cluster_id;
  start_manager(1);
  world_.run_for(1s);
  EXPECT_EQ(machines_[1].fatal_error.code(), StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace minitx
