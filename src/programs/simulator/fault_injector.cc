#include "simulator/fault_injector.h"

#include <algorithm>
#include <utility>

#include "control/control_messages.h"
#include "simulator/disk_loss.h"
#include "simulator/diverged_history.h"
#include "simulator/node_reversion.h"

namespace minitx::simulator {

FaultInjector::FaultInjector(SimulationState& state, SimulatedCluster& cluster,
                             SimulatedClients& clients)
    : state_(state),
      random_(state.random),
      cluster_(cluster),
      clients_(clients),
      administrator_(state),
      hosts_(cluster.get_hosts()),
      trigger_(state, cluster.get_hosts()) {
  for (const auto& host : clients.get_hosts()) hosts_.push_back(host.get());
  for (const auto& host : cluster.get_proxies()) hosts_.push_back(host.get());
  for (NodeId node_id = 0; node_id < state.scenario.node_count; ++node_id) {
    for (const auto& host : cluster.get_replicas(node_id)) replicas_.push_back(host.get());
  }
  // A new primary gets work at once, while other processes may not know of it yet.
  state.world.get_network().add_observer([this](const MessageEvent& event) {
    if (!event.is_delivery) return;
    for (const ByteView message : get_carried_messages(event)) {
      if (get_message_type(message) != Promote::kType) continue;
      state_.world.schedule_task(0ns, [this] { start_extra_burst(); });
    }
  });
}

void FaultInjector::run_faults() {
  const Scenario& scenario = state_.scenario;
  if (scenario.has_added_node) add_last_node();
  // Most runs begin with a serving cluster; the others interrupt its first elections.
  if (random_.draw_chance(0.9)) {
    state_.world.run_until([&] { return cluster_.find_primary(0) != nullptr; }, 5s);
    state_.world.run_for(30ms);
  }
  for (uint32_t index = 0; index < scenario.fault_count && state_.violation.ok(); ++index) {
    clients_.start_burst(scenario.burst_operation_count);
    // An election or a restart takes long, but only a fault that is still active leads to one.
    trigger_.wait_for_event(active_fault_count_ > 0 ? 300ms : 0ms);
    if (random_.draw_chance(0.3)) target_node_id_ = random_.draw_index(scenario.node_count);
    inject_fault(random_.draw_element(scenario.fault_kinds));
    if (random_.draw_chance(0.6)) state_.world.run_for(2 * draw_fault_duration());
  }
  wait_until_faults_end();
  is_injecting_ = false;
}

void FaultInjector::begin_lasting_fault() {
  const Scenario& scenario = state_.scenario;
  trigger_.wait_for_event(0ms);
  lasting_fault_ends_.emplace();
  if (scenario.proxies && random_.draw_chance(0.4)) {
    fail_proxy(false);
  } else if (scenario.replica_count > 2 && random_.draw_chance(0.7)) {
    inject_lasting_replica_fault();
  } else if (scenario.manager_count > 1 && random_.draw_chance(0.3)) {
    // With one manager, a hand-over that has just begun would wait for it.
    inject_fault(random_.draw_choice({FaultKind::kCrashManager, FaultKind::kPauseManager}));
  } else if (random_.draw_chance(0.3)) {
    isolate_hosts({&draw_host(clients_.get_hosts())}, {});
  } else {
    inject_fault(random_.draw_choice({FaultKind::kCrashClient, FaultKind::kPauseClient}));
  }
}

void FaultInjector::inject_lasting_replica_fault() {
  ReplicaHost& host = draw_replica();
  const auto& replicas = cluster_.get_replicas(host.get_node_id());
  // A replica with a flipped bit is already the one failure that a node tolerates.
  if (std::any_of(replicas.begin(), replicas.end(),
                  [](auto& other) { return other->has_flipped_bit; })) {
    return;
  }
  switch (random_.draw_index(6)) {
    case 0:
      return crash_hosts({&host}, draw_crash_kind());
    case 1:
      return pause_host(host);
    case 2:
      return isolate_hosts({&host}, {});
    case 3:
      return block_links({&host}, {random_.draw_element(replicas).get()}, {});
    case 4:
      return host.restart_gracefully(draw_fault_duration());
    default:
      return set_disk_fault(host, &SimulatedDisk::set_stalled, "stall", {});
  }
}

bool FaultInjector::restart_without_excluded_replica() {
  const auto is_excluded = [this](const ReplicaHost* host) {
    return !host->is_running() &&
           std::ranges::any_of(cluster_.get_managers(), [&](const auto& manager) {
             if (manager->get_leader() == nullptr) return false;
             const NodeStatus node =
                 manager->get_leader()->get_cluster_status().nodes.at(host->get_node_id());
             const auto config = std::ranges::find(node.config.replicas, host->get_address(),
                                                   &ReplicaConfig::address);
             return node.replicas.at(config - node.config.replicas.begin()).is_excluded;
           });
  };
  const auto excluded = std::ranges::find_if(replicas_, is_excluded);
  if (excluded == replicas_.end()) return false;
  for (const auto& host : cluster_.get_replicas((*excluded)->get_node_id())) {
    if (host.get() == *excluded || random_.draw_chance(0.3)) continue;
    host->crash(draw_crash_kind());
    host->start();
  }
  return true;
}

void FaultInjector::end_lasting_fault() {
  std::vector<Task> tasks = *std::exchange(lasting_fault_ends_, std::nullopt);
  for (Task& task : tasks) task();
}

void FaultInjector::wait_until_faults_end() {
  if (!state_.world.run_until([&] { return active_fault_count_ == 0 || !state_.violation.ok(); },
                              60s)) {
    state_.report_violation(
        make_violation("no_progress", "no manager confirms a membership change"));
  }
}

void FaultInjector::start_extra_burst() {
  if (is_injecting_ && random_.draw_chance(0.4)) {
    clients_.start_burst(state_.scenario.burst_operation_count / 2);
  }
}

void FaultInjector::inject_fault(FaultKind kind) {
  switch (kind) {
    case FaultKind::kCrashReplica:
      return crash_hosts({&draw_replica()}, draw_crash_kind());
    case FaultKind::kCrashNode:
      return crash_hosts(draw_node_replicas(), draw_crash_kind());
    case FaultKind::kCrashCluster:
      return crash_hosts(cluster_.get_hosts(), draw_crash_kind());
    case FaultKind::kRestartReplica:
      draw_replica().restart_gracefully(draw_fault_duration());
      return cluster_.update_impairments();
    case FaultKind::kRestartMachine:
      return restart_machine();
    case FaultKind::kPauseReplica:
      return pause_host(draw_replica());
    case FaultKind::kCrashClient:
      return crash_hosts({&draw_host(clients_.get_hosts())}, draw_crash_kind());
    case FaultKind::kPauseClient:
      return pause_host(draw_host(clients_.get_hosts()));
    case FaultKind::kCrashManager:
      return crash_hosts({&draw_host(cluster_.get_managers())}, draw_crash_kind());
    case FaultKind::kPauseManager:
      return pause_host(draw_host(cluster_.get_managers()));
    case FaultKind::kOldManagerState:
      return restore_old_manager_state();
    case FaultKind::kOldManagerDisk:
      return revert_manager_disk();
    case FaultKind::kRevertMachine:
      return revert_machine_behind_partition();
    case FaultKind::kMoveManager:
      return move_manager();
    case FaultKind::kStoreOutage:
      return interrupt_shared_store();
    case FaultKind::kIsolateHost:
      return isolate_hosts({&draw_any_host()}, draw_fault_duration());
    case FaultKind::kCutLink:
      return cut_link();
    case FaultKind::kSplitNetwork:
      return split_network();
    case FaultKind::kIsolatePrimary:
      return isolate_primary();
    case FaultKind::kFreezePrimary:
      return freeze_primary();
    case FaultKind::kCutManagers:
      return cut_managers();
    case FaultKind::kResetConnections:
      return reset_connections();
    case FaultKind::kStallDisk:
      return set_disk_fault(draw_replica(), &SimulatedDisk::set_stalled, "stall",
                            draw_fault_duration());
    case FaultKind::kSlowDisk:
      return slow_disk(draw_replica());
    case FaultKind::kLoseLogTail:
      return lose_log_tail();
    case FaultKind::kFailSync:
      return set_disk_fault(draw_any_host(), &SimulatedDisk::set_sync_failure, "sync failure",
                            draw_fault_duration());
    case FaultKind::kFillDisk:
      return set_disk_fault(draw_replica(), &SimulatedDisk::set_full, "full disk",
                            draw_fault_duration());
    case FaultKind::kFlipBit:
    case FaultKind::kEmptyDisk:
    case FaultKind::kOldDisk:
      return damage_disk(kind);
    case FaultKind::kRevertNode:
      wait_until_faults_end();
      return revert_node_disks(state_, cluster_, clients_, target_node_id_);
    case FaultKind::kReplaceReplica:
      if (has_recovered_membership()) replace_replica(draw_replica(), /*may_crash=*/true);
      return;
    case FaultKind::kStallReplacement:
      return stall_replacement();
    case FaultKind::kDuplicateReplica:
      return duplicate_replica();
    case FaultKind::kEnlargeNode:
      return enlarge_node();
    case FaultKind::kStepWallClock:
      return step_wall_clock();
    case FaultKind::kFailProxy:
      return fail_proxy(true);
    case FaultKind::kForgetChange:
      return revert_managers_after_change();
    case FaultKind::kLoseDisks:
      wait_until_faults_end();
      return lose_disks(state_, cluster_, clients_, target_node_id_);
    case FaultKind::kDivergeHistory:
      wait_until_faults_end();
      return diverge_history(state_, cluster_, clients_, target_node_id_);
  }
}

void FaultInjector::begin_fault(std::vector<Host*> hosts, Duration duration, Task end_fault) {
  hosts = add_proxied_hosts(std::move(hosts), cluster_.get_hosts());
  ++active_fault_count_;
  for (Host* host : hosts) ++host->active_fault_count;
  cluster_.update_impairments();
  Task task = [this, hosts, end_fault = std::move(end_fault)]() mutable {
    cluster_.update_impairments();
    end_fault();
    for (Host* host : hosts) --host->active_fault_count;
    --active_fault_count_;
    start_extra_burst();
  };
  if (lasting_fault_ends_) {
    lasting_fault_ends_->push_back(std::move(task));
  } else {
    state_.world.schedule_task(duration, std::move(task));
  }
}

template <typename HostType>
HostType& FaultInjector::draw_host(const std::vector<std::unique_ptr<HostType>>& candidates) {
  std::vector<HostType*> pointers;
  pointers.reserve(candidates.size());
  for (const auto& host : candidates) pointers.push_back(host.get());
  HostType* host = trigger_.find_involved_host(pointers);
  return host != nullptr ? *host : *random_.draw_element(pointers);
}

ReplicaHost& FaultInjector::draw_replica() {
  ReplicaHost* host = trigger_.find_involved_host(replicas_);
  if (host == nullptr && random_.draw_chance(0.6)) host = cluster_.find_primary(target_node_id_);
  if (host == nullptr) host = random_.draw_element(cluster_.get_replicas(target_node_id_)).get();
  target_node_id_ = host->get_node_id();
  return *host;
}

Host& FaultInjector::draw_any_host() {
  if (Host* host = trigger_.find_involved_host(hosts_)) return *host;
  return random_.draw_chance(0.5) ? draw_replica() : *random_.draw_element(hosts_);
}

Host& FaultInjector::draw_other_host(const Host& host) {
  std::vector<Host*> others = hosts_;
  std::erase(others, &host);
  Host* other = trigger_.find_involved_host(others);
  return other != nullptr ? *other : *random_.draw_element(others);
}

// Returns all replicas of a node, or all but one.
std::vector<Host*> FaultInjector::draw_node_replicas() {
  const ReplicaHost& included = draw_replica();
  const auto& replicas = cluster_.get_replicas(included.get_node_id());
  const ReplicaHost* excluded = random_.draw_element(replicas).get();
  std::vector<Host*> hosts;
  for (const auto& host : replicas) {
    if (host.get() == &included || host.get() != excluded) hosts.push_back(host.get());
  }
  return hosts;
}

Duration FaultInjector::draw_fault_duration() {
  const Duration limit = state_.scenario.max_fault_duration / random_.draw_choice({1, 1, 8, 100});
  return random_.draw_duration({10us, limit});
}

CrashKind FaultInjector::draw_crash_kind() {
  return random_.draw_choice({CrashKind::kKill, CrashKind::kPowerLoss, CrashKind::kPowerLoss});
}

}  // namespace minitx::simulator
