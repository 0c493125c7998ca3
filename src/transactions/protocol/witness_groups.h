// How a client without contact to the leading manager divides the replicas among its parallel
// witness connections, and how long a restart must therefore wait for it.
#pragma once

#include <vector>

#include "protocol/replica_cursor.h"

namespace minitx {

// Bounds the descriptors of a client, and the connections that it opens per second.
inline constexpr size_t kMaxWitnessGroupCount = 128;

// The Hello::sender_id of a group's connection. The other witness connections have 0.
inline constexpr uint64_t kParallelWitnessId = 1;

// The replicas that one connection tries in turn.
struct WitnessGroup {
  std::vector<SelectedReplica> replicas;  // Not empty.
  size_t host_count = 0;
};

// Each replica is in one group. The groups are as small as kMaxWitnessGroupCount allows, and only
// more hosts than that share groups.
std::vector<WitnessGroup> list_witness_groups(const Membership& membership);

// Returns the number of consecutive attempts in which each group tries all its replicas.
size_t count_witness_attempts(const Membership& membership);

}  // namespace minitx
