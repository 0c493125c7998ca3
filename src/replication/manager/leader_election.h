// The rules by which managers without a leader choose one. In all functions, `electors` are the
// statuses of such managers, in the order of their indexes.
#pragma once

#include <optional>
#include <span>

#include "control/consensus_messages.h"

namespace minitx {

// Returns whether `manager` has the directory that counts at its address, by the state of `latest`.
// Otherwise a process on another directory may be part of a majority that `latest` does not hear.
bool has_current_generation(const PeerStatus& manager, const PeerStatus& latest);

// A majority of voters holds every committed change, and so do all managers together unless several
// disks are old. Any other majority first waits for the absent managers, until it is settled. Its
// leader may then lack changes, which it recovers from the replicas before it acts on a node.
// In a majority, only the current generations count. Managers that are all empty never suffice:
// they may be additions to one that leads alone.
bool is_election_quorum(std::span<const PeerStatus> electors, size_t manager_count);

// Returns the incarnation with the latest state among those that have a quorum. Among equals it
// prefers one that stays, then a settled one, which the replicas are watching, then the first.
std::optional<Incarnation> choose_candidate(std::span<const PeerStatus> electors);

}  // namespace minitx
