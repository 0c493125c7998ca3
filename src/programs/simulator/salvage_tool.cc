#include "simulator/salvage_tool.h"

#include <fmt/format.h>

#include <map>

#include "base/errors.h"
#include "salvage/salvaged_image.h"
#include "simulator/salvage_checker.h"

namespace minitx::simulator {
namespace {

class SalvageTool {
 public:
  SalvageTool(SimulationState& state, SimulatedCluster& cluster)
      : state_(state), cluster_(cluster) {
    for (Host* host : cluster.get_hosts()) {
      SimulatedDisk& disk = disks_.emplace_back(world_, "/" + host->get_name());
      disk.restore_snapshot(host->get_disk().take_snapshot());
      mounts_[host->get_address()] = disk.mount(process_);
    }
  }

  StatusOr<SalvagePlan> create_plan(SalvageChoices choices, bool confirms_membership) {
    std::vector<SourceSummary> summaries;
    for (const auto& host : cluster_.get_managers()) {
      MINITX_ASSIGN_OR_RETURN(summaries.emplace_back(), summarize_host(*host, std::nullopt));
      if (confirms_membership) summaries.back().finished_ballots.resize(state_.scenario.node_count);
    }
    for (NodeId node_id = 0; node_id < state_.scenario.node_count; ++node_id) {
      bool has_copy = false;
      for (const auto& host : cluster_.get_replicas(node_id)) {
        MINITX_ASSIGN_OR_RETURN(summaries.emplace_back(), summarize_host(*host, node_id));
        has_copy |= summaries.back().copy.get_last_lsn() != 0;
      }
      if (!has_copy) choices.zeroed_node_ids.insert(node_id);
    }
    return plan_salvage(state_.config, summaries, choices);
  }

  // Returns the history so far, with a final read of the salvaged bytes.
  StatusOr<History> read_salvaged_state(const SalvagePlan& plan) {
    std::vector<Bytes> images;
    for (const NodePlan& node : plan.nodes) {
      const auto find_disk = [&](const std::string& address) { return mounts_[address].get(); };
      MINITX_ASSIGN_OR_RETURN(auto repairs, SalvagedImage::load_repairs(node, find_disk));
      MINITX_ASSIGN_OR_RETURN(
          const auto image,
          SalvagedImage::load(node, find_disk(node.source_address), std::move(repairs)));
      MINITX_ASSIGN_OR_RETURN(images.emplace_back(),
                              image->read_range(0, state_.layout.get_node_bytes()));
    }
    History history = state_.history;
    Operation& read = history.operations.emplace_back(
        Operation{.id = static_cast<OperationId>(history.operations.size() + 1),
                  .session_index = UINT32_MAX,
                  .submit_event = history.event_count + 1,
                  .result = TransactionResult{.committed = true, .durable = true},
                  .result_event = history.event_count + 2,
                  .is_durable = true});
    generate_final_read(state_.layout, state_.scenario.node_count, read);
    for (const Access& access : read.accesses) {
      read.result->reads.push_back(images[access.range.node_id].substr(
          state_.layout.get_offset(access.range), state_.layout.get_length(access.range)));
    }
    // The stop counts as a crash of every node, which the operator may have delayed.
    history.impairments.push_back({.last_crash_time = state_.world.get_time(),
                                   .crash_count = state_.scenario.node_count,
                                   .has_majority_crashed = true});
    return history;
  }

 private:
  StatusOr<SourceSummary> summarize_host(const Host& host, std::optional<NodeId> node_id) {
    const ClusterProcess source{
        .node_id = node_id, .address = host.get_address(), .cluster_id = state_.config.cluster_id};
    return !node_id && state_.scenario.uses_shared_store
               ? summarize_manager_state(source, cluster_.get_shared_store().state.values)
               : summarize_source(source, *mounts_[source.address], {.verifies_checkpoint = true});
  }

  SimulationState& state_;
  SimulatedCluster& cluster_;
  SimulatedWorld world_{1};
  std::deque<SimulatedDisk> disks_;
  SimulatedProcess process_{world_, "salvage"};
  // By server address.
  std::map<std::string, std::unique_ptr<Disk>> mounts_;
};

std::string describe_plan(const SalvagePlan& plan) {
  std::string text = fmt::format("\n  in a salvage with attempt_count={}", plan.attempts.size());
  for (const NodePlan& node : plan.nodes) {
    text += fmt::format("\n  node_id={} source={} last_lsn={:#x} {}", node.node_id,
                        node.source_address, node.last_lsn, fmt::join(node.problems, "; "));
  }
  return text;
}

}  // namespace

Status check_salvage(SimulationState& state, SimulatedCluster& cluster, SalvageRequest request) {
  SalvageTool tool(state, cluster);
  const StatusOr<SalvagePlan> plan =
      tool.create_plan(std::move(request.choices), request.confirms_membership);
  const StatusOr<History> history = plan.ok() ? tool.read_salvaged_state(*plan) : plan.status();
  if (!history.ok()) return make_violation("salvage_failed", history.status().message());
  ++(plan->is_lossless() ? state.counters.lossless_salvage_count
                         : state.counters.lossy_salvage_count);
  const Status status =
      request.must_be_lossless && !plan->is_lossless()
          ? make_violation("salvage_reports_loss", "half of the disks are sound")
          : check_salvaged_state(state.layout, *history, *plan, request.copy_time);
  return status.ok() ? status : Status(status.code(), status.message() + describe_plan(*plan));
}

}  // namespace minitx::simulator
