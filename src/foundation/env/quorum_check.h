// How a client learns from the proxies that a node's followers have promised no later ballot (S13).
// docs/replication.md describes the exchange.
#pragma once

#include <string>
#include <vector>

#include "base/codec.h"

namespace minitx {

// Names one replica process and the highest ballot that it has promised. 0 matches nothing.
using BallotTag = uint64_t;

// `incarnation` is random, and changes when the replica restarts or loses its primary.
constexpr BallotTag make_ballot_tag(uint64_t incarnation, Ballot ballot) {
  return incarnation + ballot;
}

// The last record that a follower or its proxy has received, and the log's digest after it. A
// primary whose memory has been reverted lacks it. The two fields may be of different instants.
struct LogEnd {
  uint64_t lsn = 0;
  uint32_t digest = 0;
  MINITX_FIELDS(lsn, digest)
};

constexpr LogEnd select_later_end(LogEnd left, LogEnd right) {
  return left.lsn < right.lsn ? right : left;
}

struct Voter {
  std::string address;
  BallotTag tag = 0;
  MINITX_FIELDS(address, tag)
};

// Any `required_count` of `voters` form a majority with their primary.
struct Quorum {
  uint32_t required_count = 0;
  std::vector<Voter> voters;
  MINITX_FIELDS(required_count, voters)
};

// Each method may destroy the QuorumCheck.
class QuorumCheckHandler {
 public:
  virtual ~QuorumCheckHandler() = default;
  // Enough voters had their tags after the request with `sequence`, which covers earlier requests.
  // `log_end` is the latest of any voter that has answered this check.
  virtual void handle_confirmation(uint64_t sequence, LogEnd log_end) = 0;
  // The last call: too few voters have their tags, or a proxy on the way has failed.
  virtual void handle_check_failure() = 0;
};

// Opening a check is a request with sequence 0. The destructor suppresses further handler calls.
class QuorumCheck {
 public:
  virtual ~QuorumCheck() = default;
  // Call it before a message is appended to the connection that opened the check. The confirmation
  // may wait for that connection's next input, so that both cost one wake-up. `sequence` must grow.
  virtual void request_confirmation(uint64_t sequence) = 0;
};

}  // namespace minitx
