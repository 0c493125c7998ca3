// A node keeps committing while a connected majority of its replicas can serve.
#include "replica/replication_messages.h"
#include "unit/known_bugs.h"
#include "unit/replica/test_cluster.h"

namespace minitx {
namespace {

class ElectionLivenessTest : public TestCluster {
 protected:
  void partition_machines(const TestMachine& first, const TestMachine& second) {
    world_.get_network().partition_hosts(first.address, second.address);
  }

  void cut_manager_links(const TestMachine& replica) {
    for (const TestMachine& machine : machines_) {
      if (!machine.node_id) partition_machines(machine, replica);
    }
  }

  // Returns when the failback delay begins.
  void restart_first_replica() {
    get_replica(0).kill();
    increment_counter();
    start_machine(get_replica(0));
    wait_until_healthy();
    ASSERT_TRUE(get_replica(1).get_status().is_serving);
  }

  // Returns whether an update commits once elections and failbacks have had kTimeout to finish.
  bool commits_after_timeout() {
    world_.run_for(kTimeout);
    return execute(Minitransaction().add(0, 0, 1)).committed;
  }
};

TEST_F(ElectionLivenessTest, PrimaryWithAStalledDiskServesWithoutAManager) {
  start_cluster(3);
  get_manager().kill();
  increment_counter();
  get_replica(0).disk.stall_for(2 * replica_options_.disk_stall_timeout);
  increment_counter();
  EXPECT_TRUE(commits_after_timeout());
}

TEST_F(ElectionLivenessTest, PrimaryWithAStalledDiskAndNoManagerLinkIsReplaced) {
  start_cluster(3);
  partition_machines(get_manager(), get_replica(0));
  get_replica(0).disk.stall_for(2 * kTimeout);
  increment_counter();
  world_.run_for(manager_options_.replica_timeout);
  EXPECT_TRUE(get_replica(1).get_status().is_serving);
}

TEST_F(ElectionLivenessTest, OnlyALongStallOfThePrimaryRestartsACopy) {
  replica_options_.catch_up_bytes_per_second = 16 << 10;
  start_cluster(3);
  get_replica(2).kill();
  write_bulk_data();
  start_machine(get_replica(2));
  wait_until([&] { return get_replica(2).get_status().copied_bytes > 0; });
  get_replica(0).disk.stall_for(2s);
  increment_counter();
  EXPECT_EQ(get_node_status().ballot, 1);
  get_replica(0).disk.stall_for(kTimeout);
  execute(Minitransaction().add(0, 0, 1), {.timeout = 10s});
  EXPECT_EQ(get_replica(1).get_status().role, ReplicaRole::kPrimary);
}

class StalledCopyTest : public ElectionLivenessTest {
 protected:
  // Replica 2 stays a voter, but needs a copy.
  StalledCopyTest() {
    start_cluster(3);
    partition_machines(get_replica(0), get_replica(2));
    world_.run_for(5s);
    write_bulk_data();
    world_.run_for(5s);
  }

