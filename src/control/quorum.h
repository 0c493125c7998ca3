// Quorum arithmetic.
#pragma once

#include <cstddef>

namespace minitx {

inline constexpr size_t kMaxReplicaCount = 7;

constexpr size_t get_majority_count(size_t replica_count) { return replica_count / 2 + 1; }

}  // namespace minitx
