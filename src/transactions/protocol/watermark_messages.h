// How a client or a primary learns the persisted LSN of a node that it cannot reach.
#pragma once

#include "protocol/durability_table.h"
#include "protocol/handshake.h"
#include "protocol/persistence_proof.h"

namespace minitx {

// To any primary. Answered only if that knows a higher persisted LSN, and NodeLink::is_peer_intact.
struct WatermarkQuery {
  static constexpr MessageType kType = 37;
  NodeId node_id = 0;
  Lsn known_lsn = 0;
  MINITX_COMPACT_FIELDS(node_id, known_lsn)
};

// A primary also sends its own watermark, as the last message of a graceful stop.
struct WatermarkReply {
  static constexpr MessageType kType = 38;
  ProvenWatermark watermark;
  bool is_final = false;  // The node has stopped gracefully.
  MINITX_FIELDS(watermark, is_final)
};

}  // namespace minitx
