// The managers' list of the persisted positions of one node, which every copy must contain. It
// usually has one per replica. A position leaves it only for a later one of a log that contains it.
#pragma once

#include <vector>

#include "control/control_messages.h"

namespace minitx {

// Does nothing if `positions` has that position, or is full.
void add_persisted_position(const PersistedPosition& position,
                            std::vector<PersistedPosition>& positions);

// Adds the persisted position of `report`, from a replica of `node`, in place of those that it
// supersedes.
void merge_reported_position(const Report& report, const NodeConfig& node,
                             std::vector<PersistedPosition>& positions);

}  // namespace minitx
