#include "protocol/vote_tally.h"

#include <algorithm>

#include "base/safety_rules.h"

namespace minitx {

std::optional<size_t> find_participant(const ParticipantList& participants, NodeId node_id) {
  const auto* const found =
      std::partition_point(participants.begin(), participants.end(),
                           [&](const ParticipantToken& other) { return other.node_id < node_id; });
  if (found == participants.end() || found->node_id != node_id) return std::nullopt;
  return found - participants.begin();
}

void VoteTally::reset(AttemptId attempt_id, size_t participant_count) {
  decision_.attempt_id = attempt_id;
  decision_.is_commit = participant_count == 0;
  decision_.vector.clear();
  decision_.watermarks.clear();
  decision_.votes.clear();
  decision_.votes.resize(participant_count);
  has_vote_.assign(participant_count, false);
  missing_count_ = participant_count;
}

bool VoteTally::add_reply(size_t participant_index, const Reply& reply,
                          const DurabilityTable& durability,
                          absl::FunctionRef<ProvenWatermark(NodeId)> get_watermark) {
  if (reply.verdict == Verdict::kCommitted) {
    if (reply.votes.size() == has_vote_.size()) {
      decision_.votes = reply.votes;
    } else if (has_vote_.size() > 1) {
      return false;
    }
    missing_count_ = 0;
    std::fill(has_vote_.begin(), has_vote_.end(), true);
  } else {
    if (reply.votes.size() != 1) return false;
    if (!std::exchange(has_vote_[participant_index], true)) {
      decision_.votes[participant_index] = reply.votes.front();
      --missing_count_;
    }
  }
  durability.merge_vector(reply.vector, decision_.vector);
  decision_.is_commit = missing_count_ == 0;
  if (has_logged_votes(reply)) {
    const auto add_watermark = [&](const Point& point) {
      if (durability.is_persisted(point)) {
        merge_watermark(get_watermark(point.node_id), decision_.watermarks);
      }
    };
    if (is_rule_enabled(SafetyRule::kSharedPoints)) {
      for (const ProvenWatermark& watermark : reply.watermarks) {
        merge_watermark(watermark, decision_.watermarks);
      }
      std::ranges::for_each(reply.vector, add_watermark);
      if (decision_.is_commit) std::ranges::for_each(decision_.vector, add_watermark);
    }
    if (decision_.is_commit) {
      for (const VoteSummary& vote : decision_.votes) add_watermark({vote.node_id, vote.lsn});
    }
  }
  // The points of an early vote may have been persisted while another prepare waited for locks.
  if (decision_.is_commit) durability.prune_vector(decision_.vector);
  return true;
}

}  // namespace minitx
