#include "storage/aligned_buffer.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace minitx {

void AlignedBuffer::append(ByteView data) { std::ranges::copy(data, extend(data.size())); }

void AlignedBuffer::pad_to_block() {
  const size_t padding_bytes = round_up_to_block(size_) - size_;
  std::fill_n(extend(padding_bytes), padding_bytes, '\0');
}

void AlignedBuffer::clear(size_t max_capacity) {
  size_ = 0;
  if (capacity_ > max_capacity) *this = {};
}

std::span<char> AlignedBuffer::reset(size_t size) {
  clear();
  return {extend(size), size};
}

void AlignedBuffer::reserve(size_t min_capacity) {
  capacity_ = round_up_to_block(std::max(min_capacity, 2 * capacity_));
  auto* data = static_cast<char*>(std::aligned_alloc(kDiskBlockBytes, capacity_));
  MINITX_CHECK(data != nullptr, "out of memory: capacity={}", capacity_);
  std::ranges::copy(get_view(), data);
  data_.reset(data);
}

}  // namespace minitx
