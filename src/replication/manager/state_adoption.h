// How a manager whose state may be old or empty adds a replica's copies to it. The copies may
// arrive in any order and at any time. Each function modifies the keeper's state only if it learns
// something.
#pragma once

#include "control/consensus_messages.h"
#include "manager/state_keeper.h"

namespace minitx {

// Also raises the ballots to those of the entries.
Status adopt_failure_entries(const FailureEntries& message, StateKeeper& keeper);
// Of a membership with version 0, which is a cluster.toml, it adopts only further nodes that the
// failure log proves to have existed.
Status adopt_membership(const Membership& membership, StateKeeper& keeper);
// Merges `list`, with which the manager leads, into the membership.
void record_active_managers(const ManagerList& list, StateKeeper& keeper);
// Enlarges the node if one of its replicas has a larger image.
Status adopt_image_size(NodeId node_id, uint64_t image_bytes, StateKeeper& keeper);

}  // namespace minitx
