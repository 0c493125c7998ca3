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
    const Snapshots abandoned_disks = take_snapshots(returning_hosts);
    revert_cluster();
    continue_history();

    spdlog::debug("return an abandoned history on {}", returning_hosts[0]->get_name());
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
    if (wait_until(has_stopped, kDetectionTimeout)) revert_cluster();
    start_cluster();
  }

 private:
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
