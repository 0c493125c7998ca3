#include "simulator/disk_loss.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <deque>

#include "config/address.h"
#include "protocol/message_channel.h"
#include "simulator/fault_script.h"
#include "simulator/salvage_tool.h"

namespace minitx::simulator {
namespace {

constexpr Duration kRestartTimeout = 10s;
// A node that may wait gets this long to serve wrongly, after the managers' adoption_timeout.
constexpr Duration kObservationTime = 500ms;
constexpr Duration kCommandInterval = 300ms;
// The lag of a replica in a healthy cluster, behind the majority.
constexpr Duration kMaxSyncLag = 100ms;

enum class DiskFault : uint8_t {
  kNone,
  kAbsent,     // The server starts late, on its own disk.
  kDestroyed,  // The server starts only after `resume`.
  kEmpty,
  kReverted,
};
using enum DiskFault;
constexpr std::array kDiskFaultNames = {"none", "absent", "destroyed", "empty", "reverted"};

struct ServerFault {
  ServerHost* host = nullptr;
  DiskFault kind = kNone;
  // The managers have stored a watermark that its old disk does not reach.
  bool is_revert_detectable = false;
};

// The quorum arithmetic is separate from that of the managers, which it checks.
struct NodeFaults {
  std::vector<ServerFault> replicas;
  // The last data record that a replica knew to be persisted before the disks failed.
  Lsn persisted_lsn = 0;

  size_t count_disks(DiskFault kind) const {
    return std::ranges::count(replicas, kind, &ServerFault::kind);
  }
  size_t count_surviving_disks() const { return count_disks(kNone) + count_disks(kAbsent); }
  size_t count_undetectable_reverts() const {
    return std::ranges::count_if(replicas, [](const ServerFault& replica) {
      return replica.kind == kReverted && !replica.is_revert_detectable;
    });
  }
  bool has_half_of_disks() const { return 2 * count_surviving_disks() >= replicas.size(); }
  // A reverted disk has a directory too.
  bool has_majority_of_directories() const {
    return 2 * (count_surviving_disks() + count_disks(kReverted)) > replicas.size();
  }
  bool has_half_running() const { return 2 * count_disks(kNone) >= replicas.size(); }
  bool has_restart_quorum() const {
    return count_disks(kAbsent) + count_disks(kDestroyed) == 0
               ? has_half_running()
               : 2 * count_disks(kNone) >= replicas.size() + 2;
  }
  // Otherwise no design can prevent a silent loss (docs/guarantees.md).
  bool is_loss_detectable() const {
    return count_undetectable_reverts() <= (has_half_of_disks() ? 1 : 0);
  }
};

class DiskLoss : FaultScript {
 public:
  DiskLoss(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients,
           NodeId node_id)
      : FaultScript(state, cluster, clients), node_id_(node_id), nodes_(state.scenario.node_count) {
    for (const auto& host : managers_) manager_faults_.push_back({host.get()});
    for (NodeId index = 0; index < nodes_.size(); ++index) {
      for (const auto& host : cluster.get_replicas(index)) {
        nodes_[index].replicas.push_back({host.get()});
      }
      for (ServerFault& fault : nodes_[index].replicas) faults_.push_back(&fault);
    }
    for (ServerFault& fault : manager_faults_) faults_.push_back(&fault);
  }

  void run() {
    if (!wait_until_intact()) return;
    const Snapshots old_disks = take_snapshots(cluster_.get_hosts());
    const WorldTime copy_time = state_.world.get_time() - kMaxSyncLag;
    advance_watermarks();
    if (!wait_until_intact()) return;
    // A manager that has just started for the first time would be one more empty disk.
    if (!state_.scenario.uses_shared_store &&
        !std::ranges::all_of(managers_, &ManagerHost::has_stored_state)) {
      state_.world.run_for(kManagerStoreTime);
    }
    draw_faults();
    initial_leader_ = find_leader();
    stop_servers_after_partition();
    const Snapshots current_disks = take_snapshots(cluster_.get_hosts());
    for (const ServerFault* fault : faults_) {
      if (fault->kind == kReverted) restore_snapshots(std::vector{fault->host}, old_disks);
      if (fault->kind == kEmpty || fault->kind == kDestroyed) {
        fault->host->get_disk().restore_snapshot();
      }
    }
    check_salvages(copy_time);
    for (const DiskFault kind : {kNone, kEmpty, kReverted}) start_hosts(select_hosts(kind));
    check_restart();
    start_hosts(select_hosts(kAbsent));
    resume_nodes(current_disks);
    check_salvages(copy_time);
    return_disks(current_disks);
  }

