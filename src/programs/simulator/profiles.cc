#include "simulator/profiles.h"

#include <utility>

#include "control/administration_messages.h"
#include "protocol/transaction_messages.h"

namespace minitx::simulator {
namespace {

using enum FaultKind;

// Nearly every minitransaction conflicts with the others, on several nodes.
void concentrate_workload(Scenario& scenario, Random& random) {
  scenario.node_count = random.draw_choice({2, 2, 3});
  scenario.client_count = 4;
  scenario.register_count = 2;
  scenario.mix.multi_node_probability = 0.9;
  scenario.mix.max_access_count = 3;
  scenario.settings.max_queued_request_bytes = Settings().max_queued_request_bytes;
  scenario.fault_count = 16;
}

// S1 to S5: coordinators, resolvers and recovery race for the outcome of one attempt.
void stress_resolution(Scenario& scenario, Random& random) {
  concentrate_workload(scenario, random);
  scenario.replica_count = random.draw_choice({1, 1, 1, 3});
  scenario.mix.read_only_probability = 0.05;
  scenario.mix.short_timeout_probability = random.draw_choice({0.1, 0.5});
  scenario.network.spike_probability = random.draw_choice({0.02, 0.1});
  scenario.network.spike_delay = {200us, 5ms};
  scenario.max_fault_duration = 30ms;
  scenario.fault_kinds = {kCrashReplica, kCrashReplica, kCrashReplica,     kLoseLogTail,
                          kPauseClient,  kCutLink,      kResetConnections, kResetConnections};
  scenario.trigger_message_types = {Query::kType, Query::kType, Decision::kType, Reply::kType};
}

// S6: a read loses its locks on one node while its prepare to another is delayed.
void stress_read_locks(Scenario& scenario, Random& random) {
  concentrate_workload(scenario, random);
  scenario.replica_count = random.draw_choice({1, 1, 1, 3});
  scenario.mix.access_kinds = {AccessKind::kWrite};
  scenario.mix.read_only_probability = 0.2;
  scenario.mix.short_timeout_probability = 0;
  scenario.reader_probability = 0.5;
  scenario.burst_operation_count = 40;
  scenario.network.delay = {10us, 100us};
  scenario.network.spike_probability = 0.03;
  scenario.network.spike_delay = {1ms, 20ms};
  scenario.disk.sync_latency = {50us, 200us};
  scenario.max_fault_duration = 10ms;
  scenario.fault_kinds = {kResetConnections, kResetConnections, kCrashReplica, kRestartReplica};
  scenario.trigger_message_types = {Reply::kType};
}

// S7 to S11: log tails are lost, and some processes learn of it only from their peers.
void stress_rollback(Scenario& scenario, Random& random) {
  concentrate_workload(scenario, random);
  scenario.node_count = random.draw_choice({2, 3, 3});
  scenario.replica_count = random.draw_choice({1, 1, 3});
  scenario.register_count = random.draw_choice({2, 8});
  scenario.mix.multi_node_probability = 0.5;
  scenario.mix.early_probability = 0.9;
  scenario.disk.sync_latency = {3ms, 10ms};
  scenario.max_fault_duration = random.draw_choice<Duration>({30ms, 30ms, 800ms});
  scenario.fault_kinds = {kLoseLogTail, kLoseLogTail, kCrashNode, kCutManagers};
}

// S12 and S13: a deposed primary still has clients.
void stress_deposed_primary(Scenario& scenario, Random& random) {
  scenario.node_count = random.draw_choice({1, 1, 2});
  scenario.replica_count = 3;
  scenario.client_count = 4;
  scenario.reader_probability = 0.5;
  scenario.background_interval = {5ms, 60ms};
  scenario.fault_count = 4;
  scenario.max_fault_duration = 1200ms;
  scenario.fault_kinds = {kIsolatePrimary, kIsolatePrimary, kIsolatePrimary, kPauseReplica};
}

// S13 with the default settings: the clock of a deposed primary has not advanced.
void stress_stopped_clocks(Scenario& scenario, Random& random) {
  stress_deposed_primary(scenario, random);
  scenario.fault_kinds = {kFreezePrimary, kFreezePrimary, kFreezePrimary, kPauseReplica};
  if (random.draw_chance(0.5)) add_proxies(scenario, random);
}

// Machines stop gracefully, one after another, while the last one may still catch up.
void stress_rolling_restart(Scenario& scenario, Random& random) {
  scenario.node_count = random.draw_choice({1, 2, 3});
  scenario.replica_count = random.draw_choice({3, 3, 3, 5});
  scenario.fault_count = 6;
  scenario.max_fault_duration = 400ms;
  scenario.fault_kinds = {kRestartMachine, kRestartMachine, kRestartMachine, kRestartReplica};
}

// S13 and S14: elections overlap with each other, with restarts and with lost disks.
void stress_elections(Scenario& scenario, Random& random) {
  scenario.node_count = random.draw_choice({1, 1, 2});
  scenario.replica_count = random.draw_choice({3, 3, 3, 3, 3, 3, 2, 4, 5});
  scenario.fault_count = 24;
  scenario.burst_operation_count = 10;
  scenario.max_fault_duration = random.draw_choice<Duration>({100ms, 600ms});
  scenario.fault_kinds = {kCrashReplica,   kCrashReplica, kCrashNode,     kPauseReplica,
                          kIsolateHost,    kCutLink,      kSplitNetwork,  kStallDisk,
                          kEmptyDisk,      kOldDisk,      kOldDisk,       kCrashManager,
                          kReplaceReplica, kPauseManager, kRestartReplica};
}

// S14: whole nodes return with old disks, between other restarts and failovers.
void stress_old_disks(Scenario& scenario, Random& random) {
  scenario.node_count = random.draw_choice({2, 2, 3, 5});
  scenario.mix.multi_node_probability = random.draw_choice({0.5, 0.9});
  scenario.fault_count = 4;
  scenario.fault_kinds = {kRevertNode,   kRevertNode, kRevertNode,
                          kCrashReplica, kCrashNode,  kCrashManager};
}

// The restart rule, `resume` and `salvage`: several disks of a node are missing or old at once.
void stress_disk_loss(Scenario& scenario, Random& random) {
  concentrate_workload(scenario, random);
  scenario.node_count = random.draw_choice({1, 1, 2, 3});
  scenario.replica_count = random.draw_choice({1, 2, 3, 3, 3, 3, 3, 4, 4, 5});
  scenario.register_count = random.draw_choice({2, 32});
  scenario.mix.multi_node_probability = random.draw_choice({0.1, 0.5, 0.9});
  scenario.mix.read_only_probability = 0.05;
  scenario.backup_interval.reset();
  scenario.fault_count = 3;
  scenario.max_fault_duration = 300ms;
  scenario.fault_kinds = {kLoseDisks, kLoseDisks,    kLoseDisks,
                          kLoseDisks, kCrashReplica, kLoseLogTail};
}

// S16: two histories have used the same ballots.
void stress_diverged_history(Scenario& scenario, Random& random) {
  stress_disk_loss(scenario, random);
  scenario.replica_count = 3;
  if (std::exchange(scenario.uses_shared_store, false)) scenario.manager_count = 3;
  scenario.fault_count = 2;
  scenario.fault_kinds = {kDivergeHistory, kDivergeHistory, kCrashReplica};
}

// Crashes hit checkpoints, recovery and copies, while disk operations overtake each other.
void stress_checkpoints(Scenario& scenario, Random& random) {
  scenario.node_count = random.draw_choice({1, 2});
  StorageOptions& storage = scenario.replica.storage;
  storage.min_checkpoint_log_bytes = storage.max_checkpoint_log_bytes = kDiskBlockBytes;
  scenario.mix.early_probability = 0.9;
  scenario.mix.read_only_probability = 0.05;
  scenario.disk.sync_latency = {50us, 500us};
  // Otherwise the tail file has nearly every record that a checkpoint overtakes.
  scenario.disk.submission_latency = random.draw_choice<Duration>({10us, 30ms});
  scenario.replica_count = random.draw_choice({1, 1, 3});
  storage.step_bytes = kDiskBlockBytes;
  storage.max_unsynced_bytes = StorageOptions().max_unsynced_bytes;
  scenario.max_pipeline_depth = 4;
  scenario.background_interval = {2ms, 30ms};
  scenario.disk.spike_probability = 0.08;
  scenario.disk.spike_latency = {5ms, 30ms};
  scenario.fault_count = 16;
  scenario.max_fault_duration = 30ms;
  scenario.fault_kinds = {kCrashReplica, kCrashReplica, kCrashNode, kCrashNode,
                          kCrashNode,    kFailSync,     kFillDisk,  kFlipBit};
}

// Cuts fall between votes and their revocations, and among failovers and rollbacks.
void stress_backup(Scenario& scenario, Random& random) {
  concentrate_workload(scenario, random);
  scenario.register_count = random.draw_choice({2, 32, 32});
  scenario.mix.read_only_probability = 0.05;
  scenario.mix.short_timeout_probability = 0.5;
  scenario.background_interval = {1ms, 30ms};
  scenario.backup_interval = {1ms, 30ms};
  scenario.disk.sync_latency = random.draw_choice<DurationRange>({{100us, 2ms}, {3ms, 10ms}});
  scenario.fault_count = 8;
  scenario.max_fault_duration = random.draw_choice<Duration>({30ms, 30ms, 300ms});
  scenario.fault_kinds = {kCrashReplica, kCrashNode,   kLoseLogTail, kLoseLogTail,     kCutLink,
                          kCutManagers,  kPauseClient, kCrashClient, kResetConnections};
  scenario.trigger_message_types = {AppendMarker::kType, AppendMarker::kType, Query::kType};
}

// The membership changes while clients know only the former address of the manager.
void stress_membership(Scenario& scenario, Random& random) {
  if (!scenario.uses_shared_store) scenario.manager_count = random.draw_choice({1, 1, 3});
  scenario.fault_kinds = {kMoveManager, kMoveManager,    kEnlargeNode,
                          kEnlargeNode, kReplaceReplica, kReplaceReplica,
                          kCutManagers, kCrashReplica,   kPauseClient};
}

// I2: undecided and withdrawn replacements, and two machines at one address, among restarts.
void stress_voters(Scenario& scenario, Random& random) {
  scenario.node_count = random.draw_choice({1, 1, 2});
  scenario.replica_count = random.draw_choice({3, 3, 3, 5});
  scenario.replica.exclusion_delay = random.draw_choice<Duration>({20ms, 200ms});
  scenario.fault_count = 8;
  scenario.fault_kinds = {kStallReplacement, kDuplicateReplica, kDuplicateReplica, kCrashReplica,
                          kCrashCluster,     kCrashManager,     kIsolateHost};
}

// The managers lose their state, after membership changes and among restarts in any order.
void stress_manager_state(Scenario& scenario, Random& random) {
  scenario.node_count = random.draw_choice({1, 2, 2, 3});
  scenario.has_added_node = scenario.node_count > 1 && random.draw_chance(0.5);
  scenario.backup_interval.reset();
  scenario.mix.early_probability = random.draw_choice({0.5, 0.9});
  scenario.fault_count = 8;
  scenario.fault_kinds = {kOldManagerState, kOldManagerState, kOldManagerState,
                          kRevertMachine,   kEnlargeNode,     kReplaceReplica,
                          kLoseLogTail,     kCutManagers,     kForgetChange};
}

// The managers' own elections overlap with failovers, partitions and the loss of their disks.
void stress_consensus(Scenario& scenario, Random& random) {
  scenario.uses_shared_store = false;
  scenario.manager_count = random.draw_choice({3, 3, 3, 5});
  scenario.node_count = random.draw_choice({1, 2});
  scenario.fault_count = 24;
  scenario.burst_operation_count = 10;
  scenario.fault_kinds = {kCrashManager, kCrashManager, kPauseManager,   kOldManagerDisk,
                          kCrashReplica, kCrashNode,    kIsolatePrimary, kSplitNetwork,
                          kIsolateHost,  kCutLink,      kFailSync,       kOldManagerDisk,
                          kEnlargeNode,  kOldDisk,      kReplaceReplica, kResetConnections};
}

// Dependency vectors exceed the limit of 64 points.
void stress_many_nodes(Scenario& scenario, Random& /*random*/) {
  scenario.node_count = 72;
  scenario.replica_count = 1;
  scenario.register_count = 32;
  scenario.mix.access_kinds = {AccessKind::kRead, AccessKind::kWrite, AccessKind::kAdd};
  scenario.mix.max_access_count = 400;
  scenario.mix.multi_node_probability = 0.3;
  scenario.mix.early_probability = 0.9;
  scenario.disk.sync_latency = {3ms, 10ms};
  scenario.settings.max_queued_request_bytes = Settings().max_queued_request_bytes;
  scenario.fault_count = 3;
  scenario.burst_operation_count = 10;
  scenario.max_fault_duration = 30ms;
}

// Proxies fail repeatedly, while connections move between them and direct routes.
void stress_proxies(Scenario& scenario, Random& random) {
  scenario.client_count = 4;
  scenario.fault_count = 12;
  scenario.fault_kinds = {kFailProxy, kFailProxy,   kFailProxy,        kCrashReplica,
                          kCutLink,   kLoseLogTail, kResetConnections, kPauseClient};
  add_proxies(scenario, random);
}

// Power fails while only the host journals have the last records, and no witness knows of them.
void stress_host_journals(Scenario& scenario, Random& random) {
  scenario.node_count = 1;
  scenario.replica_count = 3;
  scenario.client_count = 2;
  scenario.fault_count = 12;
  scenario.fault_kinds = {kLoseLogTail, kLoseLogTail, kCrashClient, kPauseClient};
  add_proxies(scenario, random);
  scenario.proxies->missing_probability = 0;
  scenario.proxies->journal.max_hold_time = 1s;
}

}  // namespace

void add_proxies(Scenario& scenario, Random& random) {
  ProxyScenario& proxies = scenario.proxies.emplace();
  proxies.missing_probability = random.draw_choice({0.0, 0.0, 0.3});
  proxies.min_local_client_count = random.draw_choice({0, 100});
  if (random.draw_chance(0.5)) proxies.timeouts.ping_interval = 50ms;
  proxies.search_interval = random.draw_choice<Duration>({100ms, 2s});
  proxies.journal.ring_bytes = random.draw_choice<uint64_t>({16, 64, 256}) * kDiskBlockBytes;
  proxies.journal.max_hold_time = random.draw_choice<Duration>({5ms, 60ms, 60ms, 1s});
  scenario.fault_kinds.insert(scenario.fault_kinds.end(), scenario.fault_kinds.size() / 4 + 1,
                              kFailProxy);
}

const std::map<std::string, Profile>& get_profiles() {
  static const std::map<std::string, Profile> profiles = {
      {"checkpoints", stress_checkpoints},
      {"deposed_primary", stress_deposed_primary},
      {"elections", stress_elections},
      {"read_locks", stress_read_locks},
      {"resolution", stress_resolution},
      {"rollback", stress_rollback},
      {"old_disks", stress_old_disks},
      {"many_nodes", stress_many_nodes},
      {"consensus", stress_consensus},
      {"manager_state", stress_manager_state},
      {"membership", stress_membership},
      {"stopped_clocks", stress_stopped_clocks},
      {"rolling_restart", stress_rolling_restart},
      {"proxies", stress_proxies},
      {"host_journals", stress_host_journals},
      {"backup", stress_backup},
      {"disk_loss", stress_disk_loss},
      {"diverged_history", stress_diverged_history},
      {"voters", stress_voters},
  };
  return profiles;
}

Profile draw_profile(Random& random) {
  if (random.draw_chance(0.4)) return nullptr;
  const Profile profile = random.draw_element(get_profiles()).second;
  // One such seed costs as much as dozens of others.
  return profile != stress_many_nodes || random.draw_chance(0.02) ? profile : nullptr;
}

}  // namespace minitx::simulator
