// Orders the processes and the data directories that have had one replica's address.
#pragma once

#include <algorithm>
#include <compare>
#include <span>
#include <vector>

#include "base/codec.h"
#include "protocol/handshake.h"

namespace minitx {

// The managers issue a higher generation to each new process, and only the highest counts toward a
// quorum.
struct Generation {
  // Rises if the process does not have the directory of the previous generation, whose process may
  // therefore still run. The node's replicas store it, because two managers can lead at one time.
  // A restarted process raises it too, once, so that a directory and its copy diverge.
  // 0 for the directories of the releases up to 0.5.0.
  uint64_t directory = 0;
  // 0 if unknown.
  uint64_t process = 0;
  auto operator<=>(const Generation&) const = default;  // NOLINT(modernize-use-nullptr)
  MINITX_FIELDS(directory, process)
};

// What a replica keeps on its disk of Generation::directory.
struct DirectoryGenerations {
  // The last one with which a manager has confirmed a process on this directory, or to which that
  // process has advanced.
  uint64_t own = 0;
  // By replica index: the highest known. Missing elements are 0.
  std::vector<uint64_t> highest;
  // By replica index: the highest known of a new directory that has been a voter while the node
  // served. Each earlier directory at that index may lack records that the replica has synced.
  std::vector<uint64_t> served;

  uint64_t get_highest(size_t index) const { return index < highest.size() ? highest[index] : 0; }
  bool operator==(const DirectoryGenerations&) const = default;
  MINITX_FIELDS(served, own, highest)
};

// A number of a Generation is a count, followed by bits that tell its issuers apart.
inline constexpr int kGenerationRandomBitCount = 24;
inline constexpr uint64_t kGenerationRandomMask = (uint64_t{1} << kGenerationRandomBitCount) - 1;

// Returns a number with the next count. Its low bits are never all set.
constexpr uint64_t make_next_generation_number(uint64_t number, uint64_t random_bits) {
  return (number | kGenerationRandomMask) + 1 + random_bits % kGenerationRandomMask;
}

// Returns the later generation. Neither of two directories with the same count is known to have
// superseded the other, so the result for those is above both, and belongs to no directory.
constexpr Generation join_generations(Generation left, Generation right) {
  const uint64_t difference = left.directory ^ right.directory;
  if (difference == 0 || difference > kGenerationRandomMask) return std::max(left, right);
  return {.directory = left.directory | kGenerationRandomMask};
}

// Joins `generation` into `known`, which is indexed like a node's replicas. Returns whether that
// has changed.
inline bool raise_generation(size_t index, Generation generation, std::vector<Generation>& known) {
  const Generation old_generation = index < known.size() ? known[index] : Generation{};
  generation = join_generations(generation, old_generation);
  if (generation == old_generation) return false;
  known.resize(std::max(known.size(), index + 1));
  known[index] = generation;
  return true;
}

// Calls raise_generation for each element of `other`. Returns whether `known` has changed.
inline bool merge_generations(std::span<const Generation> other, std::vector<Generation>& known) {
  bool has_changed = false;
  for (size_t index = 0; index < std::min(other.size(), kMaxReplicaCount); ++index) {
    has_changed |= raise_generation(index, other[index], known);
  }
  return has_changed;
}

// Raises the elements of `known`, a DirectoryGenerations::served. Returns whether it has changed.
inline bool merge_served_generations(std::span<const uint64_t> other,
                                     std::vector<uint64_t>& known) {
  bool has_changed = false;
  for (size_t index = 0; index < std::min(other.size(), kMaxReplicaCount); ++index) {
    if (other[index] <= (index < known.size() ? known[index] : 0)) continue;
    known.resize(std::max(known.size(), index + 1));
    known[index] = other[index];
    has_changed = true;
  }
  return has_changed;
}

}  // namespace minitx
