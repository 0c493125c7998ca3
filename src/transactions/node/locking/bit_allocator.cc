#include "node/locking/bit_allocator.h"

#include <algorithm>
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

// Returns the number of bytes of [position, end) that are in the bucket of the first.
size_t get_window_size(uint64_t offset, size_t position, size_t end) {
  return std::min(end - position, kBucketBytes - (offset + position) % kBucketBytes);
}

// Searches the bytes [position, end) of `bitmap` until `bit_indexes` has `target_size` elements.
bool collect_bits(uint64_t offset, ByteView bitmap, size_t position, size_t end, size_t target_size,
                  BitAllocator::BitFilter filter, std::vector<uint64_t>& bit_indexes) {
  std::array<uint8_t, kBucketBytes> window;
  while ((position = skip_full_bytes(bitmap.data(), position, end)) < end) {
    const size_t size = get_window_size(offset, position, end);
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

bool BitAllocator::choose_bits(uint64_t offset, ByteView bitmap,
                               std::span<AllocationDemand> demands, BitFilter filter) {
  const bool has_equal_ranges = std::ranges::all_of(demands, [&](const AllocationDemand& demand) {
    return demand.end_offset - demand.offset == bitmap.size();
  });
  return has_equal_ranges ? choose_in_equal_ranges(offset, bitmap, demands, filter)
                          : choose_in_overlapping_ranges(offset, bitmap, demands, filter);
}

bool BitAllocator::choose_in_equal_ranges(uint64_t offset, ByteView bitmap,
                                          std::span<AllocationDemand> demands, BitFilter filter) {
  size_t bit_count = 0;
  for (const AllocationDemand& demand : demands) bit_count += demand.bit_indexes.size();
  uint32_t& cursor = cursors_[hash_to_bits(offset, kCursorIndexBits)];
  const size_t start = cursor < bitmap.size() ? cursor : 0;
  bit_indexes_.clear();
  const bool is_complete =
      collect_bits(offset, bitmap, start, bitmap.size(), bit_count, filter, bit_indexes_) ||
      collect_bits(offset, bitmap, 0, start, bit_count, filter, bit_indexes_);
  if (is_complete) cursor = static_cast<uint32_t>(bit_indexes_.back() / 8);
  std::span<const uint64_t> remaining_bits = bit_indexes_;
  for (AllocationDemand& demand : demands) {
    demand.is_satisfied = demand.bit_indexes.size() <= remaining_bits.size();
    if (!demand.is_satisfied) continue;
    std::copy_n(remaining_bits.begin(), demand.bit_indexes.size(), demand.bit_indexes.begin());
    remaining_bits = remaining_bits.subspan(demand.bit_indexes.size());
  }
  return is_complete;
}

// The range that ends first takes its lowest bits. A later range that contains one of those also
// contains every higher bit of this range, so no other choice would leave it more.
bool BitAllocator::choose_in_overlapping_ranges(uint64_t offset, ByteView bitmap,
                                                std::span<AllocationDemand> demands,
                                                BitFilter filter) {
  std::vector<uint8_t> used_bits(bitmap.begin(), bitmap.end());
  for (size_t position = 0; position < used_bits.size();) {
    const size_t size = get_window_size(offset, position, used_bits.size());
    filter(offset + position, std::span(used_bits).subspan(position, size));
    position += size;
  }
  std::ranges::sort(demands, {}, [](const AllocationDemand& demand) {
    return std::pair(demand.end_offset, demand.item_position);
  });
  const ByteView used_bytes(reinterpret_cast<const char*>(used_bits.data()), used_bits.size());
  for (AllocationDemand& demand : demands) {
    const size_t begin = demand.offset - offset;
    bit_indexes_.clear();
    demand.is_satisfied = collect_bits(
        offset, used_bytes, begin, demand.end_offset - offset, demand.bit_indexes.size(),
        [](uint64_t, std::span<uint8_t>) {}, bit_indexes_);
    for (size_t index = 0; demand.is_satisfied && index < bit_indexes_.size(); ++index) {
      used_bits[bit_indexes_[index] / 8] |= 1U << bit_indexes_[index] % 8;
      demand.bit_indexes[index] = bit_indexes_[index] - 8 * begin;
    }
  }
  return std::ranges::all_of(demands, &AllocationDemand::is_satisfied);
}

}  // namespace minitx
