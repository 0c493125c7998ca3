#include "backup/backup_state.h"

#include <algorithm>

#include "base/errors.h"
#include "node/serving/request.h"

namespace minitx {

BackupState::BackupState(const Catalog& catalog, const std::vector<Image*>& images)
    : catalog_(catalog) {
  for (NodeId node_id = 0; node_id < images.size(); ++node_id) {
    states_.push_back(std::make_unique<NodeState>(node_id, *images[node_id]));
    reports_[node_id] = {};
  }
}

Status BackupState::load_node(NodeId node_id, Disk& disk) {
  NodeReport& report = reports_.at(node_id);
  MINITX_ASSIGN_OR_RETURN(report, load_node_disk(disk, *states_[node_id]));
  MINITX_RETURN_IF_ERROR(check_cut(catalog_, node_id, report));
  states_[node_id]->get_image().grow(catalog_.nodes[node_id].size_bytes);
  return {};
}

// The restored nodes would also add a failure entry each, at the end of their copies.
bool BackupState::has_lost_point(const DependencyVector& vector) const {
  return std::ranges::any_of(vector, [&](const Point& point) {
    return point.node_id >= states_.size() ||
           point.lsn > reports_.at(point.node_id).last_data_lsn ||
           states_[point.node_id]->get_durability().is_lost(DependencyVector{point});
  });
}

void BackupState::undo_lost_commits(NodeState& state) const {
  const auto commits = state.get_speculative_commits().get_commits();
  for (auto commit = commits.rbegin(); commit != commits.rend(); ++commit) {
    if (!has_lost_point((*commit)->remote_points)) continue;
    state.remove_lost_commit((*commit)->lsn, [&](const UndoItem& item) {
      revert_modification(item, state.get_image());
    });
  }
}

std::optional<std::vector<VoteSummary>> BackupState::find_commit_votes(
    const AttemptId& attempt_id, const ParticipantList& participants,
    const RestorePlan& plan) const {
  std::vector<VoteSummary> votes;
  for (const ParticipantToken& participant : participants) {
    const NodeId node_id = participant.node_id;
    if (node_id >= states_.size()) return std::nullopt;
    const NodeState& state = *states_[node_id];
    // A participant keeps a commit for as long as another one has the vote open (S5).
    if (auto outcome = state.get_outcomes().find_peer_outcome(attempt_id)) return outcome->votes;
    const auto open_vote = state.get_open_votes().find(attempt_id);
    if (open_vote == state.get_open_votes().end() ||
        std::ranges::count(plan.aborted_attempts[node_id], attempt_id) > 0) {
      continue;
    }
    Request vote;
    restore_vote(open_vote->second, node_id, vote);
    if (!has_lost_point(vote.vector)) votes.push_back({node_id, vote.vote_lsn, vote.allocations});
  }
  if (votes.size() < participants.size()) return std::nullopt;
  return votes;
}

Status BackupState::recover_images() {
  for (const auto& state : states_) undo_lost_commits(*state);
  const RestorePlan plan = plan_restore(catalog_, reports_);
  for (NodeId node_id = 0; node_id < states_.size(); ++node_id) {
    // Open votes hold their locks, so their order does not matter.
    for (const NodeState::OpenVote* open_vote : states_[node_id]->list_open_votes()) {
      Request vote;
      restore_vote(*open_vote, node_id, vote);
      const auto votes = find_commit_votes(vote.get_id(), vote.prepare.participants, plan);
      if (!votes) continue;
      if (!substitute_allocations(vote, *votes)) {
        return make_error(StatusCode::kCorruption,
                          "a vote names an allocation that is missing: node_id={} lsn={:#x}",
                          node_id, vote.vote_lsn);
      }
      CommitRecord record;
      apply_modifications(vote, states_[node_id]->get_image(), record);
    }
  }
  return {};
}

}  // namespace minitx
