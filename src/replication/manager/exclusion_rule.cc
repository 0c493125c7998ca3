#include "manager/exclusion_rule.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/safety_rules.h"
#include "config/address.h"

namespace minitx {
namespace {

constexpr std::string_view kInclusionLabel = "inclusion-";

// The term_id tells it from a marker that reverted managers append at the same epoch.
FailureEntry make_inclusion_marker(NodeId node_id, const Exclusion& end) {
  return {.node_id = kMarkerNodeId,
          .primary_address = fmt::format("{}{}", kInclusionLabel, node_id),
          .term_id = uint64_t{end.ballot} << 32 | end.sequence_number};
}

// If all three replicas share a host, waiting for the third does not survive the revert of its
// disk.
bool shares_host_with_manager(const Membership& membership, NodeId node_id, size_t excluded_index) {
  const std::vector<ReplicaConfig>& replicas = membership.nodes[node_id].replicas;
  const auto get_host = [&](size_t offset) {
    return get_address_host(replicas[(excluded_index + offset) % replicas.size()].address);
  };
  return std::ranges::any_of(membership.managers, [&](const std::string& address) {
    const std::string host = get_address_host(address);
    if (host == get_host(1) && host == get_host(2)) return host != get_host(0);
    return host == get_host(1) || host == get_host(2);
  });
}

}  // namespace

void store_exclusion(NodeId node_id, const Report& report, bool is_ballot_confirmed,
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
  if (exclusion == record.exclusion && exclusion.is_active() == record.is_exclusion_unreverted) {
    return;
  }
  if (record.exclusion.is_active() && exclusion.replica_index != record.exclusion.replica_index) {
    keeper.modify_state().failure_log.append_entry(make_inclusion_marker(node_id, exclusion));
  }
  BallotRecord& new_record = keeper.modify_state().ballots[node_id];
  new_record.exclusion = exclusion;
  new_record.is_exclusion_unreverted = exclusion.is_active();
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
                           !shares_host_with_manager(state.membership, node_id, index) ||
                           !is_rule_enabled(SafetyRule::kIndependentManagers);
  return is_reliable ? std::optional(index) : std::nullopt;
}

}  // namespace minitx
