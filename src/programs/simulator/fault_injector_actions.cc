// The faults themselves; fault_injector.cc chooses their times and targets.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "replica/directory_release.h"
#include "simulator/fault_injector.h"

namespace minitx::simulator {
namespace {

constexpr DurationRange kSlowSyncLatency{10ms, 300ms};

bool has_unpersisted_records(Host& host) {
  auto* replica_host = dynamic_cast<ReplicaHost*>(&host);
  if (replica_host == nullptr || !replica_host->is_serving()) return false;
  const ReplicaStatus status = replica_host->get_replica()->get_status();
  return status.last_lsn > status.persisted_lsn;
}

}  // namespace

void FaultInjector::crash_hosts(const std::vector<Host*>& hosts, CrashKind kind) {
  for (Host* host : hosts) {
    host->crash(kind);
    begin_fault({host}, draw_fault_duration(), [host] { host->start(); });
  }
}

void FaultInjector::pause_host(Host& host) {
  if (random_.draw_chance(0.3)) {
    return freeze_host(host, draw_fault_duration());
  }
  host.pause();
  begin_fault({&host}, draw_fault_duration(), [&host] { host.resume(); });
}

void FaultInjector::freeze_host(Host& host, Duration duration) {
  host.freeze();
  begin_fault({&host}, duration, [&host] { host.resume(); });
  // Clients apply the speculation limit, to ages that start on the clock of a primary with
  // unpersisted records. No other clock extends the bound.
  if (dynamic_cast<ClientHost*>(&host) == nullptr && !has_unpersisted_records(host)) return;
  const WorldTime now = state_.world.get_time();
  std::deque<ClockStop>& stops = state_.history.clock_stops;
  if (stops.empty() || stops.back().end_time < now) stops.push_back({now});
  stops.back().end_time = std::max(stops.back().end_time, now + duration);
}

// Lasts long enough for a failover and for updates on the successor.
void FaultInjector::freeze_primary() {
  ReplicaHost* primary = cluster_.find_primary(target_node_id_);
  if (primary == nullptr) return;
  const Duration timeout = state_.scenario.replica.primary_timeout;
  const Duration duration = random_.draw_duration({2 * timeout, 5 * timeout});
  Host& client = draw_host(clients_.get_hosts());
  std::vector<Host*> hosts = {primary, &client};
  for (Host* host : hosts) freeze_host(*host, duration);
  // The two keep their connection.
  for (const auto& proxy : cluster_.get_proxies()) {
    const std::string& machine = proxy->get_machine();
    if (machine == primary->get_machine() || machine == client.get_machine()) {
      hosts.push_back(proxy.get());
    }
  }
  isolate_hosts(hosts, duration + draw_fault_duration());
  state_.world.run_for(duration);
}

// An operator would restart a replica that misses the announcement, so no other fault is active.
void FaultInjector::move_manager() {
  wait_until_faults_end();
  const size_t index = random_.draw_index(cluster_.get_managers().size());
  ManagerHost& host = *cluster_.get_managers()[index];
  spdlog::debug("move {}", host.get_name());
  const auto has_ballot = [](ReplicaHost* replica) {
    return replica->get_replica() != nullptr && replica->get_replica()->get_status().ballot != 0;
  };
  const bool may_lack_state =
      std::ranges::none_of(cluster_.get_managers(),
                           [](const auto& manager) { return manager->get_leader() != nullptr; }) &&
      (is_manager_state_old_ || std::ranges::none_of(replicas_, has_ballot));
  // `host` can still lead when the disks of all other managers have just been emptied.
  const bool are_others_empty = std::ranges::none_of(
      cluster_.get_managers(),
      [&](const auto& manager) { return manager.get() != &host && manager->has_stored_state(); });
  const bool are_managers_lost = !state_.scenario.uses_shared_store &&
                                 !state_.scenario.backup_interval && random_.draw_chance(0.25);
  is_manager_state_old_ |= are_managers_lost;
  std::vector<Host*> moved_hosts;
  for (size_t other_index = 0; other_index < state_.config.managers.size(); ++other_index) {
    // One of several managers may outlast the loss of the others.
    if (other_index != index && (!are_managers_lost || other_index == 0)) continue;
    Host& moved_host = *moved_hosts.emplace_back(cluster_.get_managers()[other_index].get());
    crash_hosts({&moved_host}, draw_crash_kind());
    if (are_managers_lost) moved_host.get_disk().restore_snapshot();
    ++moved_host.port;
    ManagerConfig& entry = state_.config.managers[other_index];
    entry.former_addresses.push_back(std::exchange(entry.address, moved_host.get_address()));
    // The other managers adopt the list of a started manager, which would hide a missing approval.
    moved_host.is_held = true;
  }
  if (!state_.scenario.uses_shared_store && state_.scenario.manager_count > 1 &&
      !are_managers_lost && !may_lack_state && !(is_manager_state_old_ && are_others_empty)) {
    // An emptied manager that no leader has admitted counts toward no majority.
    administrator_.reconfigure_managers([&] {
      const size_t state_count =
          std::ranges::count_if(cluster_.get_managers(), [&](const auto& manager) {
            return manager.get() != &host && manager->has_stored_state();
          });
      return !is_manager_state_old_ || 2 * state_count > cluster_.get_managers().size();
    });
  }
  administrator_.announce_managers();
  for (Host* moved_host : moved_hosts) {
    moved_host->is_held = false;
    if (moved_host->active_fault_count == 0) moved_host->start();
  }
}

void FaultInjector::interrupt_shared_store() {
  spdlog::debug("store outage");
  ++cluster_.get_shared_store().outage_count;
  begin_fault({}, draw_fault_duration(), [this] { --cluster_.get_shared_store().outage_count; });
}

void FaultInjector::block_links(const std::vector<Host*>& side,
                                const std::vector<Host*>& other_side, Duration duration) {
  const bool blocks_outbound = random_.draw_chance(0.75);
  const bool blocks_inbound = !blocks_outbound || random_.draw_chance(0.67);
  std::vector<std::pair<std::string, std::string>> links;
  for (const Host* host : side) {
    spdlog::debug("partition {} from {} hosts, first {}: blocks_outbound={} blocks_inbound={}",
                  host->get_name(), other_side.size(), other_side.front()->get_name(),
                  blocks_outbound, blocks_inbound);
    for (const Host* other : other_side) {
      if (blocks_outbound) links.emplace_back(host->get_name(), other->get_name());
      if (blocks_inbound) links.emplace_back(other->get_name(), host->get_name());
    }
  }
  SimulatedNetwork& network = state_.world.get_network();
  for (const auto& [source, destination] : links) network.block_link(source, destination);
  begin_fault(side, duration, [&network, links, name = side.front()->get_name()] {
    spdlog::debug("heal partition of {}", name);
    for (const auto& [source, destination] : links) network.unblock_link(source, destination);
  });
}

void FaultInjector::isolate_hosts(const std::vector<Host*>& side, Duration duration) {
  std::vector<Host*> others = hosts_;
  for (Host* host : side) std::erase(others, host);
  if (!others.empty()) block_links(side, others, duration);
}

void FaultInjector::cut_link() {
  Host& host = draw_any_host();
  block_links({&host}, {&draw_other_host(host)}, draw_fault_duration());
}

// One side is a replica and some clients and managers, which then still reach a deposed primary.
void FaultInjector::split_network() {
  std::vector<Host*> side = {&draw_replica()};
  const double replica_probability = random_.draw_choice({0.0, 0.4});
  for (Host* host : hosts_) {
    const bool is_replica = std::find(replicas_.begin(), replicas_.end(), host) != replicas_.end();
    if (host != side.front() && random_.draw_chance(is_replica ? replica_probability : 0.35)) {
      side.push_back(host);
    }
  }
  isolate_hosts(side, draw_fault_duration());
}

// Lasts long enough for a failover.
void FaultInjector::isolate_primary() {
  ReplicaHost* primary = cluster_.find_primary(target_node_id_);
  if (primary == nullptr) return;
  const Duration failover_time = state_.scenario.replica.primary_timeout;
  isolate_hosts({primary, &draw_host(clients_.get_hosts())},
                random_.draw_duration({failover_time, 3 * failover_time}));
  state_.world.run_for(failover_time);
}

void FaultInjector::cut_managers() {
  std::vector<Host*> managers;
  for (const auto& host : cluster_.get_managers()) managers.push_back(host.get());
  std::vector<Host*> others;
  for (const auto& host : clients_.get_hosts()) others.push_back(host.get());
  for (ReplicaHost* host : replicas_) {
    if (host->get_node_id() != target_node_id_) others.push_back(host);
  }
  std::erase_if(others, [&](Host*) { return random_.draw_chance(0.25); });
  if (!others.empty()) block_links(others, managers, 100ms + 4 * draw_fault_duration());
}

void FaultInjector::reset_connections() {
  const std::string& name = draw_any_host().get_name();
  spdlog::debug("reset connections of {}", name);
  state_.world.get_network().reset_connections(name, random_.draw_choice({0.3, 0.5, 1.0}));
}

void FaultInjector::slow_disk(Host& host) {
  const Duration latency = random_.draw_duration(kSlowSyncLatency);
  spdlog::debug("slow disk of {} to {} us", host.get_name(), latency / 1us);
  host.get_disk().get_options().sync_latency = {latency / 2, latency};
  const Duration duration = draw_fault_duration();
  begin_fault({&host}, duration,
              [this, &host] { host.get_disk().get_options() = state_.scenario.disk; });
  // The last slow sync ends later.
  begin_fault({&host}, duration + latency, [] {});
}

void FaultInjector::lose_log_tail() {
  const Duration duration = draw_fault_duration();
  std::vector<Host*> hosts;
  for (const auto& host : cluster_.get_replicas(draw_replica().get_node_id())) {
    hosts.push_back(host.get());
    set_disk_fault(*host, &SimulatedDisk::set_stalled, "stall", duration);
  }
  begin_fault(hosts, duration - 1ns, [this, hosts] { crash_hosts(hosts, CrashKind::kPowerLoss); });
}

void FaultInjector::set_disk_fault(Host& host, void (SimulatedDisk::*set_fault)(bool),
                                   std::string_view name, Duration duration) {
  spdlog::debug("{} begins on {}", name, host.get_name());
  (host.get_disk().*set_fault)(true);
  begin_fault({&host}, duration, [&host, set_fault, name] {
    spdlog::debug("{} ends on {}", name, host.get_name());
    (host.get_disk().*set_fault)(false);
  });
}

bool FaultInjector::may_lose_disk(const ReplicaHost& host) {
  const auto& replicas = cluster_.get_replicas(host.get_node_id());
  return replicas.size() > 2 && std::none_of(replicas.begin(), replicas.end(), [&](auto& other) {
           return other.get() != &host && (other->has_replaced_disk || other->has_flipped_bit);
         });
}

SimulatedDisk::Snapshot FaultInjector::draw_unrelated_disk(const ReplicaHost& host) {
  ReplicaHost& other = *random_.draw_element(replicas_);
  // A disk that has been foreign may hold the files of any node.
  if (other.get_node_id() == host.get_node_id() || other.has_replaced_disk) return {};
  return other.get_disk().take_snapshot();
}

void FaultInjector::damage_disk(FaultKind kind) {
  ReplicaHost& host = draw_replica();
  if (!may_lose_disk(host)) return;
  if (kind == FaultKind::kOldDisk && !host.old_disk) {
    host.old_disk = host.get_disk().take_snapshot();
  } else if (kind == FaultKind::kFlipBit) {
    spdlog::debug("flip a bit of {}", host.get_name());
    host.has_flipped_bit |= host.get_disk().flip_random_bit();
    if (random_.draw_chance(0.7)) crash_hosts({&host}, draw_crash_kind());
  } else {
    spdlog::debug("replace disk of {}: is_old={}", host.get_name(), kind == FaultKind::kOldDisk);
    crash_hosts({&host}, draw_crash_kind());
    host.get_disk().restore_snapshot(kind == FaultKind::kOldDisk ? *host.old_disk
                                                                 : draw_unrelated_disk(host));
    host.has_replaced_disk = true;
  }
}

// The old replica may run on until the change is confirmed, as when it was only believed dead.
void FaultInjector::replace_replica(ReplicaHost& host, bool may_crash) {
  const bool loses_disk = may_lose_disk(host);
  if (!loses_disk && state_.scenario.replica_count > 1) return;
  if (!loses_disk && !administrator_.is_idle()) return;
  if (std::exchange(host.is_out_of_service, true)) return;
  spdlog::debug("replace {}: loses_disk={}", host.get_name(), loses_disk);
  host.has_replaced_disk |= loses_disk;
  ++host.active_fault_count;
  ++active_fault_count_;
  cluster_.update_impairments();
  if (!loses_disk || (may_crash && random_.draw_chance(0.5))) host.crash(draw_crash_kind());

  ReplaceReplica request{host.get_node_id(), host.get_address()};
  request.new_replica.address = host.get_address(1);
  if (!loses_disk) return move_sole_replica(host, request);
  const auto start_new_replica = [this, &host] {
    host.crash(CrashKind::kKill);
    host.get_disk().restore_snapshot();
    ++host.port;
    host.is_out_of_service = false;
    host.start();
    --host.active_fault_count;
    --active_fault_count_;
  };
  const auto is_other_replica_impaired = [this, &host] {
    const NodeId node_id = host.get_node_id();
    bool has_leader = false;
    for (const auto& manager : cluster_.get_managers()) {
      if (manager->get_leader() == nullptr) continue;
      has_leader = true;
      const std::vector<NodeStatus> nodes = manager->get_leader()->get_cluster_status().nodes;
      if (node_id >= nodes.size()) return true;
      for (size_t index = 0; index < nodes[node_id].replicas.size(); ++index) {
        const ReplicaStatus& other = nodes[node_id].replicas[index];
        if (cluster_.get_replicas(node_id)[index].get() == &host) continue;
        if (!is_current(other) || !has_usable_copy(other)) return true;
      }
    }
    return !has_leader;
  };
  // The leader's view may trail the faults and the replicas by a few reports.
  auto has_recent_fault = [this, &host, fault_time = state_.world.get_time()]() mutable {
    const auto is_impaired = [&](const auto& other) {
      return other.get() != &host &&
             (other->get_replica() == nullptr || !is_current(other->get_replica()->get_status()));
    };
    if (active_fault_count_ > 1 ||
        std::ranges::any_of(cluster_.get_replicas(host.get_node_id()), is_impaired)) {
      fault_time = state_.world.get_time();
    }
    return state_.world.get_time() - fault_time < 5s;
  };
  administrator_.submit_request(
      encode(ReplaceReplica::kType, request),
      [this, start_new_replica] {
        state_.world.schedule_task(draw_fault_duration(), start_new_replica);
      },
      [=]() mutable { return has_recent_fault() && is_other_replica_impaired(); });
}

void FaultInjector::move_sole_replica(ReplicaHost& host, const ReplaceReplica& move) {
  SimulatedProcess process(state_.world, "release");
  // The disk may have a fault that ends later.
  for (bool is_released = false; !is_released; state_.world.run_for(10ms)) {
    const std::unique_ptr<Disk> mount = host.get_disk().mount(process);
    std::optional<Status> result;
    release_directory(
        process, *mount,
        {.destination = move.new_replica, .default_membership = {1, state_.config.nodes}},
        [&](const Status& status) { result = status; });
    while (!result) state_.world.run_for(1ms);
    is_released = result->ok();
  }
  ++host.port;
  state_.world.schedule_task(draw_fault_duration(), [this, &host, move] {
    host.is_out_of_service = false;
    host.start();
    // The leader refuses this request until it has adopted the move from the replica.
    administrator_.submit_request(
        encode(ReplaceReplica::kType, move),
        [this, &host] {
          --host.active_fault_count;
          --active_fault_count_;
        },
        [] { return true; });
  });
}

void FaultInjector::enlarge_node() {
  if (!has_recovered_membership()) return;
  const uint64_t size_bytes = state_.layout.get_node_bytes() + ++enlargement_count_ * 10'000;
  ++active_fault_count_;
  administrator_.submit_request(
      encode(EnlargeNode::kType, EnlargeNode{target_node_id_, size_bytes}),
      [this] { --active_fault_count_; });
}

void FaultInjector::step_wall_clock() {
  Host& host = draw_any_host();
  if (!host.is_running()) return;
  const Duration step =
      random_.draw_choice<Duration>({5ms, 1s, 24h}) * random_.draw_choice({-1, 1});
  spdlog::debug("step wall clock of {} by {} ms", host.get_name(), step / 1ms);
  host.get_process().step_wall_clock(step);
}

}  // namespace minitx::simulator
