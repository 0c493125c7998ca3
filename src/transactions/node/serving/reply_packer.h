// Sends replies with their zero runs packed. A client knows how long the data of its read items and
// failed compare items is, and unpacks data that is shorter.
#pragma once

#include <span>

#include "base/zero_runs.h"
#include "protocol/channel.h"

namespace minitx {

class ReplyPacker {
 public:
  // `data_parts`, if any, replace the data of `reply`, which is then empty. May clear that data.
  void send_reply(Channel& channel, Reply& reply, std::span<const ByteView> data_parts) {
    if (reply.verdict != Verdict::kRefused && pack_data(reply.data, data_parts)) {
      reply.data.clear();
      const ByteView packed = packed_;
      channel.send_reply(reply, {&packed, 1});
    } else if (data_parts.empty()) {
      channel.send(reply);
    } else {
      channel.send_reply(reply, data_parts);
    }
  }

 private:
  bool pack_data(ByteView data, std::span<const ByteView> data_parts) {
    if (data_parts.size() <= 1)
      return pack_zero_runs(data_parts.empty() ? data : data_parts[0], packed_);
    size_t byte_count = 0;
    for (const ByteView part : data_parts) byte_count += part.size();
    if (byte_count > kMaxPackedInputBytes) return false;
    joined_.clear();
    for (const ByteView part : data_parts) joined_ += part;
    return pack_zero_runs(joined_, packed_);
  }

  // Reused for their capacity.
  Bytes joined_;
  Bytes packed_;
};

}  // namespace minitx
