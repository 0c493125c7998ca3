// Quorum arithmetic, for the replicas of a node and for the managers.
#pragma once

#include <algorithm>
#include <cstddef>

namespace minitx {

constexpr size_t get_majority_count(size_t member_count) { return member_count / 2 + 1; }

// The size of the smallest set that intersects every majority.
constexpr size_t get_blocking_count(size_t member_count) { return (member_count + 1) / 2; }

constexpr bool is_majority(size_t count, size_t member_count) {
  return count >= get_majority_count(member_count);
}

constexpr bool intersects_every_majority(size_t count, size_t member_count) {
  return count >= get_blocking_count(member_count);
}

// Returns whether `count` members are all members, or share two with every majority, so that one of
// the two may have a reverted disk: 3 of 3, 3 of 4, 4 of 5, 4 of 6 or 5 of 7.
constexpr bool is_restart_quorum(size_t count, size_t member_count) {
  return count >= std::min(member_count, member_count - get_majority_count(member_count) + 2);
}

}  // namespace minitx