  void expect_commit_after_stall() {
    get_replica(0).disk.set_stalled(true);
    world_.get_network().heal_partitions();
    EXPECT_TRUE(commits_after_timeout());
  }
};

TEST_F(StalledCopyTest, PrimaryHandsOverToAFollowerWithTheWholeLog) {
  get_replica(2).kill();
  start_machine(get_replica(2));
  expect_commit_after_stall();
}

TEST_F(StalledCopyTest, PrimaryHandsOverToAMajorityOfLaggingVoters) {
  get_replica(1).process->pause();
  world_.get_network().reset_connections(get_replica(1).address);
  coordinator_->execute(session_id_, Minitransaction().write(0, 8, Bytes(60 << 10, 'x')), {},
                        [](const auto&) {});
  world_.run_for(100ms);
  get_replica(0).disk.set_stalled(true);
  // Two replicas without a primary would start an election by themselves.
  world_.get_network().heal_partitions();
  world_.run_for(1s);
  get_replica(1).process->resume();
  expect_commit_after_stall();
}

TEST_F(ElectionLivenessTest, PrimaryServesWhileTheBallotOfAFailbackIsNotStored) {
  start_cluster(3, 1, /*manager_count=*/3);
  restart_first_replica();
  stall_manager_disks(3 * kTimeout);
  EXPECT_TRUE(commits_after_timeout());
  for (TestMachine& machine : machines_) {
    if (!machine.node_id) machine.kill();
  }
  EXPECT_TRUE(commits_after_timeout());
}

TEST_F(ElectionLivenessTest, StoppingPrimaryServesUntilTheNextBallotIsStored) {
  start_cluster(3);
  get_manager().disk.stall_for(2s);
  const auto has_successor = std::make_shared<std::optional<bool>>();
  get_replica(0).replica->stop([this, has_successor] {
    *has_successor =
        get_replica(1).get_status().is_serving || get_replica(2).get_status().is_serving;
  });
  world_.run_for(1s);
  EXPECT_TRUE(get_replica(0).get_status().is_serving);
  get_manager().kill();
  start_machine(get_manager());
  wait_until([&] { return has_successor->has_value(); });
  EXPECT_EQ(*has_successor, true);
}

TEST_F(ElectionLivenessTest, StoppingManagerFinishesAFailbackWhoseBallotIsBeingStored) {
  start_cluster(3, 1, /*manager_count=*/3);
  restart_first_replica();
  world_.run_for(manager_options_.failback_delay - 1s);
  stall_manager_disks(3s);
  world_.run_for(2s);
  stop_gracefully(get_manager());
  EXPECT_TRUE(get_replica(0).get_status().is_serving);
}

TEST_F(ElectionLivenessTest, LinksThatBreakJustBeforeAFailbackPreventIt) {
  start_cluster(5, 1, /*manager_count=*/3);
  restart_first_replica();
  world_.run_for(manager_options_.failback_delay - 100ms);
  for (const size_t index : {2, 3, 4}) cut_manager_links(get_replica(index));
  EXPECT_TRUE(commits_after_timeout());
  world_.get_network().heal_partitions();
  wait_until([&] { return get_replica(0).get_status().is_serving; });
}

TEST_F(ElectionLivenessTest, ManagerWithoutAQuorumStartsNoFailback) {
  start_cluster(5, 1, /*manager_count=*/3);
  get_replica(0).kill();
  increment_counter();
  ASSERT_TRUE(get_replica(1).get_status().is_serving);
  for (const size_t index : {2, 3, 4}) cut_manager_links(get_replica(index));
  ASSERT_TRUE(commits_after_timeout());
  start_machine(get_replica(0));
  EXPECT_TRUE(commits_after_timeout());
}

// Without a ManagerProof, the restarted replica gets no ballot beside the absent one.
TEST_F(ElectionLivenessTest, OnlyNodeWaitsUntilItsNewPrimaryRegainsItsManagerLink) {
  start_cluster(3);
  increment_counter();
  get_replica(0).kill();
  const auto is_primary = [](const TestMachine& machine) {
    return machine.get_status().role == ReplicaRole::kPrimary;
  };
  wait_until([&] { return std::ranges::any_of(machines_, is_primary); });
  partition_machines(get_manager(), *std::ranges::find_if(machines_, is_primary));
  start_machine(get_replica(0));
  world_.run_for(kTimeout);
  EXPECT_EQ(get_node_status().wait_kind, WaitKind::kAbsentReplica) << get_node_status().wait_reason;
  world_.get_network().heal_partitions();
  increment_counter();
  EXPECT_EQ(read_counter(), 2);
}

class NewPrimaryTest : public ElectionLivenessTest,
                       public testing::WithParamInterface<ManagerProof> {
 protected:
  // At most one replica of node 1 then sends a periodic report within election_timeout.
  void wait_for_reports_of_second_node() {
    world_.run_for(3s);
    world_.get_network().add_observer([this](const MessageEvent& event) {
      if (event.source_host.starts_with("node1-") &&
          get_message_type(event.data) == Report::kType) {
        report_times_[event.source_host] = world_.get_time();
      }
    });
    const auto is_recent = [this](const auto& entry) {
      return world_.get_time() - entry.second < 350ms;
    };
    wait_until([&] { return std::ranges::count_if(report_times_, is_recent) >= 2; });
    world_.run_for(5ms);
  }

  std::map<std::string, WorldTime> report_times_;  // By address.
};
INSTANTIATE_TEST_SUITE_P(, NewPrimaryTest,
                         testing::Values(ManagerProof::kEtcd, ManagerProof::kSecondNode));

TEST_P(NewPrimaryTest, NewPrimaryThatLosesItsManagerLinkIsReplaced) {
  start_cluster(GetParam());
  if (GetParam() == ManagerProof::kSecondNode) wait_for_reports_of_second_node();
  get_replica(0).kill();
  wait_until([&] { return get_replica(1).get_status().role == ReplicaRole::kPrimary; });
  ASSERT_FALSE(get_replica(1).get_status().is_serving);
  partition_machines(get_manager(), get_replica(1));
  start_machine(get_replica(0));
  const bool has_rejoined =
      world_.run_until([&] { return is_voter(get_node_status().replicas[0]); }, kTimeout);
  EXPECT_TRUE(has_rejoined && commits_after_timeout());
  world_.get_network().heal_partitions();
  increment_counter();
}

TEST_P(NewPrimaryTest, RestartedFollowerRejoinsBesideASilentOne) {
  start_cluster(GetParam());
  increment_counter();
  get_replica(2).lose_power();
  get_replica(1).kill();
  start_machine(get_replica(1));
  EXPECT_TRUE(commits_after_timeout()) << get_node_status().wait_reason;
}

TEST_P(NewPrimaryTest, NewPrimaryThatMissesItsStoredFailureEntryIsReplaced) {
  start_cluster(GetParam());
  get_replica(0).kill();
  wait_until([&] { return get_replica(1).get_status().role == ReplicaRole::kPrimary; });
  world_.get_network().block_link(get_manager().address, get_replica(1).address);
  wait_until([&] { return get_failure_epoch() == config_.nodes.size() + 1; });
  start_machine(get_replica(0));
  EXPECT_TRUE(commits_after_timeout());
}

TEST_F(ElectionLivenessTest, ConnectedMajorityOfFiveReplicasGetsAPrimary) {
  start_cluster(5);
  increment_counter();
  for (const size_t minority_index : {0, 1}) {
    for (const size_t majority_index : {2, 3, 4}) {
      partition_machines(get_replica(minority_index), get_replica(majority_index));
    }
  }
  EXPECT_TRUE(commits_after_timeout());
}

TEST_F(ElectionLivenessTest, FailbacksToAReplicaThatFailsAsPrimaryBackOff) {
  start_cluster(3, 1, /*manager_count=*/3);
  Duration failback_delay{};
  for (int round = 0; round < 4; ++round) {
    // Replica 0 reaches its peers only as a follower, as if its host dropped large packets.
    for (const size_t index : {1, 2}) partition_machines(get_replica(0), get_replica(index));
    increment_counter();
    ASSERT_FALSE(get_replica(0).get_status().is_serving);
    world_.get_network().heal_partitions();
    const WorldTime start_time = world_.get_time();
    wait_until([&] { return get_replica(0).get_status().is_serving; });
    failback_delay = world_.get_time() - start_time;
  }
  EXPECT_GE(failback_delay, 2 * manager_options_.failback_delay);
  restart_first_replica();
  world_.run_for(manager_options_.failback_delay + 1s);
  EXPECT_TRUE(get_replica(0).get_status().is_serving);
}

// The parameters are the number of managers, and how many of them are down.
class FailbackCrashTest : public ElectionLivenessTest,
                          public testing::WithParamInterface<std::pair<size_t, size_t>> {};

TEST_P(FailbackCrashTest, NodeServesIfTheManagerCrashesAtAFailback) {
  const auto [manager_count, down_count] = GetParam();
  start_cluster(3, 1, manager_count);
  for (size_t index = 0; index < down_count; ++index) machines_[4 + index].kill();
  restart_first_replica();
  const bool has_resigned =
      world_.run_until([&] { return !get_replica(1).get_status().is_serving; }, kTimeout);
  EXPECT_EQ(has_resigned, manager_count > 2 * down_count + 1);
  get_manager().kill();
  EXPECT_TRUE(commits_after_timeout());
}

INSTANTIATE_TEST_SUITE_P(, FailbackCrashTest,
                         testing::Values(std::pair(1, 0), std::pair(3, 0), std::pair(3, 1),
                                         std::pair(5, 1), std::pair(5, 2)));

// Stands in for etcd, which every manager reaches.
class SharedStateStore final : public StateStore {
 public:
  SharedStateStore(Scheduler& scheduler, StoredState& state) : state_(state), timer_(scheduler) {}

