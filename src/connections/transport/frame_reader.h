// Splits a byte stream into frames: a little-endian length, then that many bytes.
#pragma once

#include <cstdint>
#include <cstring>

#include "minitx/types.h"
#include "transport/buffer_cache.h"

namespace minitx {

using FrameLength = uint32_t;
inline constexpr size_t kFrameHeaderBytes = sizeof(FrameLength);

inline FrameLength load_message_length(const char* header) {
  FrameLength length = 0;
  std::memcpy(&length, header, sizeof(length));
  return length;
}

// Copies only the frames that span several inputs. It allocates at most twice the bytes received
// of the current frame, whatever length that frame announces.
class FrameReader {
 public:
  enum class Outcome : uint8_t { kComplete, kIncomplete, kTooLarge };

  struct Frame {
    Outcome outcome;
    FrameLength length = 0;      // Set unless the outcome is kIncomplete.
    const char* data = nullptr;  // Follows the header, in the input or in `storage`.
    Buffer storage;
  };

  // Consumes `input` up to the end of the next frame, or all of it. Prefers a buffer of `cache` to
  // a new one.
  Frame read_frame(ByteView& input, size_t max_length, BufferCache* cache = nullptr) {
    if (size_ == 0 && input.size() >= kFrameHeaderBytes) {
      const FrameLength length = load_message_length(input.data());
      if (length > max_length) return {Outcome::kTooLarge, length};
      if (input.size() - kFrameHeaderBytes >= length) {
        const char* data = input.data() + kFrameHeaderBytes;
        input.remove_prefix(kFrameHeaderBytes + length);
        return {Outcome::kComplete, length, data};
      }
    }
    return assemble_frame(input, max_length, cache);
  }

  size_t get_allocated_bytes() const { return buffer_.capacity; }
  // Returns the length of the incomplete frame; 0 if there is none, or if its header is incomplete.
  size_t get_announced_length() const {
    return size_ < kFrameHeaderBytes ? 0 : load_message_length(buffer_.data.get());
  }

 private:
  Frame assemble_frame(ByteView& input, size_t max_length, BufferCache* cache);
  // Moves bytes from `input` to the buffer. Returns true once it holds `target_size` or more.
  bool fill_buffer(ByteView& input, size_t target_size);

  Buffer buffer_;
  size_t size_ = 0;
};

}  // namespace minitx
