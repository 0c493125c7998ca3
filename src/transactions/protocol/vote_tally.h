// The commit rule, shared by the coordinator and the resolvers.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "protocol/transaction_messages.h"

namespace minitx {

// Returns the position of `node_id` in `participants`, if it is there.
std::optional<size_t> find_participant(const ParticipantList& participants, NodeId node_id);

// Collects the votes of one attempt. It is committed once every participant has voted yes or one
// reports the commit, unless the union of the vectors is lost.
class VoteTally {
 public:
  void reset(AttemptId attempt_id, size_t participant_count);

  // Precondition: the verdict is kCommitted, or the reply has a vote. Returns false, and ignores
  // the reply, if it is malformed. `get_watermark` returns the proof of a node's persisted LSN in
  // `durability`.
  bool add_reply(size_t participant_index, const Reply& reply, const DurabilityTable& durability,
                 absl::FunctionRef<ProvenWatermark(NodeId)> get_watermark);

  bool has_vote(size_t participant_index) const { return has_vote_[participant_index]; }
  bool is_complete() const { return decision_.is_commit; }
  // The vector covers the replies so far; the rest is valid if is_complete().
  Decision& get_decision() { return decision_; }
  const Decision& get_decision() const { return decision_; }

 private:
  Decision decision_;
  absl::InlinedVector<bool, 16> has_vote_;
  size_t missing_count_ = 0;
};

}  // namespace minitx
