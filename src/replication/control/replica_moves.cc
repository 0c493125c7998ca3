#include "control/replica_moves.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "control/former_addresses.h"

namespace minitx {
namespace {

// A membership from the network may be malformed, and a replacement supersedes a move.
bool is_applicable(const ReplicaMove& move, const Membership& membership) {
  if (move.node_id >= membership.nodes.size()) return false;
  const std::vector<ReplicaConfig>& replicas = membership.nodes[move.node_id].replicas;
  if (replicas.size() < 2 || move.replica_index >= replicas.size()) return false;
  const std::string& address = replicas[move.replica_index].address;
  return address == move.source.address || address == move.destination.address;
}

void record_end(const ReplicaMove& move, Membership& membership) {
  merge_replacement({.node_id = kEndedMoveNodeId, .former_addresses = {move.destination.address}},
                    membership);
}

}  // namespace

const ReplicaMove* find_move(const Membership& membership, NodeId node_id) {
  const auto move = std::ranges::find(membership.moves, node_id, &ReplicaMove::node_id);
  return move != membership.moves.end() && is_applicable(*move, membership) ? &*move : nullptr;
}

bool is_swapped(const ReplicaMove& move, const Membership& membership) {
  return membership.nodes[move.node_id].replicas[move.replica_index].address ==
         move.destination.address;
}

const ReplicaConfig& get_learner(const ReplicaMove& move, const Membership& membership) {
  return is_swapped(move, membership) ? move.source : move.destination;
}

bool is_learner(const Membership& membership, NodeId node_id, const std::string& address) {
  const ReplicaMove* move = find_move(membership, node_id);
  return move != nullptr && get_learner(*move, membership).address == address;
}

bool has_swapped_move(const Membership& membership, NodeId node_id) {
  const ReplicaMove* move = find_move(membership, node_id);
  return move != nullptr && is_swapped(*move, membership);
}

void add_move(ReplicaMove move, Membership& membership) {
  const auto next =
      std::ranges::lower_bound(membership.moves, move.node_id, {}, &ReplicaMove::node_id);
  membership.moves.insert(next, std::move(move));
}

void end_move(NodeId node_id, Membership& membership) {
  const auto move = std::ranges::find(membership.moves, node_id, &ReplicaMove::node_id);
  if (move == membership.moves.end()) return;
  record_end(*move, membership);
  membership.moves.erase(move);
}

void merge_moves(const Membership& other, Membership& merged) {
  merge_replacement(get_replacement(other, kEndedMoveNodeId, 0), merged);
  const Replacement ended = get_replacement(merged, kEndedMoveNodeId, 0);
  std::vector<ReplicaMove> moves = std::exchange(merged.moves, {});
  moves.insert(moves.end(), other.moves.begin(), other.moves.end());
  std::erase_if(moves, [&](const ReplicaMove& move) {
    return !is_applicable(move, merged) ||
           std::ranges::binary_search(ended.former_addresses, move.destination.address);
  });
  std::ranges::sort(moves, std::greater<>(), [&](const ReplicaMove& move) {
    return std::tuple(is_swapped(move, merged), move.is_paired, move.destination.address);
  });
  for (const ReplicaMove& move : moves) {
    const ReplicaMove* later_move = find_move(merged, move.node_id);
    if (later_move == nullptr) {
      add_move(move, merged);
    } else if (later_move->destination.address != move.destination.address) {
      // Only managers that have lost their state start a second move of one node.
      record_end(move, merged);
    }
  }
}

}  // namespace minitx
