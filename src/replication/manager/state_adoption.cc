#include "manager/state_adoption.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "control/manager_list.h"
#include "manager/exclusion_rule.h"
#include "manager/membership_changes.h"
#include "protocol/restore_marker.h"

namespace minitx {
namespace {

void raise_ballots(ClusterState& state) {
  state.ballots.resize(state.membership.nodes.size());
  for (NodeId node_id = 0; node_id < state.ballots.size(); ++node_id) {
    const FailureEntry* entry = state.failure_log.find_latest_entry(node_id);
    Ballot& ballot = state.ballots[node_id].ballot;
    if (entry != nullptr) ballot = std::clamp(entry->ballot, ballot, kMaxBallot);
    // An interrupted forced recovery leaves an acceptance that would also cover new records.
    ballot = std::clamp(state.failure_log.get_accepted_ballot(node_id), ballot, kMaxBallot);
  }
}

// Returns the manager's membership with those further nodes of `file_nodes` that have existed.
Membership append_proven_nodes(const ClusterState& state,
                               const std::vector<NodeConfig>& file_nodes) {
  Membership membership = state.membership;
  for (size_t count = file_nodes.size(); count > membership.nodes.size(); --count) {
    if (state.failure_log.find_latest_entry(count - 1) == nullptr) continue;
    membership.nodes.insert(membership.nodes.end(), file_nodes.begin() + membership.nodes.size(),
                            file_nodes.begin() + count);
  }
  return membership;
}

// A replica that has caught up from another one has no `restore-source`, so only its marker names
// its backup. Such a replica may be serving, so the refusal does not make it exit.
Status check_same_backup(std::span<const FailureEntry> new_entries, const FailureLog& failure_log) {
  for (const FailureEntry& marker : new_entries) {
    if (!is_restore_marker(marker)) continue;
    const std::string prefix = marker.primary_address.substr(0, marker.primary_address.rfind('-'));
    for (const FailureEntry& entry : failure_log.get_entries_after(0)) {
      if (!entry.primary_address.starts_with(prefix) || entry.end_lsn == marker.end_lsn) continue;
      return make_error(StatusCode::kFailedPrecondition,
                        "other replicas were restored from another backup: backup_id={:016x} "
                        "expected_backup_id={:016x}",
                        marker.end_lsn, entry.end_lsn);
    }
  }
  return {};
}

// Another marker alone proves nothing: a manager that has lost its state appends a second one.
Status check_same_restore(std::span<const FailureEntry> new_entries,
                          const FailureLog& failure_log) {
  if (!is_repeated_restore(new_entries, failure_log.get_entries_after(0))) return {};
  FailureLog merged_log = failure_log;
  for (const FailureEntry& entry : new_entries) {
    merged_log.append_entry(entry);
    if (!merged_log.is_ballot_reused(entry.node_id, entry.ballot)) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "the data directory has served after another restore of the backup; empty "
                      "it, or repeat the restore on every host: node_id={} reused_ballot={}",
                      entry.node_id, entry.ballot);
  }
  return {};
}

}  // namespace

Status adopt_failure_entries(const FailureEntries& message, StateKeeper& keeper) {
  MINITX_ASSIGN_OR_RETURN(
      const std::vector<FailureEntry> entries,
      keeper.get_state().failure_log.find_missing_entries(message.start_epoch, message.entries));
  if (entries.empty()) return {};
  MINITX_RETURN_IF_ERROR(check_same_backup(entries, keeper.get_state().failure_log));
  MINITX_RETURN_IF_ERROR(check_same_restore(entries, keeper.get_state().failure_log));
  spdlog::warn("the manager adopts failure entries from a replica: entry_count={}", entries.size());
  ClusterState& state = keeper.modify_state();
  for (const FailureEntry& entry : entries) {
    state.failure_log.append_entry(entry);
    if (const auto node_id = parse_inclusion_marker(entry)) discard_exclusion(*node_id, keeper);
  }
  raise_ballots(state);
  return {};
}

Status adopt_membership(const Membership& membership, StateKeeper& keeper) {
  const ClusterState& old_state = keeper.get_state();
  MINITX_ASSIGN_OR_RETURN(
      Membership merged,
      merge_memberships(old_state.membership, membership.version == 0
                                                  ? append_proven_nodes(old_state, membership.nodes)
                                                  : membership));
  if (merged.version == old_state.membership.version) return {};
  spdlog::warn("the manager adopts membership changes from a replica: version={} node_count={}",
               merged.version, merged.nodes.size());
  ClusterState& state = keeper.modify_state();
  state.membership = std::move(merged);
  raise_ballots(state);
  return {};
}

void record_active_managers(const ManagerList& list, StateKeeper& keeper) {
  Membership membership = keeper.get_state().membership;
  const ManagerList stored_list = get_manager_list(membership);
  // Only the file of a manager on etcd can have a replaced address.
  if (stored_list.addresses.empty() && is_outdated(list.addresses, stored_list)) return;
  bool has_changed = set_manager_list(merge_manager_lists(list, stored_list), membership);
  if (list.addresses.size() > 1)
    has_changed |= std::exchange(membership.has_pending_managers, false);
  if (!has_changed) return;
  ++membership.version;
  keeper.modify_state().membership = std::move(membership);
}

Status adopt_image_size(NodeId node_id, uint64_t image_bytes, StateKeeper& keeper) {
  const std::vector<NodeConfig>& nodes = keeper.get_state().membership.nodes;
  if (node_id >= nodes.size() || image_bytes <= nodes[node_id].size_bytes) return {};
  Membership membership = keeper.get_state().membership;
  membership.nodes[node_id].size_bytes = image_bytes;
  return adopt_membership(membership, keeper);
}

}  // namespace minitx
