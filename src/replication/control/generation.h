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
  // 0 for the directories of the releases up to 0.5.0.
  uint64_t directory = 0;
  // 0 if unknown.
  uint64_t process = 0;
  auto operator<=>(const Generation&) const = default;  // NOLINT(modernize-use-nullptr)
  MINITX_FIELDS(directory, process)
};

// What a replica keeps on its disk of Generation::directory.
struct DirectoryGenerations {
  // The last one with which a manager has confirmed a process on this directory.
  uint64_t own = 0;
  // By replica index: the highest known. Missing elements are 0.
  std::vector<uint64_t> highest;

  uint64_t get_highest(size_t index) const { return index < highest.size() ? highest[index] : 0; }
  bool operator==(const DirectoryGenerations&) const = default;
  MINITX_FIELDS(own, highest)
};

// Raises each element of `known` to that of `other`. Both are indexed like a node's replicas, and
// missing elements are 0. Returns whether `known` has changed.
inline bool merge_generations(std::span<const Generation> other, std::vector<Generation>& known) {
  bool has_changed = false;
  for (size_t index = 0; index < std::min(other.size(), kMaxReplicaCount); ++index) {
    if (other[index] <= (index < known.size() ? known[index] : Generation{})) continue;
    known.resize(std::max(known.size(), index + 1));
    known[index] = other[index];
    has_changed = true;
  }
  return has_changed;
}

}  // namespace minitx