 private:
  // Half of every node's disks must give a lossless salvage. The only exception is the doubt
  // whether exactly half are those of replaced replicas, which half of the managers rule out.
  void check_salvages(WorldTime copy_time) {
    const bool has_half_of_disks = std::ranges::all_of(nodes_, &NodeFaults::has_half_of_disks);
    const size_t state_count = std::ranges::count_if(managers_, &ManagerHost::has_stored_state);
    const bool is_membership_proven =
        !loses_manager_state_ || 2 * state_count >= managers_.size() ||
        std::ranges::all_of(nodes_, &NodeFaults::has_majority_of_directories);
    SalvageRequest request{.must_be_lossless = has_half_of_disks && is_membership_proven,
                           .copy_time = copy_time};
    state_.report_violation(check_salvage(state_, cluster_, request));
    if (!has_half_of_disks || is_membership_proven) return;
    request.must_be_lossless = request.confirms_membership = true;
    state_.report_violation(check_salvage(state_, cluster_, request));
  }

  void advance_watermarks() {
    std::vector<Lsn> old_lsns(nodes_.size());
    for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
      for (const ReplicaStatus& status : get_replica_statuses(node_id)) {
        old_lsns[node_id] = std::max(old_lsns[node_id], status.last_lsn);
      }
    }
    run_burst({1ms, 200ms});
    if (random_.draw_chance(0.4)) return;
    for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
      const std::vector<ReplicaStatus> statuses = get_replica_statuses(node_id);
      for (size_t index = 0; index < statuses.size(); ++index) {
        const Lsn lsn = std::min(statuses[index].synced_lsn, statuses[index].persisted_lsn);
        nodes_[node_id].replicas[index].is_revert_detectable =
            lsn > old_lsns[node_id] && get_lsn_index(lsn) != 0;
      }
    }
    state_.world.run_for(kManagerStoreTime);
  }

  // A sole replica exits on an empty disk, and the fault of old_disks covers its revert.
  DiskFault draw_fault() {
    return state_.scenario.replica_count == 1
               ? random_.draw_choice({kAbsent, kDestroyed})
               : random_.draw_choice({kAbsent, kDestroyed, kDestroyed, kEmpty, kReverted});
  }

