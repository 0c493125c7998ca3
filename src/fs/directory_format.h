// The stored form of a directory.
//
// Its blocks form a hash index. Block i, at depth d, holds the names whose hash has i in its low d
// bits. A split raises the depth, and moves the names with bit d set to the new block
// i + 2^d. A block is an array of 64-bit slots with linear probing. An occupied slot points to a
// record, which has the name and the inode, in the cell table of the directory's node.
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

struct Slot {
  uint64_t cell_index : 34;   // The record's offset, in cells.
  uint64_t cell_count : 3;    // 0 if the slot is free.
  uint64_t hash_bits : 19;    // The low bits of the name's hash.
  uint64_t displacement : 4;  // The distance from the name's home slot.
  // The number of entries whose probe sequence passes this slot. A probe stops where it is 0.
  uint64_t pass_count : 4;

  bool is_occupied() const { return cell_count != 0; }
  bool has_same_entry(Slot other) const;
  Address get_record_address(NodeId node_id) const {
    return make_address(node_id, uint64_t{cell_index} * kCellBytes);
  }
  size_t get_record_bytes() const { return cell_count * kCellBytes; }
};
static_assert(sizeof(Slot) == sizeof(uint64_t));

// What an add item needs to raise Slot::pass_count by one, and the mask of the other fields.
inline constexpr int64_t kPassIncrement = int64_t{1} << 60;
inline constexpr uint64_t kSlotEntryMask = kPassIncrement - 1;

using DirectoryBlock = std::array<Slot, kSlotsPerBlock>;

// The generation seeds the hash, so each directory has its own.
uint64_t hash_name(InodeId directory, std::string_view name);
constexpr uint64_t get_low_bits(uint64_t value, size_t count) {
  return value & ((uint64_t{1} << count) - 1);
}
constexpr size_t get_home_slot(uint64_t hash) {
  return (hash >> 32) % (kSlotsPerBlock - kWindowSlotCount + 1);
}
// Recomputes every Slot::pass_count from the displacements.
void compute_pass_counts(DirectoryBlock& block);

// Stored as the inode's number and generation, a length byte and the name, padded to whole cells.
struct Record {
  InodeId inode;
  std::string_view name;
};
Bytes encode_record(const Record& record);
// Returns nothing if `bytes` is malformed. The name points into `bytes`.
std::optional<Record> decode_record(ByteView bytes);

}  // namespace minitx::fs
