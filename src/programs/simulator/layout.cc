#include "simulator/layout.h"

#include <algorithm>
#include <cstring>

#include "env/disk.h"

namespace minitx::simulator {
namespace {

constexpr uint32_t kNibblesPerValue = 3;

uint32_t get_nibble(ByteView data, size_t index) {
  return (static_cast<uint8_t>(data[index / 2]) >> (index % 2 * 4)) & 0xf;
}

void set_nibble(Bytes& data, size_t index, uint32_t value) {
  data[index / 2] |= static_cast<char>((value & 0xf) << (index % 2 * 4));
}

}  // namespace

Layout::Layout(uint32_t register_count, Random& random) {
  const auto append_region = [&](uint32_t cell_bits, uint32_t cell_count) {
    // Starts shortly before a page boundary, at any alignment.
    const uint64_t page_index = node_bytes_ / kDiskBlockBytes + random.draw_integer(2, 3);
    const uint64_t offset = page_index * kDiskBlockBytes - random.draw_index(12);
    regions_.push_back({offset, cell_bits, cell_count});
    node_bytes_ = offset + (uint64_t{cell_bits} * cell_count + 7) / 8;
  };
  append_region(12, register_count);
  append_region(12 * random.draw_choice({11, 101, 1001}), 3);
  append_region(128, kMaxOperationId / kAddsPerCounter);
  append_region(128, 2);
  append_region(1, random.draw_choice({8, 24, 136}));
  append_region(8 * (kReceiptMarkerBytes + kReceiptResultBytes * kReceiptResultCount),
                kMaxOperationId + 1);
  node_bytes_ += kDiskBlockBytes - node_bytes_ % kDiskBlockBytes;
}

uint64_t Layout::get_offset(const CellRange& range) const {
  const Region& region = get_region(range.region);
  return region.offset + uint64_t{range.first_cell} * region.cell_bits / 8;
}

uint64_t Layout::get_length(const CellRange& range) const {
  const uint64_t cell_bits = get_region(range.region).cell_bits;
  return (range.first_cell * cell_bits % 8 + range.cell_count * cell_bits + 7) / 8;
}

MaskedBytes Layout::encode_registers(const CellRange& range,
                                     std::span<const uint32_t> values) const {
  const uint32_t cell_nibbles = get_region(range.region).cell_bits / 4;
  MaskedBytes bytes{Bytes(get_length(range), '\0'), Bytes(get_length(range), '\xff')};
  size_t position = range.first_cell * cell_nibbles % 2;
  if (position != 0) bytes.mask.front() = '\xf0';
  for (const uint32_t value : values) {
    for (uint32_t index = 0; index < cell_nibbles; ++index) {
      set_nibble(bytes.data, position++, value >> (index % kNibblesPerValue * 4));
    }
  }
  if (position % 2 != 0) bytes.mask.back() = '\x0f';
  if (bytes.mask.front() == '\xff' && bytes.mask.back() == '\xff') bytes.mask.clear();
  return bytes;
}

std::optional<std::vector<uint32_t>> Layout::decode_registers(const CellRange& range,
                                                              ByteView data) const {
  const uint32_t cell_nibbles = get_region(range.region).cell_bits / 4;
  size_t position = range.first_cell * cell_nibbles % 2;
  std::vector<uint32_t> values(range.cell_count);
  for (uint32_t& value : values) {
    for (uint32_t index = 0; index < cell_nibbles; ++index, ++position) {
      const uint32_t nibble = get_nibble(data, position);
      if (index < kNibblesPerValue) {
        value |= nibble << (index * 4);
      } else if (nibble != get_nibble(data, position - kNibblesPerValue)) {
        return std::nullopt;
      }
    }
  }
  return values;
}

uint64_t decode_integer(ByteView data) {
  uint64_t value = 0;
  std::memcpy(&value, data.data(), data.size());
  return value;
}

}  // namespace minitx::simulator
