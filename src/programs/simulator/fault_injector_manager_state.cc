// Lost and reverted state of the managers.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulator/fault_injector.h"

namespace minitx::simulator {

void FaultInjector::add_last_node() {
  const NodeId node_id = state_.scenario.node_count - 1;
  state_.world.run_until([&] { return cluster_.find_primary(0) != nullptr; }, 5s);
  cluster_.save_manager_state();
  ++active_fault_count_;
  const AddNodes request{node_id, {state_.config.nodes.back()}};
  administrator_.submit_request(encode(AddNodes::kType, request),
                                [this] { --active_fault_count_; });
  wait_until_faults_end();
  for (const auto& host : cluster_.get_replicas(node_id)) {
    host->is_held = false;
    host->start();
  }
  for (const auto& host : cluster_.get_managers()) host->has_initial_cluster_file = false;
  // The node joins once all its replicas have connected.
  state_.world.run_until([&] { return cluster_.check_membership().ok(); }, 60s);
}

// An unconfirmed change may be lost with the managers' state, and has to be repeated.
bool FaultInjector::is_membership_recoverable() {
  return administrator_.is_idle() && std::ranges::none_of(replicas_, &Host::is_out_of_service);
}

bool FaultInjector::has_recovered_membership() {
  if (is_manager_state_old_ && cluster_.check_membership().ok()) is_manager_state_old_ = false;
  return !is_manager_state_old_;
}

void FaultInjector::revert_managers(Duration downtime) {
  is_manager_state_old_ = true;
  const bool is_empty = random_.draw_chance(0.3);
  const bool has_initial_file = random_.draw_chance(0.5);
  spdlog::debug("revert managers: is_empty={} has_initial_file={}", is_empty, has_initial_file);
  for (const auto& host : cluster_.get_managers()) {
    host->crash(draw_crash_kind());
    host->get_disk().restore_snapshot(is_empty ? SimulatedDisk::Snapshot() : host->old_disk);
    host->has_initial_cluster_file = has_initial_file;
    begin_fault({host.get()}, downtime, [host = host.get()] { host->start(); });
  }
  SharedStore& store = cluster_.get_shared_store();
  store.state = is_empty ? StoredState() : store.old_state;
}

void FaultInjector::revert_managers_after_change() {
  wait_until_faults_end();
  enlarge_node();
  wait_until_faults_end();
  crash_hosts({replicas_.begin(), replicas_.end()}, CrashKind::kPowerLoss);
  revert_managers(draw_fault_duration());
}

void FaultInjector::revert_manager_disk() {
  if (state_.scenario.manager_count == 1 || state_.scenario.uses_shared_store) return;
  if (random_.draw_chance(0.2)) return cluster_.save_manager_state();
  // The other copy of a change may be on a manager that is down, or that is reverted next.
  if (state_.scenario.backup_interval || !is_membership_recoverable()) return;
  is_manager_state_old_ = true;
  ManagerHost& host = draw_host(cluster_.get_managers());
  spdlog::debug("revert disk of {}", host.get_name());
  crash_hosts({&host}, draw_crash_kind());
  host.get_disk().restore_snapshot(random_.draw_chance(0.5) ? SimulatedDisk::Snapshot()
                                                            : host.old_disk);
}

// The nodes stop one by one, so each misses the failure entries of the later ones. They start in
// another order, with pauses in which the manager elects primaries for those that are present.
void FaultInjector::restore_old_manager_state() {
  if (random_.draw_chance(0.3)) return cluster_.save_manager_state();
  // A client that alone holds a backup's marker is refused until it connects again.
  if (state_.scenario.backup_interval) {
    state_.world.run_until([&] { return active_fault_count_ == 0; }, 2s);
    state_.world.run_for(state_.scenario.manager.adoption_timeout);
    if (is_undisturbed() && is_membership_recoverable()) revert_managers(0ns);
    state_.world.run_for(state_.scenario.manager.adoption_timeout);
    return;
  }
  if (!is_membership_recoverable() || std::ranges::any_of(replicas_, &Host::is_held)) return;
  const Duration max_delay =
      2 * (state_.scenario.manager.adoption_timeout + state_.scenario.manager.absent_peer_timeout);
  const uint32_t node_count = state_.scenario.node_count;
  std::vector<ReplicaHost*> stopped_hosts;
  const NodeId first_node_id = random_.draw_index(node_count);
  for (uint32_t index = 0; index < std::min(node_count, 4U); ++index) {
    const NodeId node_id = (first_node_id + index) % node_count;
    if (ReplicaHost* primary = cluster_.find_primary(node_id);
        primary && random_.draw_chance(0.7)) {
      primary->crash(draw_crash_kind());
      primary->start();
      state_.world.run_until([&] { return cluster_.find_primary(node_id) != nullptr; }, max_delay);
      clients_.start_burst(state_.scenario.burst_operation_count / 2);
      state_.world.run_for(random_.draw_duration({10us, 20ms}));
    }
    if (random_.draw_chance(0.2)) continue;
    for (const auto& host : cluster_.get_replicas(node_id)) {
      host->crash(draw_crash_kind());
      host->is_held = true;
      stopped_hosts.push_back(host.get());
    }
  }
  revert_managers(draw_fault_duration());
  Duration delay{};
  for (ReplicaHost* host : stopped_hosts) {
    if (host == cluster_.get_replicas(host->get_node_id()).front().get() ||
        random_.draw_chance(0.1)) {
      delay = random_.draw_chance(0.5) ? draw_fault_duration()
                                       : random_.draw_duration({max_delay / 2, max_delay});
    }
    begin_fault({host}, delay, [host] {
      host->is_held = false;
      host->start();
    });
  }
}

// One machine has the managers and a follower. It returns to an earlier snapshot while a deposed
// primary is reachable again, and the only replica with the later updates is not.
void FaultInjector::revert_machine_behind_partition() {
  state_.world.run_until([&] { return active_fault_count_ == 0; }, 2s);
  state_.world.run_for(state_.scenario.manager.adoption_timeout);
  ReplicaHost* primary = cluster_.find_primary(target_node_id_);
  if (state_.scenario.replica_count != 3 || state_.scenario.backup_interval || primary == nullptr ||
      !is_undisturbed() || !is_membership_recoverable()) {
    return;
  }
  std::vector<ReplicaHost*> followers;
  for (const auto& host : cluster_.get_replicas(target_node_id_)) {
    if (host.get() != primary) followers.push_back(host.get());
  }
  if (!may_lose_disk(*followers[0])) return;
  cluster_.save_manager_state();
  const SimulatedDisk::Snapshot old_disk = followers[0]->get_disk().take_snapshot();
  const Duration duration = 4 * state_.scenario.replica.primary_timeout + 200ms;
  // The reset discards the messages that would tell the primary of its successor.
  primary->pause();
  begin_fault({primary}, duration, [primary] { primary->resume(); });
  isolate_completely(*primary, duration);
  state_.world.run_for(duration / 2);
  clients_.start_burst(state_.scenario.burst_operation_count);
  state_.world.run_for(duration / 2 - 1us);
  state_.world.get_network().reset_connections(primary->get_name(), 1.0);
  isolate_completely(*followers[1], 2s);
  revert_managers(0ns);
  crash_hosts({followers[0], &draw_host(clients_.get_hosts())}, CrashKind::kKill);
  followers[0]->get_disk().restore_snapshot(old_disk);
  followers[0]->has_replaced_disk = true;
  state_.world.run_for(1s);
}

void FaultInjector::isolate_completely(Host& host, Duration duration) {
  SimulatedNetwork& network = state_.world.get_network();
  for (const Host* other : hosts_) {
    if (other == &host) continue;
    network.partition_hosts(host.get_name(), other->get_name());
    begin_fault({&host}, duration, [&network, &host, other] {
      network.unblock_link(host.get_name(), other->get_name());
      network.unblock_link(other->get_name(), host.get_name());
    });
  }
}

}  // namespace minitx::simulator
