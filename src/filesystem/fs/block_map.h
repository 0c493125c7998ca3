// The map from a file's or a directory's block indexes to blocks, inside a transaction.
//
// The first kDirectPointerCount pointers are in the inode. Three trees of pointer blocks, of depth
// 1, 2 and 3, hold the rest. No data needs the last child of the last tree. That child is another
// tree of depth 3, for the blocks of gap_map.h.
#pragma once

#include <absl/container/inlined_vector.h>

#include <utility>
#include <vector>

#include "fs/inodes.h"

namespace minitx::fs {

inline constexpr uint64_t kLastTreeFirstIndex =
    kDirectPointerCount + kPointersPerBlock + kPointersPerBlock * kPointersPerBlock;
inline constexpr uint64_t kFirstGapMapIndex =
    kLastTreeFirstIndex + (kPointersPerBlock - 1) * kPointersPerBlock * kPointersPerBlock;
inline constexpr uint64_t kEndBlockIndex =
    kFirstGapMapIndex + kPointersPerBlock * kPointersPerBlock * kPointersPerBlock;

// The blocks below one pointer of an inode.
struct Subtree {
  uint64_t first_index = 0;
  size_t depth = 0;  // 0: the pointer names a data block.

  uint64_t get_block_count() const { return uint64_t{1} << (9 * depth); }
  bool is_last_tree() const {
    return first_index == kLastTreeFirstIndex && depth == kMaxPointerDepth;
  }
  uint64_t get_end_index() const {
    return is_last_tree() ? kEndBlockIndex : first_index + get_block_count();
  }
  Subtree get_child(size_t child_index) const;
  // Precondition: depth > 0, and the subtree has block `block_index`.
  size_t get_child_index(uint64_t block_index) const;
};
static_assert(kPointersPerBlock == 1 << 9);

Subtree get_subtree(size_t inode_pointer_index);
// Returns the index of the pointer in an inode whose subtree has block `block_index`.
size_t get_root_index(uint64_t block_index);

// The pointers to consecutive blocks, which are adjacent in one object.
struct PointerRun {
  // Has object 0 if the pointer block does not exist.
  Field field;
  absl::InlinedVector<uint64_t, 8> pointers;
};

struct BlockRange {
  uint64_t first_index = 0;
  uint64_t count = 0;
};

struct MappedBlock {
  Field field;
  uint64_t pointer;
};
using MappedBlocks = absl::InlinedVector<MappedBlock, 4>;

constexpr bool has_data(uint64_t pointer) {
  return pointer != 0 && (pointer & kUnwrittenFlag) == 0;
}

// Limit on the blocks that one transaction frees.
inline constexpr uint64_t kMaxFreedBlockCount = 8192;

class BlockMap {
 public:
  // `inode` comes from load_inode, and must outlive the map.
  BlockMap(Transaction& transaction, InodeId id, const Inode& inode)
      : transaction_(transaction), id_(id), inode_(inode) {}

  enum class Access : uint8_t {
    kPeek,    // Expects nothing: the result is only a hint.
    kRead,    // Expects the pointers and the path to them.
    kExtend,  // Also creates the missing pointer blocks.
  };
  // Returns between 1 and `max_count` pointers from `first_index` on. Each is 0 or a valid address.
  // Precondition: first_index < kEndBlockIndex.
  Task<PointerRun> find_run(uint64_t first_index, uint64_t max_count, Access access);
  // Returns the pointer to one block.
  Task<uint64_t> find_pointer(uint64_t index, Access access);
  Task<MappedBlocks> map_blocks(BlockRange range, Access access);

  // Claims a block, preferably on `node_id`, and stores its address and `flags` in `field`.
  Task<Address> add_block(Field field, NodeId node_id, uint64_t flags = 0);
  // Like add_block, for a block that this transaction can need again. Loads still find 0 in
  // `field`, and find_new_metadata_block returns the block, or 0 if there is none.
  Task<Address> add_metadata_block(Field field);
  Address find_new_metadata_block(Field field) const;
  // Counts blocks that the caller has stored in the map itself.
  void count_added_blocks(uint64_t count) { block_count_change_ += static_cast<int64_t>(count); }

  // Frees the blocks in [first_index, end_index) from the end, and the pointer blocks that the
  // range covers. If it stops at kMaxFreedBlockCount, returns the index from which all are freed.
  Task<std::optional<uint64_t>> free_range(uint64_t first_index, uint64_t end_index);

  // Adds the change of Inode::block_count. Call once, after all changes, or pass the change
  // to count_write.
  void write_block_count();
  int64_t get_block_count_change() const { return block_count_change_; }

 private:
  struct FreeRequest {
    uint64_t first_index;
    uint64_t end_index;
    uint64_t cost = 0;
    std::optional<uint64_t> stop_index;
  };

  bool is_valid_pointer(uint64_t pointer, size_t depth);
  // Returns the error for an invalid pointer, and expects it, because it is probably stale.
  Error reject_pointer(Field field, uint64_t pointer);
  Task<> free_pointer_block(Address block, Subtree subtree, FreeRequest& request);
  // Frees the requested blocks below the `pointers` at `array`. `subtrees` describes each.
  Task<> free_children(Field array, std::span<const uint64_t> pointers,
                       std::span<const Subtree> subtrees, FreeRequest& request);

  Transaction& transaction_;
  InodeId id_;
  const Inode& inode_;
  int64_t block_count_change_ = 0;
  // The results of add_metadata_block, by the address of the pointer to each.
  std::vector<std::pair<Address, Address>> new_metadata_blocks_;
};

}  // namespace minitx::fs
