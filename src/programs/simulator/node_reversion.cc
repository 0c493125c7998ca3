#include "simulator/node_reversion.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/administration_messages.h"
#include "node/node_state.h"
#include "simulator/fault_script.h"

namespace minitx::simulator {
namespace {

// The bound of docs/guarantees.md, with a margin for slow syncs.
constexpr Duration kPeerLogTime = 300ms;
constexpr Duration kMaxPeerStartDelay = 500ms;
// An idle client has replaced a silent connection to a manager or a proxy by then.
constexpr Duration kResubscriptionTime = 15s;

enum class Witness : uint8_t { kStore, kPeer, kClient };

constexpr std::string_view kOldDiskReason = "the data directory is old";

class NodeReversion : FaultScript {
 public:
  NodeReversion(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients,
                NodeId node_id)
      : FaultScript(state, cluster, clients), node_id_(node_id) {
    for (NodeId index = 0; index < state.scenario.node_count; ++index) {
      for (const auto& host : cluster.get_replicas(index)) {
        (index == node_id ? replicas_ : peers_).push_back(host.get());
      }
    }
  }

  void run() {
    if (!wait_until_intact()) return;
    const Snapshots old_disks = take_snapshots(replicas_);
    for (ReplicaHost* host : replicas_) {
      old_last_lsn_ = std::max(old_last_lsn_, host->get_replica()->get_status().last_lsn);
    }
    const Witness witness = !peers_.empty() && state_.random.draw_chance(0.5)
                                ? Witness::kPeer
                                : state_.random.draw_choice({Witness::kStore, Witness::kClient});
    const bool is_informed = witness == Witness::kPeer    ? inform_only_peer()
                             : witness == Witness::kStore ? inform_only_store()
                                                          : inform_client();
    if (!is_informed) return start_hosts(managers_);

    spdlog::debug("revert disks of node {}: witness={}", node_id_, static_cast<int>(witness));
    // The clients would testify too.
    if (witness != Witness::kClient) std::ranges::for_each(clients_.get_hosts(), &Host::pause);
    crash_hosts(replicas_);
    const Snapshots current_disks = take_snapshots(replicas_);
    restore_snapshots(replicas_, old_disks);
    start_hosts(managers_);
    if (witness == Witness::kClient) state_.world.run_for(kResubscriptionTime);
    start_hosts(replicas_);
    if (witness == Witness::kPeer) {
      state_.world.run_for(state_.random.draw_choice<Duration>({0ms, 10ms, kMaxPeerStartDelay}));
      start_hosts(peers_);
    } else {
      start_awaited_peers();
    }
    check_node_waits();

    spdlog::debug("restore current disks of node {}", node_id_);
    crash_hosts(replicas_);
    restore_snapshots(replicas_, current_disks);
    start_hosts(replicas_);
    start_hosts(peers_);
    if (witness != Witness::kClient) std::ranges::for_each(clients_.get_hosts(), &Host::resume);
  }

 private:
  // Runs operations until `get_lsn` of a serving primary among `hosts` is a record that the old
  // disks lack, and sets missing_lsn_ to it.
  bool wait_for_evidence(const std::vector<ReplicaHost*>& hosts,
                         absl::FunctionRef<Lsn(Replica&)> get_lsn) {
    clients_.start_burst(state_.scenario.burst_operation_count);
    const auto is_witness = [&](ReplicaHost* host) {
      missing_lsn_ = host->is_serving() ? get_lsn(*host->get_replica()) : 0;
      return missing_lsn_ > old_last_lsn_ && get_lsn_index(missing_lsn_) != 0;
    };
    return wait_until([&] { return std::ranges::any_of(hosts, is_witness); }, kPreconditionTimeout);
  }

  // These functions return false if the workload has persisted nothing that the witness could see.
  bool inform_only_store() {
    const auto get_lsn = [](Replica& primary) { return primary.get_status().persisted_lsn; };
    if (!wait_for_evidence(replicas_, get_lsn)) return false;
    state_.world.run_for(kManagerStoreTime);
    crash_hosts(managers_);
    crash_hosts(peers_);
    return true;
  }

  bool inform_only_peer() {
    crash_hosts(managers_);
    const auto get_lsn = [this](Replica& primary) {
      return primary.get_node_state()->get_known_persisted_lsn(node_id_);
    };
    if (!wait_for_evidence(peers_, get_lsn)) return false;
    if (state_.random.draw_chance(0.5)) {
      state_.world.run_for(kPeerLogTime);
      crash_hosts(peers_);
    }
    return true;
  }

  // Another node may know of the update too.
  bool inform_client() {
    crash_hosts(managers_);
    const EventIndex first_event = state_.history.event_count;
    const auto is_missing = [&](const Operation& operation) {
      return operation.submit_event > first_event && operation.is_committed() &&
             operation.is_durable && operation.receipt_node_ids.contains(node_id_);
    };
    missing_lsn_ = old_last_lsn_ + 1;
    clients_.start_burst(state_.scenario.burst_operation_count);
    return wait_until([&] { return std::ranges::any_of(state_.history.operations, is_missing); },
                      kPreconditionTimeout);
  }

  bool needs_operator(std::string_view reason_prefix) const {
    const std::vector<NodeStatus> nodes = get_node_statuses();
    return !nodes.empty() && nodes[node_id_].needs_operator &&
           nodes[node_id_].wait_reason.starts_with(reason_prefix);
  }

  // The managers may name the stopped peers before they name the old disks.
  void start_awaited_peers() {
    const auto awaits_witness = [&] { return needs_operator("the restart waits"); };
    wait_until([&] { return awaits_witness() || needs_operator(kOldDiskReason); }, kVerdictTimeout);
    if (awaits_witness()) start_hosts(peers_);
  }

  void check_node_waits() {
    // A primary serves from its failure entry on, even if a late report stops it at once.
    const auto has_served = [&] {
      const Manager* leader = find_leader();
      return leader != nullptr && leader->get_failure_log().is_lost(node_id_, missing_lsn_);
    };
    const auto is_refused = [&] { return needs_operator(kOldDiskReason); };
    if (!wait_until([&] { return has_served() || is_refused(); }, kVerdictTimeout)) {
      state_.report_violation(make_violation(
          "no_progress", "the manager does not name the old disks" + cluster_.describe_replicas()));
    } else if (wait_until(has_served, 10 * kPollInterval)) {
      state_.report_violation(make_violation(
          "old_disk_serves", fmt::format("node_id={} missing_lsn={:#x}{}", node_id_, missing_lsn_,
                                         cluster_.describe_replicas())));
    }
  }

  const NodeId node_id_;
  std::vector<ReplicaHost*> replicas_;
  // The replicas of the other nodes.
  std::vector<ReplicaHost*> peers_;
  Lsn old_last_lsn_ = 0;
  // A persisted record that the witness has seen.
  Lsn missing_lsn_ = 0;
};

}  // namespace

void revert_node_disks(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients,
                       NodeId node_id) {
  NodeReversion(state, cluster, clients, node_id).run();
}

}  // namespace minitx::simulator
