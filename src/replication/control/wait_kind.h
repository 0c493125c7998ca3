// The causes for which a node does not serve. docs/recovery.md gives the remedy for each.
#pragma once

#include <cstdint>
#include <string_view>

namespace minitx {

enum class WaitKind : uint8_t {
  kNone,
  kElection,
  kCommitStall,
  kNoFollowers,     // The primary waits for a majority to catch up.
  kAbsentReplica,   // The return of a replica can complete the quorum.
  kAbsentWitness,   // Another node or a manager may know that the copies are old.
  kLostCopies,      // Too many data directories are empty or damaged.
  kOldCopies,       // Too many data directories lack records that they have synced.
  kDivergedCopies,  // The data directories continue different histories.
  kDataLoss,        // The node has served without a durable update.
  kNoBallots,
  kNotJoined,  // The node is planned, or the leader has not heard of it.
};

// Returns the name in `minitx status --json`, such as "absent_replica".
std::string_view get_wait_kind_name(WaitKind kind);

// Returns whether the wait ends without an operator and without the return of a server or a disk.
bool is_transient(WaitKind kind);

}  // namespace minitx
