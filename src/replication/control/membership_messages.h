// The messages of ConnectionPurpose::kControl with which a replica vouches for the membership.
#pragma once

#include <string>
#include <vector>

#include "protocol/handshake.h"

namespace minitx {

// From a replica, after its Registration and after each sync of its membership file.
struct MembershipSynced {
  static constexpr MessageType kType = 161;
  uint64_t version = 0;
  MINITX_FIELDS(version)
};

// From a manager without a state, which does not lead yet. Answered by ReplicaMembership.
struct GetReplicaMembership {
  static constexpr MessageType kType = 162;
  MINITX_FIELDS()
};

struct ReplicaMembership {
  static constexpr MessageType kType = 163;
  // Version 0 has the nodes of the replica's cluster.toml, and no managers.
  Membership membership;
  // The managers to which the replica connects.
  std::vector<std::string> manager_addresses;
  MINITX_FIELDS(membership, manager_addresses)
};

}  // namespace minitx
