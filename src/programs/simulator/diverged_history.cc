#include "simulator/diverged_history.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulator/fault_script.h"
#include "simulator/salvage_tool.h"

namespace minitx::simulator {
namespace {

constexpr Duration kDetectionTimeout = 3s;

class DivergedHistory : FaultScript {
 public:
  DivergedHistory(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients)
      : FaultScript(state, cluster, clients) {}

  void run(NodeId node_id) {
    if (!wait_until_intact()) return;
    const auto& replicas = cluster_.get_replicas(node_id);
    const size_t index = state_.random.draw_index(replicas.size());
    const std::vector returning_hosts = {replicas[index].get()};
    const std::string chosen_address = replicas[(index + 1) % replicas.size()]->get_address();
    save_cluster();
    continue_history();
    const Ballot abandoned_ballot = get_node_status(node_id).ballot;
    const Snapshots abandoned_disks = take_snapshots(returning_hosts);
    revert_cluster();
    continue_history();

    spdlog::debug("return an abandoned history on {}", returning_hosts[0]->get_name());
    const LogEnd current_end = find_log_end(node_id);
    const Ballot last_ballot = std::max(abandoned_ballot, get_node_status(node_id).ballot);
    save_cluster();
    restore_snapshots(returning_hosts, abandoned_disks);
    state_.report_violation(
        check_salvage(state_, cluster_, {.choices = {.chosen_addresses = {chosen_address}}}));
    start_hosts(cluster_.get_hosts());
    const auto has_stopped = [&] {
      // The returning disk is also a witness of the abandoned history of the other nodes.
      return std::ranges::any_of(get_node_statuses(), [](const NodeStatus& node) {
        return node.wait_kind == WaitKind::kDataLoss ||
               node.wait_kind == WaitKind::kDivergedCopies ||
               node.wait_kind == WaitKind::kOldCopies;
      });
    };
    if (wait_until(has_stopped, kDetectionTimeout)) {
      // The revert hides from the other checkers what `node_id` does while another node waits.
      wait_until(
          [&] {
            return get_node_status(node_id).needs_operator ||
                   find_next_entry(node_id, last_ballot) != nullptr;
          },
          kDetectionTimeout);
      check_continuation(find_next_entry(node_id, last_ballot), current_end);
      revert_cluster();
    }
    start_cluster();
  }

 private:
  // The highest LSNs of a node's running replicas.
  struct LogEnd {
    Lsn persisted_lsn = 0;
    Lsn last_lsn = 0;
  };

  LogEnd find_log_end(NodeId node_id) {
    LogEnd end;
    for (const auto& host : cluster_.get_replicas(node_id)) {
      if (host->get_replica() == nullptr) continue;
      const ReplicaStatus status = host->get_replica()->get_status();
      end = {std::max(end.persisted_lsn, status.persisted_lsn),
             std::max(end.last_lsn, status.last_lsn)};
    }
    return end;
  }

  // Returns the first failure entry of `node_id` above `ballot`, or nullptr.
  const FailureEntry* find_next_entry(NodeId node_id, Ballot ballot) const {
    const Manager* leader = find_leader();
    if (leader == nullptr) return nullptr;
    const auto entries = leader->get_failure_log().get_entries_after(0);
    const auto found = std::ranges::find_if(entries, [&](const FailureEntry& entry) {
      return entry.node_id == node_id && entry.ballot > ballot;
    });
    return found == entries.end() ? nullptr : &*found;
  }

  void check_continuation(const FailureEntry* entry, const LogEnd& end) {
    if (entry == nullptr || get_lsn_index(end.persisted_lsn) == 0 ||
        (entry->end_lsn >= end.persisted_lsn && entry->end_lsn <= end.last_lsn)) {
      return;
    }
    state_.report_violation(make_violation(
        "continued_past_loss",
        fmt::format("node_id={} end_lsn={:#x} persisted_lsn={:#x} last_lsn={:#x}", entry->node_id,
                    entry->end_lsn, end.persisted_lsn, end.last_lsn)));
  }

  void stop_cluster() {
    crash_hosts(clients_.get_hosts());
    crash_hosts(cluster_.get_hosts());
  }

  void start_cluster() {
    start_hosts(cluster_.get_hosts());
    start_hosts(clients_.get_hosts());
  }

  void continue_history() {
    start_cluster();
    if (!wait_until_intact(kVerdictTimeout)) state_.report_violation(cluster_.check_health());
    run_burst({200ms, 400ms});
  }

  void save_cluster() {
    stop_cluster();
    saved_disks_ = take_snapshots(cluster_.get_hosts());
    saved_operation_count_ = state_.history.operations.size();
  }

  // The clients that saw the results since save_cluster are gone, and the checkers ignore those.
  void revert_cluster() {
    stop_cluster();
    restore_snapshots(cluster_.get_hosts(), saved_disks_);
    for (Operation& operation : state_.history.operations) {
      if (operation.id > saved_operation_count_) operation.clear_result();
    }
  }

  Snapshots saved_disks_;
  size_t saved_operation_count_ = 0;
};

}  // namespace

void diverge_history(SimulationState& state, SimulatedCluster& cluster, SimulatedClients& clients,
                     NodeId node_id) {
  DivergedHistory(state, cluster, clients).run(node_id);
}

}  // namespace minitx::simulator
