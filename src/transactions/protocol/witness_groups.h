// How a client without contact to the leading manager divides the replicas among its parallel
// witness connections, and how long a restart must therefore wait for it.
#pragma once

#include <vector>

#include "protocol/replica_cursor.h"

namespace minitx {

// Bounds the descriptors of a client, and the connections that it opens per second.
inline constexpr size_t kMaxWitnessGroupCount = 128;
// In a cluster with more replicas, those of one host share a group.
inline constexpr size_t kMaxUngroupedReplicaCount = 32;

// The Hello::sender_id of a group's connection. The other witness connections have 0.
inline constexpr uint64_t kParallelWitnessId = 1;

// The replicas that one connection tries in turn.
struct WitnessGroup {
  // Each element has the replicas of one host, and is not empty.
  std::vector<std::vector<SelectedReplica>> hosts;

  // Consecutive values of `cursor` select every host, and then its next replica.
  const SelectedReplica& select_replica(uint64_t cursor) const {
    const std::vector<SelectedReplica>& replicas = hosts[cursor % hosts.size()];
    return replicas[cursor / hosts.size() % replicas.size()];
  }
};

// Each replica or each host has its own group. More than kMaxWitnessGroupCount hosts share the
// groups evenly, and the first group is a largest one.
std::vector<WitnessGroup> list_witness_groups(const Membership& membership);

// Returns the number of consecutive attempts in which each group tries all its hosts.
size_t count_witness_attempts(const Membership& membership);

}  // namespace minitx
