#include "backup/restore_plan.h"

#include <algorithm>
#include <set>

#include "base/safety_rules.h"

namespace minitx {
namespace {

// Returns the attempts with an open vote that another record proves to be committed: a
// participant's commit, or an update that depends on the vote.
std::set<AttemptId> find_committed_attempts(const NodeReports& reports) {
  std::set<std::pair<NodeId, Lsn>> committed_points;
  for (const auto& [node_id, report] : reports) {
    for (const Point& point : report.committed_points) {
      committed_points.emplace(point.node_id, point.lsn);
    }
  }
  std::set<AttemptId> attempt_ids;
  for (const auto& [node_id, report] : reports) {
    for (const VoteReport& vote : report.open_votes) {
      if (committed_points.contains({node_id, vote.lsn})) attempt_ids.insert(vote.attempt_id);
    }
  }
  return attempt_ids;
}

// For a backup without outcomes. An attempt that has no such proof is aborted if a vote is missing,
// and otherwise undecided.
void presume_aborts(const NodeReports& reports, RestorePlan& plan) {
  const std::set<AttemptId> committed_attempts = find_committed_attempts(reports);
  std::map<AttemptId, size_t> vote_counts;
  for (const auto& [node_id, report] : reports) {
    for (const VoteReport& vote : report.open_votes) {
      if (committed_attempts.contains(vote.attempt_id)) continue;
      plan.aborted_attempts[node_id].push_back(vote.attempt_id);
      if (++vote_counts[vote.attempt_id] == vote.participant_count) {
        plan.undecided_attempts.insert(vote.attempt_id);
      }
    }
  }
}

void add_recorded_aborts(const Catalog& catalog, const NodeReports& reports, RestorePlan& plan) {
  for (const auto& [node_id, report] : reports) {
    for (const CatalogVote& vote : catalog.nodes[node_id].open_votes) {
      if (!vote.is_committed) plan.aborted_attempts[node_id].push_back(vote.attempt_id);
    }
  }
}

}  // namespace

bool requires_all_reports(const Catalog& catalog, const NodeReports& reports) {
  return !catalog.has_vote_outcomes && std::ranges::any_of(reports, [](const auto& entry) {
    return !entry.second.open_votes.empty();
  });
}

RestorePlan plan_restore(const Catalog& catalog, const NodeReports& reports) {
  RestorePlan plan{.backup_id = compute_backup_id(catalog)};
  plan.aborted_attempts.resize(catalog.nodes.size());
  if (!is_rule_enabled(SafetyRule::kRestoredAborts)) return plan;
  if (catalog.has_vote_outcomes) {
    add_recorded_aborts(catalog, reports, plan);
  } else {
    presume_aborts(reports, plan);
  }
  // A record after an unfinished failover would move the end_lsn of the node's next failure entry
  // beyond the points that the failover lost. Such a node needs no abort: its new primary sealed
  // the open votes, so only another participant can have accepted a revocation.
  for (const auto& [node_id, report] : reports) {
    if (report.ends_in_failover) plan.aborted_attempts[node_id].clear();
  }
  return plan;
}

}  // namespace minitx