  void draw_faults() {
    const Scenario& scenario = state_.scenario;
    // The partition cuts off this replica and the first manager.
    isolated_replica_ = random_.draw_element(nodes_[node_id_].replicas).host;
    if (!hides_last_updates_ && random_.draw_chance(0.5)) {
      isolated_replica_ = cluster_.find_primary(node_id_);
    }
    loses_manager_state_ = !scenario.uses_shared_store && random_.draw_chance(0.2);
    if (loses_manager_state_) {
      for (ServerFault& fault : manager_faults_) fault.kind = kEmpty;
      if (managers_.size() > 1 && random_.draw_chance(0.7)) manager_faults_[0].kind = kNone;
      for (ServerFault* fault : faults_) fault->is_revert_detectable = false;
    } else if (managers_.size() > 1 && random_.draw_chance(0.4)) {
      manager_faults_[random_.draw_index(managers_.size())].kind =
          random_.draw_choice({kAbsent, kDestroyed, kEmpty});
    }
    for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
      if (node_id != node_id_)
        draw_node_faults(nodes_[node_id], random_.draw_choice({0.0, 0.0, 0.3}));
    }
    draw_node_faults(nodes_[node_id_],
                     hides_last_updates_ ? 1 : random_.draw_choice({0.4, 0.7, 1.0}));
  }

  void draw_node_faults(NodeFaults& node, double fault_probability) {
    const bool needs_revert =
        fault_probability == 1 && node.replicas.size() > 1 && random_.draw_chance(0.6);
    do {
      for (ServerFault& fault : node.replicas) {
        const double weight = fault.host == isolated_replica_ ? 0.1 : 1;
        fault.kind = random_.draw_chance(weight * fault_probability) ? draw_fault() : kNone;
      }
    } while (!node.is_loss_detectable() || (needs_revert && node.count_disks(kReverted) == 0));
  }

  // The isolated replica lags, or is a deposed primary.
  void stop_servers_after_partition() {
    std::vector<Host*> side = {isolated_replica_};
    if (managers_.size() > 2 && random_.draw_chance(0.5)) side.push_back(managers_[0].get());
    if (!hides_last_updates_ && random_.draw_chance(0.3)) side.clear();
    if (side.size() > 1) initial_leader_ = nullptr;
    set_partition(side, true);
    if (!hides_last_updates_ && random_.draw_chance(0.7)) run_burst({300ms, 800ms});
    run_burst({100us, random_.draw_choice<Duration>({5ms, 50ms, 100ms})});
    record_persisted_lsns();
    if (loses_manager_state_) record_ballots_at_manager_loss();
    for (const ServerFault* fault : faults_) {
      spdlog::debug("disk fault of {}: {}", fault->host->get_name(),
                    kDiskFaultNames.at(static_cast<size_t>(fault->kind)));
    }
    if (random_.draw_chance(hides_last_updates_ ? 0.8 : 0.3)) {
      initial_leader_ = nullptr;
      crash_hosts(cluster_.get_hosts());
    } else if (random_.draw_chance(0.3)) {
      initial_leader_ = nullptr;
      stop_gracefully();
    }
    for (const DiskFault kind : {kAbsent, kDestroyed, kEmpty, kReverted}) {
      crash_hosts(select_hosts(kind));
    }
    // The reset discards the messages that would tell that side what it has missed.
    for (const Host* host : side) state_.world.get_network().reset_connections(host->get_name(), 1);
    set_partition(side, false);
    if (random_.draw_chance(0.5)) crash_hosts(clients_.get_hosts());
    start_hosts(clients_.get_hosts());
  }

  void set_partition(const std::vector<Host*>& side, bool is_active) {
    SimulatedNetwork& network = state_.world.get_network();
    const auto set_link =
        is_active ? &SimulatedNetwork::block_link : &SimulatedNetwork::unblock_link;
    std::vector<Host*> others = cluster_.get_hosts();
    for (const auto& proxy : cluster_.get_proxies()) others.push_back(proxy.get());
    for (Host* host : side) std::erase(others, host);
    for (Host* host : side) {
      host->active_fault_count = is_active ? 1 : 0;
      for (const Host* other : others) {
        (network.*set_link)(host->get_name(), other->get_name());
        (network.*set_link)(other->get_name(), host->get_name());
      }
    }
    cluster_.update_impairments();
  }

  void stop_gracefully() {
    const auto stop_servers = [&](std::span<ServerFault* const> servers) {
      for (const ServerFault* server : servers) server->host->stop_gracefully([] {});
      cluster_.update_impairments();
      const auto is_running = [](const ServerFault* server) { return server->host->is_running(); };
      if (!wait_until([&] { return std::ranges::none_of(servers, is_running); }, kVerdictTimeout)) {
        state_.report_violation(make_violation("slow_stop", cluster_.describe_replicas()));
      }
    };
    stop_servers(std::span(faults_).first(faults_.size() - managers_.size()));
    stop_servers(std::span(faults_).last(managers_.size()));
  }

  void record_persisted_lsns() {
    for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
      for (const ReplicaStatus& status : get_replica_statuses(node_id)) {
        if (get_lsn_index(status.persisted_lsn) == 0) continue;
        nodes_[node_id].persisted_lsn =
            std::max(nodes_[node_id].persisted_lsn, status.persisted_lsn);
      }
    }
  }

  void record_ballots_at_manager_loss() {
    for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
      state_.ballots_at_manager_loss[node_id] =
          std::ranges::max(get_replica_statuses(node_id), {}, &ReplicaStatus::ballot).ballot;
    }
  }

  void check_restart() {
    const bool are_all_present = select_hosts(kAbsent).empty() && select_hosts(kDestroyed).empty();
    const auto must_serve = [&](NodeId node_id) {
      // Only a witness can expose the revert of a single copy.
      const bool has_witnesses = nodes_[node_id].count_disks(kNone) > 1 &&
                                 std::ranges::all_of(nodes_, &NodeFaults::has_half_running);
      return nodes_[node_id].has_restart_quorum() && (are_all_present || has_witnesses);
    };
    observe_nodes("restart_waits", must_serve, [] {});
  }

  bool has_replica_on_reverted_host(const NodeFaults& node) const {
    return std::ranges::any_of(select_hosts(kReverted), [&](const Host* reverted) {
      return std::ranges::any_of(node.replicas, [&](const ServerFault& replica) {
        return get_address_host(replica.host->get_address()) ==
               get_address_host(reverted->get_address());
      });
    });
  }

  bool has_running_survivor(NodeId node_id) const {
    const Manager* leader = find_leader();
    if (leader == nullptr || loses_manager_state_) return false;
    // Without half of one node, the lost replicas may have approved a move of the managers.
    // Beside a reverted host, only voters that have kept their sessions rule that out.
    const auto is_proof = [&](const NodeFaults& node) {
      return node.has_half_running() &&
             (leader == initial_leader_ || !has_replica_on_reverted_host(node));
    };
    if (!state_.scenario.uses_shared_store && std::ranges::none_of(nodes_, is_proof)) return false;
    const FailureEntry* entry = leader->get_failure_log().find_latest_entry(node_id);
    // After a loss of the managers' state in an earlier round, only a new election is a proof.
    if (entry == nullptr || entry->ballot <= state_.ballots_at_manager_loss[node_id]) return false;
    return std::ranges::any_of(cluster_.get_replicas(node_id), [&](const auto& host) {
      return host->get_address() == entry->primary_address && host->is_running() &&
             is_voter(host->get_replica()->get_status());
    });
  }

  void resume_nodes(const Snapshots& current_disks) {
    ResumeNodes request;
    for (const DiskFault kind : {kDestroyed, kEmpty, kReverted}) {
      for (const Host* host : select_hosts(kind)) {
        request.destroyed_addresses.push_back(host->get_address());
      }
    }
    std::vector<NodeId> waiting_node_ids;
    for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
      if (!get_node_status(node_id).is_available && nodes_[node_id].count_disks(kAbsent) == 0) {
        waiting_node_ids.push_back(node_id);
      }
    }
    if (random_.draw_chance(0.3)) {
      send_request(request);
      state_.world.run_for(
          random_.draw_duration({0ms, random_.draw_choice<Duration>({5ms, 80ms})}));
      initial_leader_ = nullptr;
      restart_random_servers();
    }
    const auto must_serve = [&](NodeId node_id) {
      const auto& replicas = cluster_.get_replicas(node_id);
      const size_t running_count = std::ranges::count_if(replicas, &Host::is_running);
      return 2 * running_count > replicas.size() &&
             (nodes_[node_id].has_half_of_disks() || has_running_survivor(node_id));
    };
    observe_nodes("resume_refused", must_serve, [&] { send_request(request); });

    // A false statement alone must lose nothing.
    for (const NodeFaults& node : nodes_) {
      for (const ServerFault& fault : node.replicas) {
        if (fault.kind == kDestroyed && node.count_undetectable_reverts() == 0 &&
            (node.replicas.size() == 1 || random_.draw_chance(0.3))) {
          restore_snapshots(std::vector{fault.host}, current_disks);
        }
      }
    }
    start_hosts(select_hosts(kDestroyed));
    observe_nodes("resume_refused", must_serve, [&] { send_request(request); });
    channels_.clear();
    for (const NodeId node_id : waiting_node_ids) {
      if (!get_node_status(node_id).is_available) continue;
      ++state_.counters.resumed_node_count;
      state_.counters.sole_survivor_count += !nodes_[node_id].has_half_of_disks();
    }
  }

  void restart_random_servers() {
    std::vector<Host*> hosts = cluster_.get_hosts();
    const double probability = random_.draw_choice({0.3, 1.0});
    std::erase_if(hosts, [&](Host* host) {
      return !host->is_running() || !random_.draw_chance(probability);
    });
    crash_hosts(hosts);
    start_hosts(hosts);
  }

  void send_request(const ResumeNodes& request) {
    for (const auto& host : managers_) {
      if (host->get_leader() == nullptr) continue;
      MessageChannel& channel = channels_.emplace_back([](ByteView) { return false; }, [] {});
      channel.connect(operator_process_, host->get_address());
      channel.send(Hello{.cluster_id = state_.config.cluster_id,
                         .purpose = ConnectionPurpose::kAdministration});
      channel.send(request);
    }
  }

  void return_disks(const Snapshots& current_disks) {
    for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
      if (served_node_ids_.contains(node_id)) continue;
      spdlog::debug("return the disks of node {}", node_id);
      std::vector<Host*> hosts;
      for (const ServerFault& fault : nodes_[node_id].replicas) {
        if (fault.kind != kNone && fault.kind != kAbsent) hosts.push_back(fault.host);
      }
      crash_hosts(hosts);
      restore_snapshots(hosts, current_disks);
      start_hosts(hosts);
    }
    observe_nodes(
        "restart_waits", [](NodeId) { return true; }, [] {});
    if (!wait_until_intact(kVerdictTimeout)) state_.report_violation(cluster_.check_health());
  }

  // Runs until every node serves, or until the others have needed an operator for kObservationTime.
  // Reports `check_name` if a node for which `must_serve` holds is unavailable at kRestartTimeout.
  void observe_nodes(std::string_view check_name, absl::FunctionRef<bool(NodeId)> must_serve,
                     absl::FunctionRef<void()> run_command) {
    const SimulatedWorld& world = state_.world;
    WorldTime command_time = world.get_time();
    WorldTime end_time = world.get_time() + kObservationTime;
    std::optional<NodeId> late_node_id;
    const auto is_settled = [&] {
      if (world.get_time() >= command_time) {
        run_command();
        command_time += kCommandInterval;
      }
      check_failure_logs();
      std::vector<NodeStatus> statuses = get_node_statuses();
      statuses.resize(nodes_.size());
      late_node_id.reset();
      for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
        const NodeStatus& status = statuses[node_id];
        if (status.is_available && has_serving_majority(node_id)) {
          served_node_ids_.insert(node_id);
          continue;
        }
        if (must_serve(node_id)) late_node_id = node_id;
        const bool is_catching_up =
            status.wait_kind == WaitKind::kNoFollowers &&
            std::ranges::all_of(cluster_.get_replicas(node_id), &Host::is_running);
        if (late_node_id || is_catching_up || status.wait_kind <= WaitKind::kElection) {
          end_time = world.get_time() + kObservationTime;
        }
        statuses[node_id].is_available = false;
      }
      return world.get_time() >= end_time ||
             std::ranges::all_of(statuses, &NodeStatus::is_available);
    };
    if (wait_until(is_settled, kRestartTimeout) || !late_node_id) return;
    state_.report_violation(make_violation(
        check_name, fmt::format("node_id={} wait_reason={}{}", *late_node_id,
                                get_node_status(*late_node_id).wait_reason, describe_faults())));
  }

  // The status of a manager can be seconds older than a power loss of the replicas.
  bool has_serving_majority(NodeId node_id) const {
    const std::vector<ReplicaStatus> statuses = get_replica_statuses(node_id);
    const size_t voter_count = std::ranges::count_if(statuses, is_voter);
    return cluster_.find_primary(node_id) != nullptr && 2 * voter_count > statuses.size();
  }

  // A primary serves from its failure entry on, even if a late report stops it at once.
  void check_failure_logs() {
    const Manager* leader = find_leader();
    for (NodeId node_id = 0; node_id < nodes_.size() && leader != nullptr; ++node_id) {
      const Lsn lsn = nodes_[node_id].persisted_lsn;
      if (lsn == 0 || !leader->get_failure_log().is_lost(node_id, lsn)) continue;
      state_.report_violation(make_violation(
          "continued_past_loss",
          fmt::format("node_id={} persisted_lsn={:#x}{}", node_id, lsn, describe_faults())));
    }
  }

  std::string describe_faults() const {
    std::string text;
    for (const ServerFault* fault : faults_) {
      if (fault->kind == kNone) continue;
      text += fmt::format(" {}={}", fault->host->get_name(),
                          kDiskFaultNames.at(static_cast<size_t>(fault->kind)));
    }
    return text + cluster_.describe_replicas();
  }

  std::vector<Host*> select_hosts(DiskFault kind) const {
    std::vector<Host*> hosts;
    for (const ServerFault* fault : faults_) {
      if (fault->kind == kind) hosts.push_back(fault->host);
    }
    return hosts;
  }

  std::vector<ReplicaStatus> get_replica_statuses(NodeId node_id) const {
    std::vector<ReplicaStatus> statuses;
    for (const auto& host : cluster_.get_replicas(node_id)) {
      statuses.push_back(host->is_running() ? host->get_replica()->get_status() : ReplicaStatus());
    }
    return statuses;
  }

  Random& random_ = state_.random;
  const NodeId node_id_;
  // The last updates of node_id_ reach no witness, and only disks that then have a fault.
  const bool hides_last_updates_ = random_.draw_chance(0.4);
  std::vector<NodeFaults> nodes_;
  std::vector<ServerFault> manager_faults_;
  // The faults of the replicas, then those of the managers.
  std::vector<ServerFault*> faults_;
  ServerHost* isolated_replica_ = nullptr;
  bool loses_manager_state_ = false;
  // The leader before the faults. Null once a manager is cut off, or sound servers have restarted.
  const Manager* initial_leader_ = nullptr;
  std::set<NodeId> served_node_ids_;
  SimulatedProcess operator_process_{state_.world, "recovery-operator"};
  std::deque<MessageChannel> channels_;
};

}  // namespace

void lose_disks(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients,
                NodeId node_id) {
  DiskLoss(state, cluster, clients, node_id).run();
}

}  // namespace minitx::simulator
