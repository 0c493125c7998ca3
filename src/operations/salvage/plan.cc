#include "salvage/plan.h"

#include <absl/strings/str_join.h>

#include "base/errors.h"
#include "config/address.h"
#include "salvage/attempt_resolution.h"

namespace minitx {
namespace {

// A forgotten summary must not pass for a lost disk.
Status check_summaries(const MergedEvidence& evidence, const SalvageChoices& choices) {
  std::vector<std::string> addresses = evidence.manager_addresses;
  for (const NodeEvidence& node : evidence.nodes) {
    for (const ReplicaConfig& replica : node.config.replicas) addresses.push_back(replica.address);
  }
  std::erase_if(addresses, [&](const std::string& address) {
    return evidence.sources_by_address.contains(address) ||
           choices.destroyed_addresses.contains(address);
  });
  if (addresses.empty()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "some servers have no summary; run `minitx salvage summarize` on their hosts "
                    "with the latest cluster.toml, or pass --without if their disks are "
                    "destroyed: {}",
                    absl::StrJoin(addresses, ", "));
}

Status check_choices(const MergedEvidence& evidence, const SalvageChoices& choices) {
  for (const std::string& address : choices.chosen_addresses) {
    const auto source = evidence.sources_by_address.find(address);
    if (source == evidence.sources_by_address.end() || source->second->copy.get_last_lsn() == 0) {
      return make_error(StatusCode::kInvalidArgument,
                        "--use {}: no replica with a copy has that "
                        "address",
                        address);
    }
  }
  for (const NodeId node_id : choices.zeroed_node_ids) {
    if (node_id < evidence.nodes.size()) continue;
    return make_error(StatusCode::kInvalidArgument, "--zero-node {}: the cluster has node_count={}",
                      node_id, evidence.nodes.size());
  }
  return {};
}

NodePlan make_node_plan(ClusterId cluster_id, NodeId node_id, const NodeEvidence& node,
                        const SourceChoice& choice) {
  NodePlan plan{.cluster_id = cluster_id,
                .node_id = node_id,
                .size_bytes = node.config.size_bytes,
                .last_lsn = choice.log.get_last_lsn(),
                .problems = choice.problems};
  if (const SourceSummary* source = choice.log.source) {
    plan.size_bytes = std::max(plan.size_bytes, source->copy.image_bytes);
    plan.source_address = source->address;
    plan.source_fingerprint = source->copy.fingerprint;
    plan.damaged_ranges = choice.log.damaged_ranges;
    plan.repairs = choice.log.repairs;
    plan.export_bytes = source->copy.export_bytes;
  }
  return plan;
}

std::string describe_problem(const SourceSummary& source) {
  if (!source.problem.empty()) return source.problem;
  if (!source.copy.damaged_ranges.empty()) return "the checkpoint is damaged";
  return source.copy.has_other_address ? "the directory belongs to another address" : "";
}

}  // namespace

NodePlan make_repair_plan(const NodePlan& node, const ChunkRepair& repair) {
  NodePlan plan{node.cluster_id,           node.node_id,   node.size_bytes, repair.source_address,
                repair.source_fingerprint, repair.last_lsn};
  plan.selected_ranges = repair.ranges;
  for (const NodeRange& range : repair.ranges) plan.export_bytes += range.length;
  return plan;
}

StatusOr<SalvagePlan> plan_salvage(const ClusterConfig& config,
                                   std::span<const SourceSummary> summaries,
                                   const SalvageChoices& choices) {
  MINITX_ASSIGN_OR_RETURN(const MergedEvidence evidence,
                          merge_evidence(config, summaries, choices.destroyed_addresses));
  MINITX_RETURN_IF_ERROR(check_choices(evidence, choices));
  MINITX_RETURN_IF_ERROR(check_summaries(evidence, choices));
  SalvagePlan plan{config.cluster_id};
  std::vector<SurvivingLog> logs;
  std::vector<std::string> missing_choices;
  for (NodeId node_id = 0; node_id < evidence.nodes.size(); ++node_id) {
    const StatusOr<SourceChoice> choice = choose_source(node_id, evidence, choices);
    if (choice.status().code() == StatusCode::kFailedPrecondition) {
      missing_choices.push_back(choice.status().message());
      continue;
    }
    MINITX_RETURN_IF_ERROR(choice.status());
    plan.nodes.push_back(
        make_node_plan(config.cluster_id, node_id, evidence.nodes[node_id], *choice));
    logs.push_back(choice->log);
  }
  if (!missing_choices.empty()) {
    return Status(StatusCode::kFailedPrecondition, absl::StrJoin(missing_choices, "\n"));
  }
  resolve_attempts(evidence, logs, choices, plan);
  for (const auto& [address, source] : evidence.sources_by_address) {
    plan.sources.push_back({address, source->copy.fingerprint, describe_problem(*source)});
  }
  // The other name is that of etcd.
  std::ranges::copy_if(choices.destroyed_addresses, std::back_inserter(plan.destroyed_addresses),
                       [](const std::string& name) { return split_address(name).ok(); });
  return plan;
}

}  // namespace minitx
