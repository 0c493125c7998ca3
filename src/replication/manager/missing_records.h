// Whether a log lacks persisted records of its own history. A vote is revoked only in its own term
// (S4), so the records of another history are no reason for a forced recovery to abort it.
#pragma once

#include <map>
#include <utility>

#include "control/control_messages.h"

namespace minitx {

// The highest persisted LSN that a witness has seen, by its ballot and WitnessedLsn::term_id.
using WitnessedLsnMap = std::map<std::pair<Ballot, uint64_t>, Lsn>;

// Returns whether the log of `report` lacks a persisted record whose loss no operator has accepted.
// Records that another history wrote from a reused ballot on count only until the reuse
// is accepted (S16).
bool has_missing_records(const FailureLog& failure_log, NodeId node_id, const Report& report,
                         const WitnessedLsnMap& witnessed_lsns);

}  // namespace minitx
