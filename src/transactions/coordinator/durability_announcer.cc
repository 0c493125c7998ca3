#include "coordinator/durability_announcer.h"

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
  Commit& commit = commits_.at(sequence);
  durability_.prune_vector(commit.vector);
  if (commit.vector.empty()) {
    for (const NodeId node_id : commit.node_ids) {
      NodeLink& link = links_.get_link(node_id);
      if (link.is_ready()) link.send(DurableNotice{sequence});
    }
  } else if (!durability_.is_lost(commit.vector)) {
    return waiters_.add_waiter(commit.vector.front(), sequence);
  }
  commits_.erase(sequence);
}

}  // namespace minitx
