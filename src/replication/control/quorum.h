// Quorum arithmetic.
#pragma once

#include <cstddef>

namespace minitx {

constexpr size_t get_majority_count(size_t replica_count) { return replica_count / 2 + 1; }

// The size of the smallest set that intersects every majority.
constexpr size_t get_blocking_count(size_t replica_count) { return (replica_count + 1) / 2; }

}  // namespace minitx
