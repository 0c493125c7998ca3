// The primary's side of a ReplicaMove. The source keeps its replica index until the move ends,
// because a pair counts the same before and after the swap.
#pragma once

#include <memory>
#include <optional>

#include "replica/follower_link.h"

namespace minitx {

struct LearnerLink {
  // The link to the destination. Null unless the node has a move.
  std::unique_ptr<FollowerLink> link;
  // The index of the source, once the move is paired.
  std::optional<size_t> paired_index;
  // The last record at that time. Only later ones are always counted with the pair.
  Lsn pairing_lsn = 0;
  // A majority that is counted with the pair has synced pairing_lsn. See Report::paired_address.
  bool has_paired_majority = false;
};

}  // namespace minitx
