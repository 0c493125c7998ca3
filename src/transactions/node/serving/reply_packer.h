// Packs the zero runs of replies. A client knows how long the data of its read items and failed
// compare items is, and unpacks data that is shorter.
#pragma once

#include <span>

#include "base/zero_runs.h"

namespace minitx {

class ReplyPacker {
 public:
  // Returns the data to send for the concatenation of `parts`: at most one part, unless it exceeds
  // kMaxPackedInputBytes. The result is valid until the next call.
  std::span<const ByteView> pack_data(std::span<const ByteView> parts) {
    size_t byte_count = 0;
    for (const ByteView part : parts) byte_count += part.size();
    if (byte_count == 0) return {};
    if (byte_count > kMaxPackedInputBytes) return parts;
    if (buffer_.size() < 2 * byte_count) buffer_.resize(2 * byte_count);
    ByteView data = parts.front();
    if (parts.size() > 1) {
      char* end = buffer_.data() + byte_count;
      data = {end, byte_count};
      for (const ByteView part : parts) end += part.copy(end, part.size());
    }
    packed_data_ = pack_zero_runs(data, buffer_.data());
    return {&packed_data_, 1};
  }

 private:
  Bytes buffer_;  // The packed bytes, and then the joined ones.
  ByteView packed_data_;
};

}  // namespace minitx
