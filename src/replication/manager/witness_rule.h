// Which other nodes and managers must testify before a node restarts, since they may know of
// durable updates that its copies lack (S14).
#pragma once

#include <string>
#include <vector>

#include "manager/election.h"

namespace minitx {

struct AbsentWitness {
  std::string name;  // Such as "the replicas of node 3" or "manager store1:7400".
  // The addresses of the witness's servers that are not connected.
  std::vector<std::string> addresses;
};

// Returns whether the node has no failure entry, and no connected replica has a record.
bool is_first_start(const RecoveryEvidence& evidence);

// Returns up to `max_count` witnesses for which an election among `copies` must wait.
// Precondition: `quorum` is the result of find_quorum, and not kNone.
std::vector<AbsentWitness> list_absent_witnesses(const RecoveryEvidence& evidence,
                                                 const CopyStates& copies, QuorumKind quorum,
                                                 size_t max_count);

// Returns whether the election must ask the clients for their proofs before it promotes a copy.
bool needs_client_poll(const RecoveryEvidence& evidence, const CopyStates& copies,
                       QuorumKind quorum);

}  // namespace minitx
