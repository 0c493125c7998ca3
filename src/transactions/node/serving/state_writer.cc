#include "node/serving/state_writer.h"

#include <algorithm>

#include "node/state/vote_writes.h"

namespace minitx {
namespace {

// Followers keep undo items this much longer than the primary.
constexpr Duration kWatermarkLogDelay = 20ms;
// Far above any normal sync, so that overload does not bring the watches back. A request that
// conflicts with the commit watches its points sooner.
constexpr Duration kNoticeTimeout = 500ms;
// Bounds the outcomes that other nodes keep for an absent follower.
constexpr size_t kMaxUnreplicatedCommitCount = 1024;
constexpr Lsn kUnloggedLsn = ~Lsn{0};

}  // namespace

void StateWriter::log_vote(Request& request) {
  log_watermarks();
  request.vote_lsn = context_.log.get_last_lsn() + 1;
  context_.get_durability().merge_point(context_.make_local_point(request.vote_lsn),
                                        request.vector);
  context_.apply_record(VoteRecord{request.get_id(), request.encoded_prepare, request.vector,
                                   request.reads, request.allocations},
                        Urgency::kImmediate);
}

void StateWriter::commit_request(Request& request, std::vector<VoteSummary> votes) {
  log_watermarks();
  const DurabilityTable& durability = context_.get_durability();
  if (!request.is_distributed()) {
    const Lsn lsn = context_.log.get_last_lsn() + 1;
    durability.merge_point(context_.make_local_point(lsn, !request.prepare.await_persistence),
                           request.vector);
  }
  context_.state.get_outcomes().prefetch_client(request.get_id().client_id);
  CommitRecord& record = commit_record_.commit;
  record.attempt_id = request.get_id();
  record.token = request.token;
  record.confirmation = request.prepare.confirmation;
  record.local_lsn = find_point_lsn(request.vector, context_.node_id);
  record.remote_points.clear();
  for (const Point& point : request.vector) {
    if (point.node_id != context_.node_id) durability.merge_point(point, record.remote_points);
  }
  if (!request.is_durable() && !request.is_resolved) record_submitted_points(record.remote_points);
  record.reads = request.reads;
  record.votes = std::move(votes);
  apply_modifications(request, context_.state.get_image(), record);

  // The votes make a distributed commit durable, so nobody waits for its commit record.
  const Urgency urgency = request.is_distributed() ? Urgency::kLazy : Urgency::kImmediate;
  const Lsn lsn = request.is_distributed() && omit_vote_writes(request.prepare, commit_record_)
                      ? context_.append_record(commit_record_, urgency)
                      : context_.append_record(record, urgency);
  context_.state.update_tables(lsn, record);
  if (request.is_distributed()) {
    closed_votes_.push_back({lsn, request.vote_lsn, request.get_id(), /*is_committed=*/true});
  }
  if (record.local_lsn > context_.get_persisted_lsn()) {
    unpersisted_writes_.add_writes(request.accesses, record.local_lsn);
  }
  if (record.votes.size() >= kMinAnnouncedParticipantCount && !record.remote_points.empty()) {
    notice_deadlines_.emplace_back(context_.scheduler.get_time() + kNoticeTimeout, lsn);
    if (!notice_timer_.is_pending()) watch_unannounced_commits();
  } else {
    links_.watch_points(record.remote_points);
  }
  ++context_.statistics.commit_count;
}

void StateWriter::watch_unannounced_commits() {
  const TimePoint now = context_.scheduler.get_time();
  for (; !notice_deadlines_.empty(); notice_deadlines_.pop_front()) {
    const auto [deadline, lsn] = notice_deadlines_.front();
    const auto* commit = context_.state.get_speculative_commits().find_commit(lsn);
    if (commit == nullptr) continue;
    if (deadline > now) {
      return notice_timer_.start_at(deadline, [this] { watch_unannounced_commits(); });
    }
    links_.watch_points(commit->remote_points);
  }
}

void StateWriter::abort_vote(const Request& request, bool is_revocation) {
  const Lsn lsn = context_.apply_record(AbortRecord{request.get_id()},
                                        is_revocation ? Urgency::kImmediate : Urgency::kLazy);
  closed_votes_.push_back({lsn, request.vote_lsn, request.get_id()});
  if (is_revocation) revocation_lsns_[request.get_id()] = lsn;
}

void StateWriter::undo_lost_commits() {
  NodeState& state = context_.state;
  const auto commits = state.get_speculative_commits().get_commits();
  uint64_t depth = 0;
  for (auto commit = commits.rbegin(); commit != commits.rend(); ++commit) {
    if (!state.get_durability().is_lost_by_crash((*commit)->remote_points)) continue;
    if (depth == 0) {
      context_.apply_record(RollbackRecord{state.get_failure_log().get_epoch()}, Urgency::kLazy);
    }
    UndoRecord record{.commit_lsn = (*commit)->lsn};
    state.remove_lost_commit(record.commit_lsn, [&](const UndoItem& item) {
      record.writes.push_back(revert_modification(item, state.get_image()));
    });
    context_.append_record(record, Urgency::kLazy);
    ++depth;
  }
  ParticipantStatistics& statistics = context_.statistics;
  statistics.undone_count += depth;
  statistics.rollback_count += depth > 0;
  statistics.max_rollback_depth = std::max(statistics.max_rollback_depth, depth);
}

bool StateWriter::record_persisted_lsn(NodeId node_id, Lsn lsn) {
  if (!context_.state.advance_persisted_lsn(node_id, lsn)) return false;
  if (node_id != context_.node_id) {
    schedule_watermark(node_id);
    return true;
  }
  unpersisted_writes_.drop_persisted_writes(lsn);
  while (!unreplicated_commits_.empty() &&
         !may_be_open_on_follower(unreplicated_commits_.front())) {
    unreplicated_commits_.pop_front();
  }
  while (!closed_votes_.empty() && closed_votes_.front().outcome_lsn <= lsn) {
    const ClosedVote& vote = closed_votes_.front();
    if (vote.is_committed && unreplicated_commits_.size() < kMaxUnreplicatedCommitCount &&
        may_be_open_on_follower(vote)) {
      unreplicated_commits_.push_back(vote);
    }
    revocation_lsns_.erase(vote.attempt_id);
    closed_votes_.pop_front();
  }
  return true;
}

void StateWriter::log_known_watermarks() {
  const auto& lsns = context_.get_durability().get_persisted_lsns();
  for (NodeId node_id = 0; node_id < lsns.size(); ++node_id) {
    if (node_id != context_.node_id && get_lsn_index(lsns[node_id]) != 0) {
      schedule_watermark(node_id);
    }
  }
}

void StateWriter::schedule_watermark(NodeId node_id) {
  if (node_id >= watermark_record_lsns_.size()) watermark_record_lsns_.resize(node_id + 1);
  if (std::exchange(watermark_record_lsns_[node_id], kUnloggedLsn) == kUnloggedLsn) return;
  unlogged_node_ids_.push_back(node_id);
  if (!watermark_timer_.is_pending()) {
    watermark_timer_.start_after(kWatermarkLogDelay, [this] { log_watermarks(); });
  }
}

void StateWriter::log_watermarks() {
  if (unlogged_node_ids_.empty()) return;
  watermarks_record_.points.clear();
  for (const NodeId node_id : unlogged_node_ids_) {
    // The origin time is unused, and 0 has the shortest encoding.
    watermarks_record_.points.push_back(
        {node_id, context_.get_durability().get_persisted_lsn(node_id), TimePoint()});
  }
  const Lsn record_lsn = context_.append_record(watermarks_record_, Urgency::kLazy);
  for (const NodeId node_id : unlogged_node_ids_) watermark_record_lsns_[node_id] = record_lsn;
  unlogged_node_ids_.clear();
}

void StateWriter::merge_unpersisted_watermarks(ProvenWatermarks& target) {
  for (NodeId node_id = 0; node_id < watermark_record_lsns_.size(); ++node_id) {
    if (watermark_record_lsns_[node_id] > context_.get_persisted_lsn()) {
      merge_watermark(context_.prove_watermark(node_id), target);
    }
  }
}

void StateWriter::extend_log_to(Lsn lsn) {
  if (lsn > context_.log.get_last_lsn() + kMaxUnconfirmedRecordCount) return;
  while (context_.log.get_last_lsn() < lsn) {
    context_.append_record(WatermarksRecord{}, Urgency::kImmediate);
  }
}

void StateWriter::inherit_local_point(std::span<const Access> accesses, DependencyVector& vector) {
  const Lsn lsn = unpersisted_writes_.find_highest_lsn(accesses);
  if (lsn != 0) context_.get_durability().merge_point(context_.make_local_point(lsn), vector);
}

void StateWriter::record_submitted_points(const DependencyVector& points) {
  const TimePoint min_origin_time = context_.scheduler.get_time() - kSpeculationLimit;
  for (const Point& point : points) {
    if (point.origin_time < min_origin_time) continue;
    if (point.node_id >= submitted_lsns_.size()) submitted_lsns_.resize(point.node_id + 1);
    submitted_lsns_[point.node_id] = std::max(submitted_lsns_[point.node_id], point.lsn);
  }
}

void StateWriter::age_unsubmitted_points(DependencyVector& vector,
                                         const DependencyVector& session_vector) const {
  for (Point& point : vector) {
    // The points of a session come from early results.
    const bool is_submitted =
        point.node_id == context_.node_id ||
        point.lsn <= find_point_lsn(session_vector, point.node_id) ||
        (point.node_id < submitted_lsns_.size() && point.lsn <= submitted_lsns_[point.node_id]);
    if (!is_submitted) point.origin_time = kUnknownOriginTime;
  }
}

Lsn StateWriter::find_revocation_lsn(const AttemptId& attempt_id) const {
  const auto found = revocation_lsns_.find(attempt_id);
  return found == revocation_lsns_.end() ? 0 : found->second;
}

Progress StateWriter::get_progress(const ProgressRequest& request) {
  std::erase_if(unreplicated_commits_,
                [this](const ClosedVote& vote) { return !may_be_open_on_follower(vote); });
  Progress progress{.persisted_lsn = context_.get_persisted_lsn(),
                    .last_lsn = context_.log.get_last_lsn(),
                    .requester_lsn = request.requester_lsn};
  const auto add_vote = [&](Lsn lsn) {
    if (lsn <= progress.persisted_lsn) progress.unresolved_lsns.push_back(lsn);
  };
  for (const auto& [attempt_id, vote] : context_.state.get_open_votes()) add_vote(vote.lsn);
  for (const ClosedVote& vote : closed_votes_) add_vote(vote.vote_lsn);
  for (const ClosedVote& vote : unreplicated_commits_) add_vote(vote.vote_lsn);
  std::sort(progress.unresolved_lsns.begin(), progress.unresolved_lsns.end());
  return progress;
}

}  // namespace minitx
