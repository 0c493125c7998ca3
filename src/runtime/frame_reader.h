// Splits a byte stream into frames: a 32-bit little-endian length, then that many bytes.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <memory>

#include "minitx/types.h"

namespace minitx {

using FrameLength = uint32_t;

// Copies only the frames that span several inputs. Its memory is at most twice the bytes received
// of the current frame, whatever length that frame announces.
class FrameReader {
 public:
  struct BufferDeleter {
    void operator()(char* data) const { std::free(data); }
  };
  using Buffer = std::unique_ptr<char, BufferDeleter>;

  enum class Outcome : uint8_t { kComplete, kIncomplete, kTooLarge };

  struct Frame {
    Outcome outcome;
    FrameLength length = 0;      // Set unless the outcome is kIncomplete.
    const char* data = nullptr;  // Points into the input or into `storage`.
    Buffer storage;
  };

  // Consumes `input` up to the end of the next frame, or all of it.
  Frame read_frame(ByteView& input, size_t max_length) {
    if (size_ == 0 && input.size() >= sizeof(FrameLength)) {
      const FrameLength length = load_length(input.data());
      if (length > max_length) return {Outcome::kTooLarge, length};
      if (input.size() - sizeof(FrameLength) >= length) {
        const char* data = input.data() + sizeof(FrameLength);
        input.remove_prefix(sizeof(FrameLength) + length);
        return {Outcome::kComplete, length, data};
      }
    }
    return assemble_frame(input, max_length);
  }

  size_t get_allocated_bytes() const { return capacity_; }

 private:
  static FrameLength load_length(const char* data) {
    FrameLength length = 0;
    std::memcpy(&length, data, sizeof(length));
    return length;
  }

  Frame assemble_frame(ByteView& input, size_t max_length);
  // Moves bytes from `input` to the buffer. Returns true once it holds `target_size` or more.
  bool fill_buffer(ByteView& input, size_t target_size);

  Buffer buffer_;
  uint32_t size_ = 0;
  uint32_t capacity_ = 0;
};

}  // namespace minitx
