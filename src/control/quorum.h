// Quorum arithmetic.
#pragma once

#include <cstddef>

namespace minitx {

constexpr size_t get_majority_count(size_t replica_count) { return replica_count / 2 + 1; }

}  // namespace minitx
