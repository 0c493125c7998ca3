// The rules that keep an election from reviving records which the node has already given up.
#pragma once

#include <span>

#include "control/control_messages.h"

namespace minitx {

// Returns whether the log of `report` has diverged from those of a majority, or no majority decides
// between any two diverged logs. `reports` has one element per replica of the node.
bool is_history_in_doubt(const Report& report, std::span<const Report* const> reports);

// Returns the LSN after which `failure_log` has lost the last data records of the replica's log,
// or else `report.end_lsn` (S15). An entry that has lost a record known to be persisted, by the
// replica or as `witnessed_lsn`, came from an old disk and does not count.
Lsn find_surviving_lsn(const FailureLog& failure_log, NodeId node_id, const Report& report,
                       Lsn witnessed_lsn);

}  // namespace minitx
