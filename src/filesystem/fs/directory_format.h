// The stored form of a directory.
//
// Its blocks form a hash index. Block i, at depth d, holds the names whose hash has i in its low d
// bits. A split raises the depth, and moves the names with bit d set to the new block
// i + 2^d. A block is an array of 64-bit slots with linear probing. An occupied slot points to a
// record, which has the name and the inode, in the cell table of the directory's node.
//
// If that table is full, the record goes to an overflow block: a block of the directory, on any
// node, whose first word is the bitmap of its other 63 cells. The entries that are inserted into
// block i use the overflow blocks i + k * kFirstOverflowBlockIndex, for k = 1, 2 and so on.
//
// Slots are small so that blocks can stay sparse. An insertion can then guess that the name's first
// slot is empty, and that one compare proves both that the name is absent and that the slot is
// free.
#pragma once

#include <optional>
#include <string_view>

#include "fs/layout.h"

namespace minitx::fs {

inline constexpr size_t kSlotsPerBlock = kBlockBytes / sizeof(uint64_t);
// A name is in one of this many slots from its home slot on.
inline constexpr size_t kWindowSlotCount = 16;
inline constexpr size_t kMaxDirectoryDepth = 19;

inline constexpr size_t kCellsPerBlock = kBlockBytes / kCellBytes;
inline constexpr uint64_t kFirstOverflowBlockIndex = uint64_t{1} << kMaxDirectoryDepth;
inline constexpr uint64_t kEndOverflowBlockIndex = uint64_t{1} << 25;
// No record has this many cells.
inline constexpr uint64_t kOverflowTag = 7;

// Precondition: cell_count < 64.
constexpr uint64_t get_cell_mask(size_t first_cell, size_t cell_count) {
  return ((uint64_t{1} << cell_count) - 1) << first_cell;
}

// The cells of one record in an overflow block.
struct OverflowLocation {
  uint64_t block_index = 0;
  size_t first_cell = 0;
  size_t cell_count = 0;

  bool is_valid() const {
    return block_index >= kFirstOverflowBlockIndex && first_cell > 0 && cell_count > 0 &&
           first_cell + cell_count <= kCellsPerBlock;
  }
  // Returns their bits in the block's first word.
  uint64_t get_mask() const { return get_cell_mask(first_cell, cell_count); }
};

struct Slot {
  // The record's offset, in cells. With kOverflowTag, an OverflowLocation of 25, 6 and 3 bits.
  uint64_t cell_index : 34;
  uint64_t cell_count : 3;    // 0 if the slot is free, or kOverflowTag.
  uint64_t hash_bits : 19;    // The low bits of the name's hash.
  uint64_t displacement : 4;  // The distance from the name's home slot.
  // The number of entries whose probe sequence passes this slot. A probe stops where it is 0.
  uint64_t pass_count : 4;

  bool is_occupied() const { return cell_count != 0; }
  // Returns whether this slot, at `index` in the window of `hash`, may have a name with that hash.
  bool matches_hash(uint64_t hash, size_t index) const {
    return is_occupied() && displacement == index && hash_bits == hash % (1U << kMaxDirectoryDepth);
  }
  bool has_same_entry(Slot other) const;
  bool is_in_overflow_block() const { return cell_count == kOverflowTag; }
  // Precondition: is_in_overflow_block().
  OverflowLocation get_overflow_location() const {
    const uint64_t bits = cell_index;
    return {bits >> 9, (bits >> 3) % kCellsPerBlock, bits % 8};
  }
  // Precondition: !is_in_overflow_block().
  Address get_record_address(NodeId node_id) const {
    return make_address(node_id, uint64_t{cell_index} * kCellBytes);
  }
  size_t get_record_bytes() const {
    return (is_in_overflow_block() ? get_overflow_location().cell_count : cell_count) * kCellBytes;
  }
};
static_assert(sizeof(Slot) == sizeof(uint64_t));

inline Slot make_overflow_slot(OverflowLocation location) {
  return {.cell_index = location.block_index << 9 | location.first_cell << 3 | location.cell_count,
          .cell_count = kOverflowTag};
}

// What an add item needs to raise Slot::pass_count by one, and the mask of the other fields.
inline constexpr int64_t kPassIncrement = int64_t{1} << 60;
inline constexpr uint64_t kSlotEntryMask = kPassIncrement - 1;
inline constexpr uint64_t kSlotCellIndexMask = (uint64_t{1} << 34) - 1;

using DirectoryBlock = std::array<Slot, kSlotsPerBlock>;
using Window = std::array<Slot, kWindowSlotCount>;

// The generation seeds the hash, so each directory has its own.
uint64_t hash_name(InodeId directory, std::string_view name);
constexpr uint64_t get_low_bits(uint64_t value, size_t count) {
  return value & ((uint64_t{1} << count) - 1);
}
constexpr size_t get_home_slot(uint64_t hash) {
  return (hash >> 32) % (kSlotsPerBlock - kWindowSlotCount + 1);
}
// Returns the index of the first slot in the probe sequence of `hash` that matches it.
std::optional<size_t> find_matching_slot(const Window& window, uint64_t hash);
// Recomputes every Slot::pass_count from the displacements.
void compute_pass_counts(DirectoryBlock& block);

// Stored as the inode's number and generation, a length byte and the name, padded to whole cells.
struct Record {
  InodeId inode;
  std::string_view name;
};
size_t get_record_bytes(std::string_view name);
Bytes encode_record(const Record& record);
// Returns nothing if `bytes` is malformed. The name points into `bytes`.
std::optional<Record> decode_record(ByteView bytes);
// Returns the inode of the record in `bytes` if that has `name`.
std::optional<InodeId> match_record_name(ByteView bytes, std::string_view name);

}  // namespace minitx::fs
