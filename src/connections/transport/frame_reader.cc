#include "transport/frame_reader.h"

#include <algorithm>
#include <utility>

#include "base/huge_pages.h"

namespace minitx {

FrameReader::Frame FrameReader::assemble_frame(ByteView& input, size_t max_length,
                                               BufferCache* cache) {
  if (!fill_buffer(input, kFrameHeaderBytes)) return {Outcome::kIncomplete};
  const FrameLength length = load_message_length(buffer_.data.get());
  if (length > max_length) return {Outcome::kTooLarge, length};
  if (cache != nullptr && size_ == kFrameHeaderBytes) {
    if (Buffer buffer = cache->take_buffer(kFrameHeaderBytes + length); buffer.data != nullptr) {
      std::memcpy(buffer.data.get(), &length, sizeof(length));
      cache->add_buffer(std::exchange(buffer_, std::move(buffer)));
    }
  }
  if (!fill_buffer(input, kFrameHeaderBytes + length)) return {Outcome::kIncomplete};
  size_ = 0;
  const char* data = buffer_.data.get() + kFrameHeaderBytes;
  return {Outcome::kComplete, length, data, std::exchange(buffer_, {})};
}

bool FrameReader::fill_buffer(ByteView& input, size_t target_size) {
  if (size_ >= target_size) return true;
  if (input.empty()) return false;
  const size_t copy_size = std::min(input.size(), target_size - size_);
  if (size_ + copy_size > buffer_.capacity) {
    buffer_.resize(std::min(target_size, 2 * (size_ + copy_size)));
    // This buffer fills over many passes. A send buffer fills in one step, and gets no huge pages,
    // because zeroing them can stall a virtual machine. See journal/large-reply-stalls.md.
    advise_huge_block(buffer_.data.get(), buffer_.capacity);
  }
  std::memcpy(buffer_.data.get() + size_, input.data(), copy_size);
  size_ += copy_size;
  input.remove_prefix(copy_size);
  return size_ == target_size;
}

}  // namespace minitx
