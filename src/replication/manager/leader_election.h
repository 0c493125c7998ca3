// The rules by which managers without a leader choose one. In all functions, `electors` are the
// statuses of such managers, in the order of their indexes.
#pragma once

#include <optional>
#include <span>

#include "control/consensus_messages.h"

namespace minitx {

// A majority of voters holds every committed change, and so do all managers together unless several
// disks are old. Any other majority first waits for the absent managers, until it is settled. Its
// leader may then lack changes, which it recovers from the replicas before it acts on a node.
// Managers that are all empty never suffice: they may be additions to one that leads alone.
bool is_election_quorum(std::span<const PeerStatus> electors, size_t manager_count);

// Returns the incarnation with the latest state among those that have a quorum. Among equals it
// prefers one that stays, then a settled one, which the replicas are watching, then the first.
std::optional<Incarnation> choose_candidate(std::span<const PeerStatus> electors);

}  // namespace minitx
