// Logs and applies the votes, outcomes and undos of a primary.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "node/serving/primary_context.h"
#include "node/serving/request.h"
#include "node/serving/unpersisted_writes.h"
#include "protocol/node_links.h"

namespace minitx {

class StateWriter {
 public:
  StateWriter(PrimaryContext& context, NodeLinks& links)
      : context_(context),
        links_(links),
        watermark_timer_(context.scheduler),
        notice_timer_(context.scheduler) {}

  // Sets `request.vote_lsn` and adds it to `request.vector`.
  void log_vote(Request& request);
  // Applies the modifications, whose dependencies are `request.vector`. With one participant the
  // commit record is the vote, and is added to the vector.
  void commit_request(Request& request, std::vector<VoteSummary> votes);
  void abort_vote(const Request& request, bool is_revocation);
  // Undoes the speculative commits that have a lost point, newest first. A commit stays speculative
  // if this node has seen its lost points persisted, because later updates omit them.
  void undo_lost_commits();

  // Returns whether `lsn` exceeds the known LSN.
  bool record_persisted_lsn(NodeId node_id, Lsn lsn);
  // Logs every persisted LSN of the other nodes. This replica may have learned one as the primary
  // of an earlier ballot, and stepped down before it told its followers.
  void log_known_watermarks();
  // Logs the persisted LSNs that were learned since the last call. Each vote and commit does so
  // first, because it omits the points that they cover (S17).
  void log_watermarks();
  // Adds the watermarks that this node would forget in a crash.
  void merge_unpersisted_watermarks(ProvenWatermarks& target);

  // Merges into `vector` the local point that a read of `accesses` depends on.
  void inherit_local_point(std::span<const Access> accesses, DependencyVector& vector);
  // The votes of durable requests and of resolutions leave before they are submitted. Makes each
  // point of `vector` that may be such a vote too old for an early result.
  void age_unsubmitted_points(DependencyVector& vector,
                              const DependencyVector& session_vector) const;
  // Returns the LSN of the attempt's revocation if that is unpersisted (S3), otherwise 0.
  Lsn find_revocation_lsn(const AttemptId& attempt_id) const;
  Progress get_progress(const ProgressRequest& request);

  // Appends empty records up to `lsn`, which a client has made up and another node has accepted.
  // Does nothing unless the gap is at most kMaxUnconfirmedRecordCount.
  void extend_log_to(Lsn lsn);

 private:
  // A vote whose outcome record is not persisted yet.
  struct ClosedVote {
    Lsn outcome_lsn;
    Lsn vote_lsn;
    AttemptId attempt_id;
    bool is_committed = false;
  };

  bool may_be_open_on_follower(const ClosedVote& vote) const {
    return context_.log.may_follower_end_between(vote.vote_lsn, vote.outcome_lsn);
  }
  void record_submitted_points(const DependencyVector& points);
  void schedule_watermark(NodeId node_id);
  void watch_unannounced_commits();

  PrimaryContext& context_;
  NodeLinks& links_;
  UnpersistedWrites unpersisted_writes_;
  std::deque<ClosedVote> closed_votes_;
  // The votes with a persisted commit record that a follower's disk may lack. A salvage from that
  // disk needs the outcomes of the other participants.
  std::deque<ClosedVote> unreplicated_commits_;
  absl::btree_map<AttemptId, Lsn> revocation_lsns_;
  // The other nodes whose latest persisted LSN is not logged.
  // By node id: the highest point that a commit of an early request has shown to be submitted.
  std::vector<Lsn> submitted_lsns_;
  std::vector<NodeId> unlogged_node_ids_;
  // By node id: the local record with its latest persisted LSN, or the highest Lsn if there is none
  // yet.
  std::vector<Lsn> watermark_record_lsns_;
  Timer watermark_timer_;
  // The deadline and LSN of each recent commit whose client should send a DurableNotice.
  std::deque<std::pair<TimePoint, Lsn>> notice_deadlines_;
  Timer notice_timer_;
  // Both are reused for their capacity.
  VoteCommitRecord commit_record_;
  WatermarksRecord watermarks_record_;
};

}  // namespace minitx
