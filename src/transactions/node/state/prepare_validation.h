// The checks on a prepare, when it arrives and when its vote is read back from disk.
#pragma once

#include "node/state/records.h"

namespace minitx {

// Checks a prepare from the wire against the node that received it on the connection `token`.
Status validate_prepare(const Prepare& prepare, NodeId node_id, Token token, uint64_t node_bytes,
                        const DurabilityTable& durability);

// Returns whether `node_id` could have cast the vote. Overwrites `prepare`, whose capacity it
// reuses.
bool is_valid_vote(const VoteRecord& vote, NodeId node_id, uint64_t node_bytes,
                   const DurabilityTable& durability, Prepare& prepare);

}  // namespace minitx
