#include "storage/aligned_buffer.h"

#include <algorithm>

#include "base/huge_pages.h"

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

// The aligned_alloc of glibc before 2.38 cannot reuse a freed buffer for one of the same size, so
// the heap would keep growing. See journal/heap-fragmentation.md.
void AlignedBuffer::reserve(size_t min_capacity) {
  // Unused capacity counts toward `ulimit -v`.
  constexpr size_t kMaxDoubledBytes = size_t{8} << 20;
  const size_t growth_bytes = std::max(std::min(capacity_, kMaxDoubledBytes), capacity_ / 4);
  capacity_ = round_up_to_block(std::max(min_capacity, capacity_ + growth_bytes));
  if (size_ == 0) allocation_.reset();
  auto allocation = std::make_unique_for_overwrite<char[]>(capacity_ + kDiskBlockBytes);
  advise_huge_block(allocation.get(), capacity_);
  const auto address = reinterpret_cast<uintptr_t>(allocation.get());
  char* const data = allocation.get() + (round_up_to_block(address) - address);
  std::ranges::copy(get_view(), data);
  allocation_ = std::move(allocation);
  data_ = data;
}

}  // namespace minitx
