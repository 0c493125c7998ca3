// The stored format. All integers are little-endian.
//
// A node's address space is a sequence of 4 MiB groups. Group 0 is left to other applications. Each
// other group has a header with four bitmaps, and then the four tables that they describe:
// inodes, cells (for directory entries), blocks and state records (see state_format.h). A
// zero-filled group is empty, so a new or enlarged node needs no formatting.
#pragma once

#include <sys/stat.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "minitx/fs/types.h"
#include "minitx/types.h"

namespace minitx::fs {

// A node id in the high 24 bits and an offset in the low 40.
using Address = uint64_t;
constexpr Address make_address(NodeId node_id, uint64_t offset) {
  return (uint64_t{node_id} << 40) + offset;
}
constexpr NodeId get_node_id(Address address) { return address >> 40; }
constexpr uint64_t get_offset(Address address) { return address % kMaxNodeBytes; }

template <typename T>
ByteView view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}
// Precondition: `bytes` has at least index + 1 values.
template <typename T>
T parse_bytes(ByteView bytes, size_t index = 0) {
  T value;
  std::memcpy(static_cast<void*>(&value), bytes.data() + index * sizeof(T), sizeof(T));
  return value;
}
constexpr uint64_t divide_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}

// The file offsets in [begin, end).
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;
};

inline constexpr uint64_t kGroupBytes = uint64_t{4} << 20;
inline constexpr uint64_t kGroupHeaderBytes = kBlockBytes;
// The bitmaps are in the header from this offset on.
inline constexpr uint64_t kFirstBitmapOffset = 512;
// The end of a group, which belongs to no table.
inline constexpr uint64_t kGroupTrailerBytes = 2048;
// `group_index` counts from the first group that the file system uses.
constexpr Address get_group_address(NodeId node_id, uint64_t group_index) {
  return make_address(node_id, (group_index + 1) * kGroupBytes);
}

constexpr Address get_containing_group(Address address) { return address - address % kGroupBytes; }

// An earlier version is this one with zeros in the newer fields, except where their comments say
// otherwise. A client raises the version when it opens the file system.
inline constexpr uint32_t kFormatVersion = 4;
// The bits of Superblock::required_features that this library implements.
inline constexpr uint64_t kExternalPoolsFeature = 1;
inline constexpr uint64_t kXattrsFeature = 2;
inline constexpr uint64_t kSupportedFeatures = kExternalPoolsFeature | kXattrsFeature;
inline constexpr std::array<char, 8> kMagic = {'m', 'i', 'n', 'i', 't', 'x', 'f', 's'};
inline constexpr Address kSuperblockAddress = get_group_address(0, 0);

struct Superblock {
  std::array<char, 8> magic = {};
  uint32_t version = 0;
  uint32_t inodes_per_group = 0;
  // The root is the first inode of node 0.
  uint64_t root_generation = 0;
  // One bit for each addition to version 4 that is in use. A client that lacks one of them refuses
  // to open the file system.
  uint64_t required_features = 0;
  // Version 1 could leave inodes without a name and without a reference. This is 1 until the
  // sweeper has freed those.
  uint64_t has_version_1_inodes = 0;
  // This is all zeros until the first external pool is created. See pool_format.h.
  InodeId pool_directory;
  // The cluster whose metadata matches the pools' disks. It is 0 before the first pool, and until
  // a release after 0.5.0 opens the file system.
  uint64_t pool_cluster_id = 0;
};

// A block pointer is 0 for a hole, or an Address. kUnwrittenFlag marks a block that reads as zeros.
inline constexpr uint64_t kUnwrittenFlag = 1;
inline constexpr size_t kDirectPointerCount = 17;
inline constexpr size_t kMaxPointerDepth = 3;
inline constexpr size_t kPointersPerBlock = kBlockBytes / sizeof(uint64_t);

// Set in Inode::generation once the last name is gone.
inline constexpr uint64_t kUnlinkedFlag = uint64_t{1} << 63;

// The position of a state record on its node. 0 means none.
using LockIndex = uint32_t;

// Each update of an inode raises its update count, so that its reported times change even if the
// stored ones do not. A change of contents or entries adds 1, and any other change adds this unit.
// Reported times include the count's digits in this base as nanoseconds. That is less than a round
// trip, so the modification times of consecutive updates of different files stay in order.
//
// The count is the high half of a 64-bit integer to which most updates add in any case.
inline constexpr uint32_t kAttributeUpdateUnit = 1 << 14;

struct DirectorySize {
  uint32_t entry_count;
  uint32_t update_count;
};

