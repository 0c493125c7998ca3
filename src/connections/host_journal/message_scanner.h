// Finds the small messages in the bytes of a stream. Unlike FrameReader, it never buffers a large
// one.
#pragma once

#include "env/network.h"
#include "transport/frame_reader.h"

namespace minitx {

class MessageScanner {
 public:
  // Calls `visit` for each message that ends in `input`. A message of kLargeMessageBytes or more is
  // passed as an empty one.
  template <typename Visitor>
  void scan_messages(ByteView input, Visitor visit) {
    const auto take_bytes = [&](size_t max_size) {
      const ByteView bytes = input.substr(0, max_size);
      input.remove_prefix(bytes.size());
      return bytes;
    };
    while (!input.empty()) {
      if (missing_bytes_ == 0) {
        buffer_ += take_bytes(kFrameHeaderBytes - buffer_.size());
        if (buffer_.size() < kFrameHeaderBytes) return;
        missing_bytes_ = message_bytes_ = load_message_length(buffer_.data());
        buffer_.clear();
      }
      const ByteView bytes = take_bytes(missing_bytes_);
      missing_bytes_ -= bytes.size();
      const bool is_small = message_bytes_ < kLargeMessageBytes;
      if (is_small && bytes.size() == message_bytes_) {
        visit(bytes);
        continue;
      }
      if (is_small) buffer_ += bytes;
      if (missing_bytes_ == 0) visit(ByteView(std::exchange(buffer_, {})));
    }
  }

 private:
  Bytes buffer_;  // The start of a length prefix if missing_bytes_ is 0, otherwise of a message.
  size_t message_bytes_ = 0;
  size_t missing_bytes_ = 0;
};

}  // namespace minitx
