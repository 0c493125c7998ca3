// Finds the votes that are open at a backup's cut, and their outcomes in the log after the cut.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>

#include "backup/catalog.h"
#include "protocol/transaction_messages.h"

namespace minitx {

// Follows the log of one node.
class VoteTracker {
 public:
  // Starts with the open votes of a checkpoint. Fails with kCorruption if `snapshot` is malformed.
  // See NodeState::restore_snapshot for `log_state`.
  Status restore_snapshot(NodeId node_id, ByteView snapshot, ByteView* log_state);
  // Call for each record of the copy, in log order.
  void add_copied_record(ByteView record);

  // Starts to collect the outcomes of the votes that are open now. More copied records and another
  // cut may follow.
  void start_cut();
  // Call for each persisted record after the cut, in log order.
  void add_record_after_cut(ByteView record);

  size_t get_undecided_vote_count() const { return undecided_vote_count_; }
  // In the order of their attempt ids. Precondition: get_undecided_vote_count() == 0.
  std::vector<CatalogVote> list_cut_votes() const;

 private:
  absl::flat_hash_set<AttemptId> open_votes_;
  // The votes that are open at the cut, and whether each was committed, once that is known.
  absl::btree_map<AttemptId, std::optional<bool>> cut_votes_;
  size_t undecided_vote_count_ = 0;
};

}  // namespace minitx
