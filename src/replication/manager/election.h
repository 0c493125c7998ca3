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
  // All replicas are present, and a majority is intact or half are voters, so one of them has every
  // persisted record.
  kAllPresent,
  // A majority is present, one of them has records, and the operator accepts the loss of data.
  kForced,
};

// In all functions, `replicas` has one element per replica of the node. An absent one is kDown.
QuorumKind find_quorum(std::span<const ReplicaStatus> replicas, bool is_forced);

// Call for each replica of a node that has served: a formatted directory may replace a lost disk.
void discount_blank_copy(ReplicaStatus& replica);

// Returns the index of the replica to promote. Its log is the best of some quorum (S13). Among
// such replicas it avoids those that stop or decline, those with a higher element of
// `failure_counts`, and `suspect_index`, then prefers the better log, then the lower index.
// Precondition: `quorum` is the result of find_quorum, and not kNone.
size_t choose_primary(std::span<const ReplicaStatus> replicas, QuorumKind quorum,
                      std::optional<size_t> suspect_index,
                      std::span<const uint32_t> failure_counts = {});

}  // namespace minitx
