#include "fs/layout.h"

#include <bit>

namespace minitx::fs {
namespace {

constexpr uint32_t kMaxInodesPerGroup = 8192;
constexpr uint64_t kCellsPerInode = 2;
constexpr uint64_t kBlockBitmapOffset = kFirstBitmapOffset;
constexpr uint64_t kStateBitmapOffset = 768;
constexpr uint64_t kInodeBitmapOffset = 1024;
constexpr uint64_t kCellBitmapOffset = 2048;
static_assert(kCellBitmapOffset + kMaxInodesPerGroup * kCellsPerInode / 8 <= kGroupHeaderBytes);

}  // namespace

uint64_t TableLayout::get_valid_mask(uint64_t word_index) const {
  const uint64_t remaining_count = unit_count - word_index * 64;
  return remaining_count >= 64 ? ~uint64_t{0} : (uint64_t{1} << remaining_count) - 1;
}

bool TableLayout::contains(Address address, size_t count) const {
  // An address before the table wraps around to a large offset.
  const uint64_t offset = address % kGroupBytes - table_offset;
  const uint64_t index = offset / unit_bytes;
  return get_offset(address) >= kGroupBytes && offset % unit_bytes == 0 &&
         index + count <= unit_count && index % 64 + count <= 64;
}

BitmapBits TableLayout::get_bits(Address address, size_t count) const {
  const uint64_t group_offset = address % kGroupBytes;
  const uint64_t index = (group_offset - table_offset) / unit_bytes;
  return {address - group_offset + bitmap_offset + index / 64 * sizeof(uint64_t),
          ((uint64_t{1} << count) - 1) << (index % 64)};
}

Address TableLayout::get_unit_address(BitmapBits bits) const {
  const uint64_t group_offset = bits.word_address % kGroupBytes;
  const uint64_t index = (group_offset - bitmap_offset) * 8 + std::countr_zero(bits.mask);
  return bits.word_address - group_offset + table_offset + index * unit_bytes;
}

bool Geometry::is_valid(uint32_t inodes_per_group) {
  return inodes_per_group > 0 && inodes_per_group <= kMaxInodesPerGroup &&
         inodes_per_group % 64 == 0;
}

Geometry::Geometry(uint32_t inodes_per_group) {
  const uint64_t cell_count = inodes_per_group * kCellsPerInode;
  const uint64_t cell_offset = kGroupHeaderBytes + inodes_per_group * sizeof(Inode);
  const uint64_t block_offset = cell_offset + cell_count * kCellBytes;
  const uint64_t block_count = (kGroupBytes - block_offset) / kBlockBytes / 8 * 8;
  // Rounding the block count leaves 1, 3, 5 or 7 blocks.
  const uint64_t state_offset = block_offset + block_count * kBlockBytes;
  const uint64_t state_count = (kGroupBytes - kGroupTrailerBytes - state_offset) / kStateBytes;
  tables_ = {{{"inode", kInodeBitmapOffset, kGroupHeaderBytes, sizeof(Inode), inodes_per_group},
              {"cell", kCellBitmapOffset, cell_offset, kCellBytes, cell_count},
              {"block", kBlockBitmapOffset, block_offset, kBlockBytes, block_count},
              {"state record", kStateBitmapOffset, state_offset, kStateBytes, state_count}}};
}

}  // namespace minitx::fs
