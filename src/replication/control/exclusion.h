// The exclusion of one of three replicas from the primary's majorities. While the managers store
// one, every persisted record is on both other disks, so those two can restart the node even if one
// has been reverted. See docs/recovery.md.
#pragma once

#include <utility>

#include "protocol/handshake.h"

namespace minitx {

struct Exclusion {
  static constexpr size_t kReplicaCount = 3;
  static constexpr uint8_t kNoReplica = 255;

  // The ballot of the primary, whose changes `sequence_number` counts.
  Ballot ballot = 0;
  uint32_t sequence_number = 0;
  uint8_t replica_index = kNoReplica;

  bool is_active() const { return replica_index < kReplicaCount; }
  std::pair<Ballot, uint32_t> get_version() const { return {ballot, sequence_number}; }
  bool operator==(const Exclusion&) const = default;
  MINITX_FIELDS(ballot, sequence_number, replica_index)
};

}  // namespace minitx
