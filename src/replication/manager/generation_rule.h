// How the managers order the processes that have had one replica's address. See Generation.
#pragma once

#include "control/control_messages.h"
#include "manager/state_keeper.h"

namespace minitx {

// How a process that registers relates to the latest generation of its address.
enum class ReplicaAdmission : uint8_t { kSuperseded, kLatestProcess, kNewProcess, kNewDirectory };

// `is_attached`: some process with that address is attached. A log below `watermark_lsn` may be
// a copy whose source still runs, so it counts as another directory.
ReplicaAdmission choose_admission(Generation latest, const Report& report, bool is_attached,
                                  Lsn watermark_lsn);

// Precondition of the other functions: keeper.get_state() has the node.

// Returns the highest generation of the replica, which may not be stored yet.
Generation get_generation(NodeId node_id, size_t replica_index, const StateKeeper& keeper);
// Merges report.generations, which an old state of the managers lacks. Returns whether any rose.
bool adopt_generations(NodeId node_id, const Report& report, StateKeeper& keeper);
// Issues the next generation to the process of `report`, which supersedes every other.
Generation issue_generation(NodeId node_id, size_t replica_index, const Report& report,
                            bool is_new_directory, StateKeeper& keeper);

}  // namespace minitx
