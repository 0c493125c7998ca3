// How the managers order the processes that have had one replica's address. See Generation.
#pragma once

#include "control/control_messages.h"
#include "manager/state_keeper.h"

namespace minitx {

// Precondition of all functions: keeper.get_state() has the node.

// Returns the highest generation of the replica, which may not be stored yet.
Generation get_generation(NodeId node_id, size_t replica_index, const StateKeeper& keeper);
// Merges report.generations, which an old state of the managers lacks. Returns whether any rose.
bool adopt_generations(NodeId node_id, const Report& report, StateKeeper& keeper);
// Returns the generation of the process that registers with `report`, and issues one to a new
// process. Returns an empty one if a later process has superseded it. `is_attached`: some process
// with that address is attached.
Generation assign_generation(NodeId node_id, size_t replica_index, const Report& report,
                             bool is_attached, StateKeeper& keeper);

}  // namespace minitx