  void load(LoadCallback callback) override {
    timer_.start_after(1ms, [this, callback = std::move(callback)]() mutable { callback(state_); });
  }
  void load_version(VersionCallback callback) override {
    load([callback = std::move(callback)](const StatusOr<StoredState>& state) mutable {
      callback(state->version);
    });
  }
  void compare_and_swap(uint64_t expected_version, StateValues changes,
                        VersionCallback callback) override {
    timer_.start_after(1ms, [=, this, callback = std::move(callback)]() mutable {
      if (state_.version != expected_version) {
        return callback(Status(StatusCode::kFailedPrecondition, "the version differs"));
      }
      for (const auto& [key, value] : changes) state_.values[key] = value;
      callback(++state_.version);
    });
  }

 private:
  StoredState& state_;
  Timer timer_;
};

// Each manager reaches one node, and node 1 then loses its primary.
TEST_F(ElectionLivenessTest, NodeThatReachesOnlyAStandbyOnEtcdFailsOver) {
  config_.etcd_endpoints = {"http://etcd:2379"};
  start_cluster(3, 2);
  get_manager().kill();
  StoredState state;
  const auto start_manager = [&](TestMachine& machine) {
    machine.process = std::make_unique<SimulatedProcess>(world_, machine.address);
    machine.store = std::make_unique<SharedStateStore>(*machine.process, state);
    machine.manager = std::make_unique<Manager>(config_, machine.address, 1, *machine.process,
                                                *machine.process, *machine.store, manager_options_);
    ASSERT_TRUE(machine.manager->start([](const Status&) {}).ok());
  };
  TestMachine& standby = add_machine("manager1:1", std::nullopt);
  config_.managers.push_back({standby.address});
  start_manager(get_manager());
  wait_until([&] { return get_manager().manager->is_leader(); });
  start_manager(standby);
  wait_until_healthy();
  world_.run_for(15s);
  ASSERT_TRUE(get_manager().manager->is_leader());
  for (size_t index = 0; index < 3; ++index) {
    world_.get_network().partition_hosts(get_replica(index, 0).address, standby.address);
    world_.get_network().partition_hosts(get_replica(index, 1).address, get_manager().address);
  }
  world_.get_network().partition_hosts(standby.address, get_manager().address);
  ASSERT_TRUE(get_replica(0, 1).get_status().is_serving);
  get_replica(0, 1).kill();
  const auto has_failed_over = [&] {
    return get_replica(1, 1).get_status().is_serving || get_replica(2, 1).get_status().is_serving;
  };
  const bool has_primary = world_.run_until(has_failed_over, 60s);
  EXPECT_KNOWN_BUG("ETCD4", EXPECT_TRUE(has_primary));
  get_manager().kill();
  wait_until(has_failed_over);
  standby.kill();
}

TEST_F(ElectionLivenessTest, NodeServesIfMostManagersCrashAtAFailback) {
  start_cluster(3, 1, /*manager_count=*/3);
  restart_first_replica();
  wait_until([&] { return !get_replica(1).get_status().is_serving; });
  const std::array managers = {&get_manager(), &machines_.back()};
  for (TestMachine* manager : managers) manager->kill();
  const bool has_committed = commits_after_timeout();
  EXPECT_KNOWN_BUG("KB21", EXPECT_TRUE(has_committed));
  for (TestMachine* manager : managers) start_machine(*manager);
  EXPECT_TRUE(commits_after_timeout());
}

TEST_F(ElectionLivenessTest, ElectionsBackOffIfEachPrimaryReachesItsFollowersOnlyBriefly) {
  start_cluster(3);
  world_.get_network().set_message_editor([](const MessageEvent& event) {
    const std::optional<Append> append = decode_message<Append>(event.data);
    // No record arrives, and a malformed second heartbeat ends each connection.
    if (append && append->kind == AppendKind::kBatch) return std::vector<Bytes>();
    const bool is_truncated = append && append->received_count > 1;
    return std::vector{Bytes(is_truncated ? event.data.substr(0, 1) : event.data)};
  });
  get_replica(0).kill();
  start_machine(get_replica(0));
  world_.run_for(kTimeout);
  EXPECT_LT(get_node_status().ballot, 15);
  EXPECT_GT(get_node_status().ballot, 5);
}

TEST_F(ElectionLivenessTest, FollowersLearnOfAnUpdateWithLargeReadsBeforeItRuns) {
  start_cluster(3);
  increment_counter();
  world_.run_for(1s);
  const auto announced_lsn = std::make_shared<std::optional<Lsn>>();
  world_.get_network().add_observer([this, announced_lsn](const MessageEvent& event) {
    const std::optional<Append> append = decode_message<Append>(event.data);
    if (event.is_delivery && append && append->extra_timeout > 0s && !*announced_lsn) {
      *announced_lsn = get_replica(0).get_status().last_lsn;
    }
  });
  Minitransaction update = Minitransaction().add(0, 0, 1);
  for (int count = 0; count < 8; ++count) update.read(0, 0, kNodeBytes);
  const Lsn previous_lsn = get_replica(0).get_status().last_lsn;
  ASSERT_TRUE(execute(update).committed);
  EXPECT_EQ(*announced_lsn, previous_lsn);
}

TEST_F(ElectionLivenessTest, PrimaryWithAStalledDiskAndOneFollowerIsReplaced) {
  start_cluster(3);
  partition_machines(get_replica(0), get_replica(1));
  world_.run_for(1s);
  get_replica(0).disk.stall_for(kTimeout);
  EXPECT_LT(increment_counter(), 2s);
}

TEST_F(ElectionLivenessTest, HandOverToFollowersWithABrokenLinkStopsNoNode) {
  start_cluster(3);
  partition_machines(get_replica(1), get_replica(2));
  get_replica(0).disk.stall_for(3 * kTimeout);
  increment_counter();
  EXPECT_TRUE(commits_after_timeout());
  world_.get_network().heal_partitions();
  world_.run_for(2 * replica_options_.follower_timeout);
  EXPECT_TRUE(get_replica(1).get_status().is_serving);
}

TEST_F(ElectionLivenessTest, StatusShowsAStalledPrimaryThatCannotHandOver) {
  replica_options_.storage.max_unsynced_bytes = 1 << 10;
  start_cluster(3);
  partition_machines(get_replica(1), get_replica(2));
  get_replica(0).disk.stall_for(kTimeout);
  ASSERT_TRUE(execute(Minitransaction().write(0, 8, Bytes(2 << 10, 'x'))).committed);
  const bool is_committed = execute(Minitransaction().add(0, 0, 1), {.timeout = 5s}).committed;
  const NodeStatus node = get_node_status();
  EXPECT_TRUE(node.replicas[1].problem.ends_with("the other followers"));
  EXPECT_EQ(node.is_available, is_committed);
  EXPECT_FALSE(node.needs_operator);
}

TEST_F(ElectionLivenessTest, NodeWithAStalledPrimaryIsAvailableWhileItCommits) {
  start_cluster(3);
  partition_machines(get_replica(1), get_replica(2));
  get_replica(0).disk.stall_for(kTimeout);
  increment_counter();
  world_.run_for(11s);
  increment_counter();
  ASSERT_TRUE(get_replica(0).get_status().is_serving);
  EXPECT_TRUE(get_node_status().is_available);
}

TEST_F(ElectionLivenessTest, NodeIsUnavailableWhileTheDisksOfAllFollowersStall) {
  start_cluster(3);
  for (const size_t index : {1, 2}) get_replica(index).disk.stall_for(15s);
  ASSERT_FALSE(execute(Minitransaction().add(0, 0, 1), {.timeout = 12s}).committed);
  EXPECT_FALSE(get_node_status().is_available);
  wait_until_healthy();
}

TEST_F(ElectionLivenessTest, FailbackOverABrokenLinkFromAStalledDiskStopsNoNode) {
  start_cluster(3, 1, /*manager_count=*/3);
  restart_first_replica();
  partition_machines(get_replica(0), get_replica(2));
  get_replica(1).disk.stall_for(3 * kTimeout);
  increment_counter();
  EXPECT_TRUE(commits_after_timeout());
}

TEST_F(ElectionLivenessTest, FirstStartNamesTheRemediesForItsBlankReplica) {
  std::string wait_reason;
  world_.get_network().partition_hosts("node0-0:1", "node0-1:1");
  world_.schedule_task(5s, [&] {
    wait_reason = get_node_status().wait_reason;
    world_.get_network().heal_partitions();
  });
  start_cluster(3);
  EXPECT_TRUE(wait_reason.ends_with("or replace it")) << wait_reason;
}

}  // namespace
}  // namespace minitx
