// When the managers store an Exclusion, and when an election may rely on it.
#pragma once

#include <optional>

#include "control/control_messages.h"
#include "manager/state_keeper.h"

namespace minitx {

// Stores report.exclusion if it is the latest of the node's current primary.
void store_exclusion(NodeId node_id, const Report& report, bool is_ballot_confirmed,
                     StateKeeper& keeper);

// Returns the index of the excluded replica, unless one reverted disk could hide both the end of
// the exclusion and a record that the excluded replica has helped to persist since.
std::optional<size_t> find_excluded_index(NodeId node_id, const StateKeeper& keeper);

}  // namespace minitx