// Valid only if Inode::extension_state is kValidExtension, which is final. Version 3 stored a list
// of leases in these bytes, with the states 0 and 1.
struct InodeExtension {
  uint32_t xattr_index;     // See xattr_format.h.
  int32_t execution_count;  // See write_denial.h.
};
inline constexpr uint8_t kValidExtension = 2;

// A hint: an owner has waited long for a lock since the last unlock.
inline constexpr uint8_t kLockWaiterFlag = 1;
// The inode has had a hold that accepts notices; see change_notices.h. This flag is final.
inline constexpr uint8_t kMountFlag = 2;

struct Inode {
  // The type in the low 4 bits, then random bits, then kUnlinkedFlag. 0 if the inode is free.
  uint64_t generation = 0;
  uint32_t link_count = 0;
  // The holds and locks on this inode.
  uint32_t reference_count = 0;
  uint32_t block_count = 0;
  // A directory has its count in `directory`, and the index of its extended attributes here.
  uint32_t update_count = 0;
  // The direct pointers, then the roots of depth 1, 2 and 3. A symbolic link without blocks keeps
  // its target here, and an external file its ExtentRoot.
  std::array<uint64_t, kDirectPointerCount + kMaxPointerDepth> pointers = {};
  union {
    uint64_t size = 0;
    DirectorySize directory;
  };
  // Each other type has the index of its extended attributes in the first half of this word.
  union {
    Address parent = 0;     // Only a directory has this field.
    uint64_t data_version;  // Only a regular file has this field.
  };
  // A nonzero `write_time` is both the modification time and a lower bound of the change time.
  Timestamp write_time = 0;
  Timestamp change_time = 0;
  // The modification time that set_attributes stored when it cleared `write_time`.
  Timestamp explicit_modification_time = 0;
  Timestamp access_time = 0;
  union {
    uint64_t device = 0;
    uint64_t name_version;     // The hash of a directory's name; see lookup.h.
    InodeExtension extension;  // Only a regular file has this field.
  };
  uint16_t permissions = 0;
  uint8_t flags = 0;  // kLockWaiterFlag and kMountFlag.
  uint8_t extension_state = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  LockIndex first_lock = 0;

  bool matches(InodeId id) const { return (generation & ~kUnlinkedFlag) == id.generation; }
  bool is_unlinked() const { return (generation & kUnlinkedFlag) != 0; }
  bool has_extension() const { return extension_state == kValidExtension; }
  int32_t get_execution_count() const { return has_extension() ? extension.execution_count : 0; }
};
static_assert(sizeof(Inode) == 256);

constexpr Address get_inode_address(InodeId id) { return id.number * sizeof(Inode); }
constexpr InodeId make_inode_id(Address address, uint64_t generation) {
  return {address / sizeof(Inode), generation & ~kUnlinkedFlag};
}

inline constexpr size_t kCellBytes = 64;
inline constexpr size_t kStateBytes = 64;

enum class Table : uint8_t { kInodes, kCells, kBlocks, kStates };
inline constexpr std::array<Table, 4> kTables = {Table::kInodes, Table::kCells, Table::kBlocks,
                                                 Table::kStates};
// Returns whether a unit must be on the node of the inode that it belongs to.
constexpr bool is_bound_to_node(Table table) {
  return table == Table::kCells || table == Table::kStates;
}

// Some bits of one 64-bit word of a bitmap.
struct BitmapBits {
  Address word_address = 0;
  uint64_t mask = 0;
};

// The position of one table and its bitmap inside every group.
struct TableLayout {
  const char* name;
  uint64_t bitmap_offset;
  uint64_t table_offset;
  uint64_t unit_bytes;
  uint64_t unit_count;  // A multiple of 8.

  uint64_t get_word_count() const { return divide_up(unit_count, 64); }
  // Returns the bits of word `word_index` that describe a unit.
  uint64_t get_valid_mask(uint64_t word_index) const;
  // Returns whether `count` units at `address` lie in the table and share one bitmap word.
  bool contains(Address address, size_t count = 1) const;
  // Precondition: contains(address, count) and count < 64.
  BitmapBits get_bits(Address address, size_t count = 1) const;
  // Returns the address of the unit that the lowest bit of `bits` describes.
  Address get_unit_address(BitmapBits bits) const;
};

class Geometry {
 public:
  static bool is_valid(uint32_t inodes_per_group);
  explicit Geometry(uint32_t inodes_per_group = FormatOptions{}.inodes_per_group);

  const TableLayout& operator[](Table table) const { return tables_[static_cast<size_t>(table)]; }

 private:
  std::array<TableLayout, kTables.size()> tables_;
};

}  // namespace minitx::fs
