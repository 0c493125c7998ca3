#include "manager/exclusion_rule.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "base/safety_rules.h"

namespace minitx {
namespace {

constexpr std::string_view kInclusionLabel = "inclusion-";

// The term_id tells it from a marker that reverted managers append at the same epoch.
FailureEntry make_inclusion_marker(NodeId node_id, const Exclusion& end) {
  return {.node_id = kMarkerNodeId,
          .primary_address = fmt::format("{}{}", kInclusionLabel, node_id),
          .term_id = uint64_t{end.ballot} << 32 | end.sequence_number};
}

}  // namespace

void store_exclusion(NodeId node_id, const Report& report, bool is_ballot_confirmed, bool is_known,
                     StateKeeper& keeper) {
  const BallotRecord& record = keeper.get_state().ballots[node_id];
  const Exclusion& exclusion = report.exclusion;
  if (exclusion.sequence_number == 0 && !record.exclusion.is_active()) return;
  if (exclusion.ballot != record.ballot ||
      exclusion.get_version() < record.exclusion.get_version()) {
    return;
  }
  // An inherited exclusion is proven only once both other replicas have started the new ballot.
  if (exclusion.is_active() && !(is_ballot_confirmed && report.status.is_serving)) return;
  const bool has_same_index = exclusion.replica_index == record.exclusion.replica_index;
  const bool is_unreverted =
      exclusion.is_active() && has_same_index && (is_known || record.is_exclusion_unreverted);
  if (exclusion == record.exclusion && is_unreverted == record.is_exclusion_unreverted) return;
  if (record.exclusion.is_active() && !has_same_index) {
    keeper.modify_state().failure_log.append_entry(make_inclusion_marker(node_id, exclusion));
  }
  BallotRecord& new_record = keeper.modify_state().ballots[node_id];
  new_record.exclusion = exclusion;
  new_record.is_exclusion_unreverted = is_unreverted;
}

std::optional<NodeId> parse_inclusion_marker(const FailureEntry& entry) {
  NodeId node_id = 0;
  if (entry.node_id != kMarkerNodeId || !entry.primary_address.starts_with(kInclusionLabel) ||
      !absl::SimpleAtoi(entry.primary_address.substr(kInclusionLabel.size()), &node_id)) {
    return std::nullopt;
  }
  return node_id;
}

void discard_exclusion(NodeId node_id, StateKeeper& keeper) {
  const std::vector<BallotRecord>& records = keeper.get_state().ballots;
  if (node_id >= records.size() || !records[node_id].exclusion.is_active()) return;
  BallotRecord& record = keeper.modify_state().ballots[node_id];
  record.exclusion = {};
  record.is_exclusion_unreverted = false;
}

void discard_exclusions_if_behind(const FailureLogSummary& witness_log, StateKeeper& keeper) {
  if (keeper.get_state().failure_log.find_common_epoch(witness_log) == witness_log.epoch) return;
  for (NodeId node_id = 0; node_id < keeper.get_state().ballots.size(); ++node_id) {
    discard_exclusion(node_id, keeper);
  }
}

std::optional<size_t> find_excluded_index(NodeId node_id, const StateKeeper& keeper) {
  const ClusterState& state = keeper.get_state();
  const BallotRecord& record = state.ballots[node_id];
  if (!record.exclusion.is_active() || record.own_ballot != record.ballot ||
      state.membership.nodes[node_id].replicas.size() != Exclusion::kReplicaCount) {
    return std::nullopt;
  }
  const size_t index = record.exclusion.replica_index;
  const bool is_reliable = record.is_exclusion_unreverted ||
                           keeper.get_settings().managers_have_own_disks ||
                           !is_rule_enabled(SafetyRule::kIndependentManagers);
  return is_reliable ? std::optional(index) : std::nullopt;
}

}  // namespace minitx
