#include "coordinator/durability_announcer.h"

#include <algorithm>

namespace minitx {

void DurabilityAnnouncer::add_commit(const Decision& decision) {
  if (decision.votes.size() < kMinAnnouncedParticipantCount || decision.vector.empty()) return;
  Commit& commit = commits_[decision.attempt_id.sequence];
  for (const VoteSummary& vote : decision.votes) commit.node_ids.push_back(vote.node_id);
  commit.vector = decision.vector;
  await_next_point(decision.attempt_id.sequence);
}

void DurabilityAnnouncer::handle_persisted_lsn(NodeId node_id, Lsn lsn) {
  while (const auto sequence = waiters_.pop_waiter(node_id, lsn)) await_next_point(*sequence);
}

void DurabilityAnnouncer::handle_failure_entries() {
  std::vector<uint64_t> sequences;
  for (const auto& [sequence, commit] : commits_) sequences.push_back(sequence);
  waiters_ = {};
  for (const uint64_t sequence : sequences) await_next_point(sequence);
}

void DurabilityAnnouncer::await_next_point(uint64_t sequence) {
  const Commit& commit = commits_.at(sequence);
  const auto* unpersisted_point = std::ranges::find_if_not(
      commit.vector, [this](const Point& point) { return durability_.is_persisted(point); });
  if (unpersisted_point == commit.vector.end()) {
    DurableNotice notice;
    notice.watermarks.reserve(commit.vector.size());
    for (const Point& point : commit.vector) {
      merge_watermark(links_.get_link(point.node_id).get_proven_watermark(), notice.watermarks);
    }
    for (const NodeId node_id : commit.node_ids) {
      NodeLink& link = links_.get_link(node_id);
      if (link.is_ready()) link.send_with_watermarks(notice);
    }
  } else if (!durability_.is_lost(commit.vector)) {
    return waiters_.add_waiter(*unpersisted_point, sequence);
  }
  commits_.erase(sequence);
}

}  // namespace minitx
