#include "runtime/frame_reader.h"

#include <algorithm>

#include "base/errors.h"

namespace minitx {

FrameReader::Frame FrameReader::assemble_frame(ByteView& input, size_t max_length) {
  if (!fill_buffer(input, kFrameHeaderBytes)) return {Outcome::kIncomplete};
  const FrameLength length = load_message_length(buffer_.get());
  if (length > max_length) return {Outcome::kTooLarge, length};
  if (!fill_buffer(input, kFrameHeaderBytes + length)) return {Outcome::kIncomplete};
  size_ = capacity_ = 0;
  const char* data = buffer_.get() + kFrameHeaderBytes;
  return {Outcome::kComplete, length, data, std::move(buffer_)};
}

bool FrameReader::fill_buffer(ByteView& input, size_t target_size) {
  if (size_ >= target_size) return true;
  if (input.empty()) return false;
  const size_t copy_size = std::min(input.size(), target_size - size_);
  if (size_ + copy_size > capacity_) {
    capacity_ = std::min(target_size, 2 * (size_ + copy_size));
    // realloc remaps a large block instead of copying it.
    buffer_.reset(static_cast<char*>(std::realloc(buffer_.release(), capacity_)));
    MINITX_CHECK(buffer_ != nullptr, "out of memory: capacity={}", capacity_);
  }
  std::memcpy(buffer_.get() + size_, input.data(), copy_size);
  size_ += copy_size;
  input.remove_prefix(copy_size);
  return size_ == target_size;
}

}  // namespace minitx
