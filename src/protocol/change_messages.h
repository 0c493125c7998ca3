// The messages of a wait for a change. They only tell a client when to read: no result and no
// safety rule depends on them.
#pragma once

#include "protocol/handshake.h"

namespace minitx {

// Client to primary: asks for one ChangeNotice once the bytes at `offset` differ from `expected` in
// the bits of `mask`. It replaces a watch with the same id, and ends with its connection.
struct ChangeWatch {
  static constexpr MessageType kType = 40;
  uint64_t watch_id = 0;
  uint64_t offset = 0;
  ByteView expected;
  ByteView mask;  // Empty for all bits.
  MINITX_COMPACT_FIELDS(watch_id, offset, expected, mask)
};

// Client to primary. Not answered.
struct ChangeWatchCancellation {
  static constexpr MessageType kType = 41;
  uint64_t watch_id = 0;
  MINITX_COMPACT_FIELDS(watch_id)
};

// Primary to client: the watch has ended.
struct ChangeNotice {
  static constexpr MessageType kType = 42;
  uint64_t watch_id = 0;
  // The bytes are as expected, but the node has no memory for the watch.
  bool is_refusal = false;
  MINITX_COMPACT_FIELDS(watch_id, is_refusal)
};

}  // namespace minitx
