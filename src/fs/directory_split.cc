#include <algorithm>

#include "fs/directory.h"

namespace minitx::fs {
namespace {

bool is_window_full(const DirectoryBlock& block, uint64_t hash) {
  const auto* window = block.begin() + get_home_slot(hash);
  return std::all_of(window, window + kWindowSlotCount, std::mem_fn(&Slot::is_occupied));
}

// Removes the entries whose hash has bit `depth` set from `block`, and returns a block with them.
DirectoryBlock extract_upper_half(DirectoryBlock& block, size_t depth) {
  DirectoryBlock upper_half = {};
  for (size_t index = 0; index < kSlotsPerBlock; ++index) {
    if ((block[index].hash_bits >> depth & 1) != 0) std::swap(block[index], upper_half[index]);
  }
  compute_pass_counts(block);
  compute_pass_counts(upper_half);
  return upper_half;
}

// Returns whether the resulting block for `hash` may need another split.
Task<bool> split_once(Transaction& transaction, InodeId directory, uint64_t hash) {
  Volume& volume = transaction.get_volume();
  const Inode inode = co_await load_directory(transaction, directory);
  BlockMap map(transaction, directory, inode);
  const Partition partition = co_await find_partition(map, hash);

  // After a failed compare, the cache has the current block. Retrying without a read lets the
  // split win against a stream of insertions.
  if (transaction.get_attempt_index() == 0 || !transaction.find(partition.block, kBlockBytes)) {
    co_await transaction.fetch(partition.block, kBlockBytes);
  }
  const auto old_block = parse_bytes<DirectoryBlock>(*volume.cache.find(partition.block));
  const auto needs_split = [&](const DirectoryBlock& block) {
    return std::count_if(block.begin(), block.end(), std::mem_fn(&Slot::is_occupied)) >
               volume.options.split_entry_count ||
           is_window_full(block, hash);
  };
  if (!needs_split(old_block)) {
    volume.cache.erase(partition.block);
    co_return false;
  }

  const size_t depth = co_await find_partition_depth(map, partition);
  if (depth == kMaxDirectoryDepth) {
    if (!is_window_full(old_block, hash)) co_return false;
    co_return make_errno(ENOSPC, "directory is full: number={} depth={}", directory.number, depth);
  }
  const PointerRun run =
      co_await map.find_run(partition.index + (uint64_t{1} << depth), 1, BlockMap::Access::kExtend);
  if (run.pointers[0] != 0) co_return make_restart();
  const Address new_block = co_await map.add_block(run.field, directory.get_node_id());
  map.write_block_count();

  DirectoryBlock lower_half = old_block;
  const DirectoryBlock upper_half = extract_upper_half(lower_half, depth);
  transaction.expect_guess(partition.block, {partition.block}, view_bytes(old_block));
  transaction.write_uncached(partition.block, view_bytes(lower_half));
  transaction.write_uncached(new_block, view_bytes(upper_half));
  transaction.evict_on_commit(partition.block);
  co_await transaction.commit();
  co_return needs_split((hash >> depth & 1) != 0 ? upper_half : lower_half);
}

}  // namespace

Task<> split_partition(Volume& volume, InodeId directory, uint64_t hash) {
  const auto stage = [&](Transaction& transaction) {
    return split_once(transaction, directory, hash);
  };
  for (bool needs_split = true; needs_split;) needs_split = co_await run_transaction(volume, stage);
  co_return kDone;
}

}  // namespace minitx::fs
