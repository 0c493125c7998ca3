// Tells the bytes of an open file that were never written from written zeros, for
// WriteMode::kNoOverwrite.
//
// The block map shows that for whole blocks. Inside a block with data, a change beyond the end of
// the file or a write into a hole can leave a gap. The gap map has one bit for each byte of the
// file, in the blocks from kFirstGapMapIndex on. A clear bit proves that its byte is not written; a
// set bit or a missing block proves nothing. So a write sets its bits, and nothing else has to.
//
// The caller of such a write asks only about gaps that are newer than its open. Gaps are therefore
// recorded only while a mount may have the file open, and the last close frees the map.
#pragma once

#include <absl/container/inlined_vector.h>

#include "fs/block_map.h"

namespace minitx::fs {

inline constexpr uint64_t kFileBytesPerGapBlock = kBlockBytes * 8;

// The gap map of one regular file, inside a transaction.
class GapMap {
 public:
  // `inode` comes from load_writable_file. It and `blocks` must outlive this object.
  GapMap(Transaction& transaction, InodeId id, const Inode& inode, BlockMap& blocks)
      : transaction_(transaction), id_(id), inode_(inode), blocks_(blocks) {}

  // Returns and expects whether no byte of `range` is written. Precondition: the blocks of `range`
  // have data.
  Task<bool> is_gap(ByteRange range);

  // Declares a write of `length` bytes at `offset`. With a `length` of 0, the file only grows to at
  // least `offset`. Expects as much of the size as the resulting gaps depend on.
  Task<> add_change(uint64_t offset, uint64_t length);
  // Declares that `written`, which is inside one block, is the first data of that block. Must
  // follow add_change.
  void add_first_data(ByteRange written);
  bool has_new_gaps() const { return !gaps_.empty(); }
  // Adds the items for those declarations. Must follow all other claims: if no block is left, it
  // restarts the operation, which then records no gap.
  Task<> store_changes();

 private:
  // Returns whether a mount may have the file open, and expects it if not.
  bool may_have_mount();
  Task<> set_bits(ByteRange range);
  // Precondition: `gap` is inside one block of the file.
  Task<> clear_bits(ByteRange gap);

  Transaction& transaction_;
  InodeId id_;
  const Inode& inode_;
  BlockMap& blocks_;
  bool records_gaps_ = false;
  ByteRange written_;
  absl::InlinedVector<ByteRange, 3> gaps_;
};

// Returns the index at which BlockMap::free_range must end in order to keep the gap map.
Task<uint64_t> find_data_end_index(Transaction& transaction, const Inode& inode);
// Frees the gap map, unless the inode has a reference.
Task<> free_unused_gap_map(Volume& volume, InodeId id);

}  // namespace minitx::fs
