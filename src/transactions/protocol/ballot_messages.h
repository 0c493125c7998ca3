// Messages of ConnectionPurpose::kBallotCheck, with which a client asks a follower for its ballot.
#pragma once

#include "protocol/handshake.h"

namespace minitx {

// The follower answers each request once, in order.
struct BallotRequest {
  static constexpr MessageType kType = 80;
  MINITX_FIELDS()
};

struct BallotReply {
  static constexpr MessageType kType = 81;
  // The highest ballot that the replica has promised, or 0 unless it is a follower and a voter.
  Ballot ballot = 0;
  // Random, and constant while the replica's process runs.
  uint64_t incarnation = 0;
  MINITX_FIELDS(ballot, incarnation)
};

}  // namespace minitx
