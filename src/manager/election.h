// The rules that decide from the replicas' reports whether a node may get a new primary, and which.
#pragma once

#include <optional>
#include <span>

#include "control/replica_status.h"

namespace minitx {

enum class QuorumKind : uint8_t {
  kNone,
  // A majority has run since it last caught up, so it has every replicated record.
  kVoters,
  // All replicas are present and a majority is intact, so one of them has every persisted record.
  kAllPresent,
  // A majority is present, and the operator accepts the loss of data.
  kForced,
};

// In all functions, `replicas` has one element per replica of the node. An absent one is kDown.
QuorumKind find_quorum(std::span<const ReplicaStatus> replicas, bool is_forced);

// Returns the index of the replica to promote. Its log is the best of some quorum (S13). Among
// such replicas it avoids those that stop or decline, and `suspect_index`, then prefers an image in
// memory, then the better log, then the lower index. Precondition: `quorum` is the result of
// find_quorum, and not kNone.
size_t choose_primary(std::span<const ReplicaStatus> replicas, QuorumKind quorum,
                      std::optional<size_t> suspect_index);

// Returns whether `primary_index`, the result of choose_primary, has its image on disk, and won
// only by its longer log against a voter with the image in memory.
bool has_successor_in_memory(std::span<const ReplicaStatus> replicas, size_t primary_index,
                             std::optional<size_t> suspect_index);

}  // namespace minitx
