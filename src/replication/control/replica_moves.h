// Membership::moves. A move takes four changes of the membership; see docs/moves.md.
//
//   start  The destination is the learner: it copies the node, and counts in no quorum.
//   pair   The primary counts the replica index only if the source and the destination acknowledge.
//   swap   The destination is the member, and the source is the learner. No replica is promoted.
//   end    The learner exits.
#pragma once

#include "protocol/handshake.h"

namespace minitx {

// Returns nullptr if no replica of the node is moving.
const ReplicaMove* find_move(const Membership& membership, NodeId node_id);

// In these functions, `move` is an element of membership.moves.
bool is_swapped(const ReplicaMove& move, const Membership& membership);
// Returns the process of the move that is not a member.
const ReplicaConfig& get_learner(const ReplicaMove& move, const Membership& membership);

bool is_learner(const Membership& membership, NodeId node_id, const std::string& address);
bool has_swapped_move(const Membership& membership, NodeId node_id);

// Precondition: find_move(membership, move.node_id) is null.
void add_move(ReplicaMove move, Membership& membership);
// Removes the node's move, if there is one. Before the swap, this cancels it.
void end_move(NodeId node_id, Membership& membership);
// Gives `merged`, which has the merged nodes, the later step of each move of its own or of `other`.
void merge_moves(const Membership& other, Membership& merged);

}  // namespace minitx
