#include "node/locking/bit_allocator.h"

#include <bit>
#include <cstring>

#include "node/locking/access.h"

namespace minitx {
namespace {

// Returns the first position in [position, end) whose byte has a clear bit, or `end`.
size_t skip_full_bytes(const void* bytes, size_t position, size_t end) {
  const auto* data = static_cast<const uint8_t*>(bytes);
  for (uint64_t word = 0; position + sizeof(word) <= end; position += sizeof(word)) {
    std::memcpy(&word, data + position, sizeof(word));
    if (~word != 0) break;
  }
  while (position < end && data[position] == 0xff) ++position;
  return position;
}

// Searches the bytes [position, end) of `bitmap` until `bit_indexes` has `target_size` elements.
bool collect_bits(uint64_t offset, ByteView bitmap, size_t position, size_t end, size_t target_size,
                  BitAllocator::BitFilter filter, std::vector<uint64_t>& bit_indexes) {
  std::array<uint8_t, kBucketBytes> window;
  while ((position = skip_full_bytes(bitmap.data(), position, end)) < end) {
    const size_t size = std::min(end - position, kBucketBytes - (offset + position) % kBucketBytes);
    std::memcpy(window.data(), bitmap.data() + position, size);
    filter(offset + position, std::span(window).first(size));
    for (size_t index = 0; (index = skip_full_bytes(window.data(), index, size)) < size;) {
      const int bit = std::countr_one(window[index]);
      window[index] |= 1U << bit;
      bit_indexes.push_back((position + index) * 8 + bit);
      if (bit_indexes.size() == target_size) return true;
    }
    position += size;
  }
  return false;
}

}  // namespace

bool BitAllocator::choose_bits(uint64_t offset, ByteView bitmap, uint64_t count, BitFilter filter,
                               std::vector<uint64_t>& bit_indexes) {
  uint32_t& cursor = cursors_[hash_to_bits(offset, kCursorIndexBits)];
  const size_t start = cursor < bitmap.size() ? cursor : 0;
  const size_t original_size = bit_indexes.size();
  const size_t target_size = original_size + count;
  if (collect_bits(offset, bitmap, start, bitmap.size(), target_size, filter, bit_indexes) ||
      collect_bits(offset, bitmap, 0, start, target_size, filter, bit_indexes)) {
    cursor = static_cast<uint32_t>(bit_indexes.back() / 8);
    return true;
  }
  bit_indexes.resize(original_size);
  return false;
}

}  // namespace minitx
