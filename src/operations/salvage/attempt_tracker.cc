#include "salvage/attempt_tracker.h"

#include "base/errors.h"
#include "node/serving/request.h"

namespace minitx {

AttemptTracker::AttemptTracker(NodeId node_id, NodeState& state, Lsn persisted_lsn,
                               size_t max_closed_count)
    : node_id_(node_id),
      state_(state),
      persisted_lsn_(persisted_lsn),
      max_closed_count_(max_closed_count) {
  for (const NodeState::OpenVote* vote : state.list_open_votes()) add_vote(*vote);
  OutcomeSnapshot outcomes = state.get_outcomes().make_snapshot();
  for (Outcome& outcome : outcomes.peer_outcomes) {
    add_commit(outcome.attempt_id, outcome.commit_lsn, std::move(outcome.votes));
  }
}

AttemptSummary& AttemptTracker::get_attempt(const AttemptId& attempt_id) {
  return attempts_.try_emplace(attempt_id, AttemptSummary{attempt_id}).first->second;
}

void AttemptTracker::add_vote(const NodeState::OpenVote& open_vote) {
  Request vote;
  restore_vote(open_vote, node_id_, vote);
  AttemptSummary& attempt = attempts_[vote.get_id()] = {
      .attempt_id = vote.get_id(), .vote_lsn = open_vote.lsn, .vote_points = vote.vector};
  for (const ParticipantToken& participant : vote.prepare.participants) {
    attempt.votes.push_back(participant.node_id == node_id_
                                ? VoteSummary{node_id_, open_vote.lsn, vote.allocations}
                                : VoteSummary{participant.node_id});
  }
  for (const Access& access : vote.accesses) {
    if (access.mode == AccessMode::kRead) continue;
    attempt.ranges.push_back({node_id_, access.offset, access.length});
  }
}

void AttemptTracker::add_commit(const AttemptId& attempt_id, Lsn lsn,
                                std::vector<VoteSummary> votes) {
  AttemptSummary& attempt = get_attempt(attempt_id);
  attempt.commit_lsn = lsn;
  attempt.votes = std::move(votes);
}

void AttemptTracker::add_local_commit(Lsn lsn, const CommitRecord& record) {
  LocalCommit commit{record.attempt_id, lsn};
  for (const ImageWrite& write : record.writes) {
    commit.ranges.push_back({node_id_, write.offset, write.data.size()});
  }
  local_commits_ += encode(commit);
}

void AttemptTracker::add_speculative_commit(const SpeculativeCommits::Commit& commit) {
  AttemptSummary& attempt = get_attempt(commit.attempt_id);
  attempt.commit_lsn = commit.lsn;
  attempt.commit_points = commit.remote_points;
  if (!attempt.ranges.empty()) return;
  for (const UndoItem& item : commit.undo_items) {
    attempt.ranges.push_back({node_id_, item.offset, get_undo_access(item).length});
  }
}

void AttemptTracker::close_attempt(const AttemptId& attempt_id, Lsn lsn) {
  if (lsn > persisted_lsn_) return;
  closed_ids_.push_back(attempt_id);
  // Two steps per new attempt let the queue shrink again after the state has kept many outcomes.
  for (int step = 0; step < 2 && closed_ids_.size() > max_closed_count_; ++step) {
    const AttemptId oldest_id = closed_ids_.front();
    closed_ids_.pop_front();
    const AttemptSummary& oldest = get_attempt(oldest_id);
    if (state_.get_outcomes().find_peer_commit_lsn(oldest_id) != 0 ||
        state_.get_speculative_commits().find_commit(oldest.commit_lsn) != nullptr) {
      closed_ids_.push_back(oldest_id);
    } else {
      dropped_lsn_ = std::max(dropped_lsn_, oldest.vote_lsn);
      attempts_.erase(oldest_id);
    }
  }
}

Status AttemptTracker::apply_record(Lsn lsn, ByteView payload) {
  payload = packer_.unpack_record(payload);
  if (UndoRecord undo; decode_record(payload, undo)) {
    if (const auto* commit = state_.get_speculative_commits().find_commit(undo.commit_lsn)) {
      add_speculative_commit(*commit);
      get_attempt(commit->attempt_id).abort_lsn = lsn;
    }
  }
  MINITX_RETURN_IF_ERROR(state_.apply_record(lsn, payload));
  CommitRecord& commit = commit_record_.commit;
  if (decode_record(payload, commit) || decode_record(payload, commit_record_)) {
    if (commit.votes.size() > 1) {
      add_commit(commit.attempt_id, lsn, commit.votes);
      close_attempt(commit.attempt_id, lsn);
    } else if (lsn > persisted_lsn_) {
      add_local_commit(lsn, commit);
    }
  } else if (AbortRecord abort; decode_record(payload, abort)) {
    get_attempt(abort.attempt_id).abort_lsn = lsn;
    close_attempt(abort.attempt_id, lsn);
  } else if (VoteRecord vote; decode_record(payload, vote)) {
    add_vote(state_.get_open_votes().at(vote.attempt_id));
  }
  return {};
}

std::vector<AttemptSummary> AttemptTracker::take_attempts() {
  for (const auto* commit : state_.get_speculative_commits().get_commits()) {
    add_speculative_commit(*commit);
  }
  std::vector<AttemptSummary> attempts;
  attempts.reserve(attempts_.size());
  for (auto& [attempt_id, attempt] : attempts_) attempts.push_back(std::move(attempt));
  return attempts;
}

}  // namespace minitx
