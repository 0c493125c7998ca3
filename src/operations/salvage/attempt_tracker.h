// Collects the AttemptSummary of each recent attempt while a log is replayed.
#pragma once

#include <deque>
#include <map>

#include "node/node_state.h"
#include "salvage/summary.h"

namespace minitx {

class AttemptTracker {
 public:
  // `state` has just restored its snapshot, and must outlive the tracker. Of the attempts that are
  // closed up to `persisted_lsn`, and that `state` has forgotten, the tracker keeps the newest
  // `max_closed_count`.
  AttemptTracker(NodeId node_id, NodeState& state, Lsn persisted_lsn, size_t max_closed_count);

  // Also applies the record to the state.
  Status apply_record(Lsn lsn, ByteView payload);
  // Call this once, after the last record.
  std::vector<AttemptSummary> take_attempts();
  // See CopySummary::local_commits.
  Bytes take_local_commits() { return std::move(local_commits_); }
  // Returns the highest vote of an attempt that the tracker has dropped, or 0.
  Lsn get_dropped_lsn() const { return dropped_lsn_; }

 private:
  AttemptSummary& get_attempt(const AttemptId& attempt_id);
  void add_vote(const NodeState::OpenVote& open_vote);
  void add_commit(const AttemptId& attempt_id, Lsn lsn, std::vector<VoteSummary> votes);
  void add_local_commit(Lsn lsn, const CommitRecord& record);
  void add_speculative_commit(const SpeculativeCommits::Commit& commit);
  void close_attempt(const AttemptId& attempt_id, Lsn lsn);

  const NodeId node_id_;
  NodeState& state_;
  const Lsn persisted_lsn_;
  const size_t max_closed_count_;
  std::map<AttemptId, AttemptSummary> attempts_;
  std::deque<AttemptId> closed_ids_;
  Lsn dropped_lsn_ = 0;
  Bytes local_commits_;
  RecordPacker packer_;
  VoteCommitRecord commit_record_;  // The tracker reuses its capacity.
};

}  // namespace minitx
