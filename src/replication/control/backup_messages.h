// Messages of ConnectionPurpose::kAdministration with which a backup copies a node from its serving
// primary. The tool sends one request at a time.
//
// A Refusal with kNotFound means that the copy must start again from the checkpoint. After any
// other refusal or a close, a log copy can continue on the node's next primary.
#pragma once

#include <vector>

#include "control/log_position.h"
#include "protocol/handshake.h"

namespace minitx {

// Offset 0 pins the latest checkpoint and the log after it. Any other offset must be the sum of the
// pieces received on this connection. Answered by CheckpointPieceReply.
struct ReadCheckpointPiece {
  static constexpr MessageType kType = 224;
  uint64_t offset = 0;
  MINITX_FIELDS(offset)
};

struct CheckpointPieceReply {
  static constexpr MessageType kType = 225;
  uint64_t total_bytes = 0;
  ByteView piece;
  // The last record whose writes the checkpoint may contain.
  LogPosition consistent_position;
  MINITX_FIELDS(total_bytes, piece, consistent_position)
};

// Answered by PersistedLogReply.
struct ReadPersistedLog {
  static constexpr MessageType kType = 226;
  Lsn after_lsn = 0;
  MINITX_FIELDS(after_lsn)
};

struct PersistedLogReply {
  static constexpr MessageType kType = 227;
  // The node's persisted LSN, which no batch exceeds.
  Lsn persisted_lsn = 0;
  std::vector<ByteView> batches;
  // The position of ReadPersistedLog::after_lsn, by which the tool detects another history.
  LogPosition previous_position;
  MINITX_FIELDS(persisted_lsn, batches, previous_position)
};

// Shows that a tool which waits for its rate limit or its disk is still running. Not answered.
struct KeepPins {
  static constexpr MessageType kType = 228;
  MINITX_FIELDS()
};

}  // namespace minitx
