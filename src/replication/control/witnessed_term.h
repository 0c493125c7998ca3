// After a reused ballot, an LSN names a record only together with its history (S16).
#pragma once

#include "protocol/failure_log.h"

namespace minitx {

// The owner of `failure_log` has seen `persisted_lsn` of `node_id`. Returns the id of a term of the
// history in which it has, or 0 if the log has no entry of that node.
uint64_t find_witnessed_term_id(const FailureLog& failure_log, NodeId node_id, Lsn persisted_lsn);

}  // namespace minitx
