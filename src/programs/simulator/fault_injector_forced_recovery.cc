// Faults that only a forced recovery of kForcedNodeId ends.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/message_channel.h"
#include "simulator/fault_injector.h"

namespace minitx::simulator {
namespace {

constexpr Duration kPreconditionTimeout = 5s;
constexpr Duration kRecoveryTimeout = 30s;
constexpr Duration kCommandInterval = 100ms;
// Of a replica in a healthy cluster, behind the majority.
constexpr Duration kMaxSyncLag = 100ms;

using Snapshots = std::vector<SimulatedDisk::Snapshot>;

template <typename Hosts>
Snapshots take_snapshots(const Hosts& hosts) {
  Snapshots snapshots;
  snapshots.reserve(hosts.size());
  for (const auto& host : hosts) snapshots.push_back(host->get_disk().take_snapshot());
  return snapshots;
}

template <typename Hosts>
void restart_on_snapshots(const Hosts& hosts, const Snapshots& snapshots) {
  for (size_t index = 0; index < hosts.size(); ++index) {
    hosts[index]->crash(CrashKind::kPowerLoss);
    hosts[index]->get_disk().restore_snapshot(snapshots[index]);
  }
  for (const auto& host : hosts) host->start();
}

NodeStatus get_forced_node_status(SimulatedCluster& cluster) {
  for (const auto& host : cluster.get_managers()) {
    if (const Manager* leader = host->get_leader()) {
      return leader->get_cluster_status().nodes.at(kForcedNodeId);
    }
  }
  return {};
}

}  // namespace

void FaultInjector::run_burst(DurationRange duration) {
  clients_.start_burst(state_.scenario.burst_operation_count);
  state_.world.run_for(random_.draw_duration(duration));
}

void FaultInjector::inject_forced_recovery() {
  wait_until_faults_end();
  if (!state_.world.run_until([&] { return cluster_.is_healthy(); }, kPreconditionTimeout)) return;
  const Scenario& scenario = state_.scenario;
  if (state_.history.loss_end_event == 0) {
    state_.history.loss_start_time = state_.world.get_time() - kMaxSyncLag;
  }
  run_burst({100us, 20ms});
  if (!cluster_.is_healthy()) return;
  switch (scenario.replica_count == 1 ? 0 : random_.draw_index(4)) {
    case 0:
      return recover_from_old_disks();
    case 1:
      return recover_without_replica();
    case 2:
      return recover_from_last_disk();
    default:
      return scenario.node_count == 1 && !scenario.uses_shared_store
                 ? recover_from_diverged_histories()
                 : recover_without_replica();
  }
}

// This must lose nothing.
void FaultInjector::recover_without_replica() {
  const auto& replicas = cluster_.get_replicas(kForcedNodeId);
  ReplicaHost& absent_host = *random_.draw_element(replicas);
  spdlog::debug("recover without {}", absent_host.get_name());
  absent_host.is_held = true;
  std::vector<Host*> hosts;
  hosts.reserve(replicas.size());
  for (const auto& host : replicas) hosts.push_back(host.get());
  crash_hosts(random_.draw_chance(0.5) ? hosts : cluster_.get_hosts(), draw_crash_kind());
  force_recovery(false);
  absent_host.is_held = false;
  absent_host.start();
}

void FaultInjector::recover_from_last_disk() {
  const auto& replicas = cluster_.get_replicas(kForcedNodeId);
  ReplicaHost* survivor = std::ranges::max_element(replicas, {}, [](const auto& host) {
                            return host->get_replica()->get_status().synced_lsn;
                          })->get();
  const bool is_old = random_.draw_chance(0.7);
  if (is_old) survivor = cluster_.find_primary(kForcedNodeId);
  spdlog::debug("recover from the disk of {}: is_old={}", survivor->get_name(), is_old);
  std::vector<Host*> lost_hosts;
  for (const auto& host : replicas) {
    if (host.get() != survivor) lost_hosts.push_back(host.get());
  }
  if (is_old) {
    block_links({survivor}, lost_hosts, 30ms);
    run_burst({1ms, 30ms});
    survivor->crash(CrashKind::kKill);
    run_burst({10ms, 1s});
  }
  survivor->crash(draw_crash_kind());
  restart_on_snapshots(lost_hosts, Snapshots(lost_hosts.size()));
  survivor->start();
  state_.history.loss_end_event = kNoEvent;
  force_recovery(is_old);
}

void FaultInjector::recover_from_old_disks() {
  spdlog::debug("recover from old disks");
  const auto& replicas = cluster_.get_replicas(kForcedNodeId);
  const Snapshots old_disks = take_snapshots(replicas);
  const Lsn old_lsn = cluster_.find_primary(kForcedNodeId)->get_replica()->get_status().last_lsn;
  // These miss what the node decides and persists after the snapshot.
  std::vector<Host*> absent_hosts;
  state_.world.run_for(random_.draw_choice<Duration>({0ms, 1ms, 5ms}));
  if (const NodeId node_id = random_.draw_index(state_.scenario.node_count);
      node_id != kForcedNodeId) {
    for (const auto& host : cluster_.get_replicas(node_id)) absent_hosts.push_back(host.get());
  }
  for (Host* host : absent_hosts) host->crash(draw_crash_kind());
  run_burst({1s, 2s});
  // Without a witness, the node would serve without a forced recovery.
  const auto has_later_record = [&](const ReplicaStatus& replica) {
    return replica.persisted_lsn > old_lsn && get_lsn_index(replica.persisted_lsn) != 0;
  };
  if (std::ranges::any_of(get_forced_node_status(cluster_).replicas, has_later_record)) {
    restart_on_snapshots(replicas, old_disks);
    state_.history.loss_end_event = kNoEvent;
    force_recovery(true);
  }
  for (Host* host : absent_hosts) host->start();
}

// All servers are reverted, and one replica then returns with its disk from before that. The
// updates after the revert must survive.
void FaultInjector::recover_from_diverged_histories() {
  ReplicaHost& returning_host = *random_.draw_element(cluster_.get_replicas(kForcedNodeId));
  spdlog::debug("recover from a diverged history of {}", returning_host.get_name());
  const Snapshots old_disks = take_snapshots(cluster_.get_hosts());
  const auto run_history = [&] {
    for (const auto& host : clients_.get_hosts()) host->crash(CrashKind::kKill);
    restart_on_snapshots(cluster_.get_hosts(), old_disks);
    state_.history.loss_end_event = ++state_.history.event_count;
    for (const auto& host : clients_.get_hosts()) host->start();
    state_.world.run_until([&] { return cluster_.is_healthy(); }, kRecoveryTimeout);
    run_burst({200ms, 400ms});
  };
  run_history();
  const Snapshots abandoned_disks = {returning_host.get_disk().take_snapshot()};
  run_history();
  restart_on_snapshots(std::vector{&returning_host}, abandoned_disks);
  force_recovery(false);
  // The clients fail with kDataLoss until they have reached a manager.
  run_burst({kPreconditionTimeout, kPreconditionTimeout});
}

void FaultInjector::force_recovery(bool has_old_disks) {
  SimulatedWorld& world = state_.world;
  SimulatedProcess process(world, "recovery-operator");
  std::deque<MessageChannel> channels;
  const WorldTime start_time = world.get_time();
  uint32_t interruption_count = random_.draw_index(4);
  bool has_sent_command = false;
  while (state_.violation.ok()) {
    const NodeStatus status = get_forced_node_status(cluster_);
    const Duration elapsed = world.get_time() - start_time;
    // If the node never stops, the checkers judge what it serves.
    if (status.is_available && active_fault_count_ == 0 &&
        cluster_.find_primary(kForcedNodeId) != nullptr &&
        (has_sent_command || elapsed > kPreconditionTimeout)) {
      break;
    }
    if (elapsed > kRecoveryTimeout) {
      state_.report_violation(
          make_violation("no_progress", "the forced recovery does not end: " + status.wait_reason +
                                            cluster_.describe_replicas()));
    }
    if (status.needs_operator) {
      has_sent_command = true;
      channels.clear();
      for (const auto& host : cluster_.get_managers()) {
        MessageChannel& channel = channels.emplace_back([](ByteView) { return false; }, [] {});
        channel.connect(process, host->get_address());
        channel.send(Hello{.cluster_id = state_.config.cluster_id,
                           .purpose = ConnectionPurpose::kAdministration});
        channel.send(ForceRecovery{kForcedNodeId, has_old_disks});
      }
    }
    const auto has_new_ballot = [&] {
      return get_forced_node_status(cluster_).ballot > status.ballot;
    };
    if (status.needs_operator && interruption_count > 0 &&
        world.run_until(has_new_ballot, kCommandInterval)) {
      --interruption_count;
      world.run_for(random_.draw_duration({0ms, random_.draw_choice<Duration>({3ms, 60ms})}));
      target_node_id_ = kForcedNodeId;
      inject_fault(random_.draw_choice({FaultKind::kCrashReplica, FaultKind::kCrashCluster,
                                        FaultKind::kCrashManager, FaultKind::kIsolateHost,
                                        FaultKind::kSplitNetwork, FaultKind::kCutManagers}));
    }
    world.run_for(kCommandInterval);
  }
  History& history = state_.history;
  if (history.loss_end_event == kNoEvent) history.loss_end_event = ++history.event_count;
}

}  // namespace minitx::simulator
