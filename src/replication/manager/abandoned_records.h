// The rules that keep an election from reviving records which the node has already given up.
#pragma once

#include <span>

#include "control/control_messages.h"

namespace minitx {

// In all functions, `reports` has one element per replica of the node.

// Returns whether the log of `report` has diverged from those of a majority.
bool is_outvoted(const Report& report, std::span<const Report* const> reports);
// Returns whether is_outvoted holds, or no majority decides between some two diverged logs.
bool is_history_in_doubt(const Report& report, std::span<const Report* const> reports);

// Returns the highest data record in the last ballot of `report` that a majority of the logs ends
// at or after, or 0.
Lsn find_majority_lsn(const Report& report, std::span<const Report* const> reports);

// Returns the LSN after which `failure_log` has lost the last data records of the replica's log,
// or else `report.end_lsn` (S15). An entry does not count if it may have come from an old disk: if
// it has lost one of `persisted_lsns`, or follows an acceptance with kDependencies.
Lsn find_surviving_lsn(const FailureLog& failure_log, NodeId node_id, const Report& report,
                       std::span<const Lsn> persisted_lsns);

}  // namespace minitx
