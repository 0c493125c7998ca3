#include <algorithm>

#include "fs/directory.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

constexpr size_t kMaxRunningSplitCount = 16;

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

// Splits the block for `hash` if its depth is below `min_depth`, or else if that is unset and it
// has no slot for `hash`. Returns whether it did.
Task<bool> split_block(Transaction& transaction, InodeId directory, uint64_t hash,
                       std::optional<size_t> min_depth) {
  const Inode inode = co_await load_directory(transaction, directory);
  BlockMap map(transaction, directory, inode);
  const Partition partition = co_await find_partition(map, hash);
  const size_t depth = co_await find_partition_depth(map, partition);
  if (min_depth && depth >= *min_depth) co_return false;

  // After a failed compare, the cache has the current block. Retrying without a read lets the
  // split win against a stream of insertions.
  if (transaction.get_attempt_index() == 0 || !transaction.find(partition.block, kBlockBytes)) {
    co_await transaction.fetch(partition.block, kBlockBytes);
  }
  const auto old_block =
      parse_bytes<DirectoryBlock>(*transaction.find(partition.block, kBlockBytes));
  if (!min_depth && !is_window_full(old_block, hash)) co_return false;
  if (depth == kMaxDirectoryDepth) {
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
  co_return true;
}

Task<> confirm_directory(Transaction& transaction, InodeId directory) {
  co_await load_directory(transaction, directory);
  co_await transaction.commit();
  co_return kDone;
}

Task<bool> run_split(Volume& volume, InodeId directory, uint64_t hash,
                     std::optional<size_t> min_depth) {
  return run_transaction(volume, [=](Transaction& transaction) {
    return split_block(transaction, directory, hash, min_depth);
  });
}

// Returns the depth of the block for `hash`, if the directory has too many entries for that depth.
// A read of the entry count conflicts with every concurrent update of the directory, so it happens
// only if the cached count or the block itself suggests that.
Task<std::optional<size_t>> find_overloaded_depth(Transaction& transaction, InodeId directory,
                                                  uint64_t hash) {
  Volume& volume = transaction.get_volume();
  const uint64_t limit = volume.options.split_entry_count;
  Inode inode = co_await load_directory(transaction, directory);
  BlockMap map(transaction, directory, inode);
  const Partition partition = co_await find_partition(map, hash);
  const size_t depth = co_await find_partition_depth(map, partition);
  if (inode.directory.entry_count <= limit << depth) {
    const Bytes bytes =
        co_await volume.channel.read(partition.block, kBlockBytes, transaction.get_deadline());
    const auto block = parse_bytes<DirectoryBlock>(bytes);
    const uint64_t entry_count =
        std::count_if(block.begin(), block.end(), std::mem_fn(&Slot::is_occupied));
    if (entry_count <= limit) co_return std::nullopt;
  }
  inode = co_await commit_and_read_inode(transaction, directory);
  if (depth == kMaxDirectoryDepth || inode.directory.entry_count <= limit << depth)
    co_return std::nullopt;
  co_return depth;
}

}  // namespace

Task<> split_full_block(Volume& volume, InodeId directory, uint64_t hash) {
  return discard_result(run_split(volume, directory, hash, std::nullopt));
}

Task<> reserve_blocks(Volume& volume, InodeId directory, uint64_t entry_count) {
  const uint64_t limit = volume.options.split_entry_count;
  if (entry_count > limit << kMaxDirectoryDepth) {
    co_return make_errno(EINVAL, "too many entries: entry_count={} limit={}", entry_count,
                         limit << kMaxDirectoryDepth);
  }
  // The splits commit nothing if the cached index is large enough.
  const auto stage = [=](Transaction& transaction) {
    return confirm_directory(transaction, directory);
  };
  co_await run_transaction(volume, stage);
  size_t depth = 0;
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    return discard_result(run_split(volume, directory, index, depth + 1));
  };
  for (; entry_count > limit << depth; ++depth) {
    co_await run_in_parallel(size_t{1} << depth, kMaxRunningSplitCount, make_task);
  }
  co_return kDone;
}

// Each split costs every client that has cached the directory a failed compare. Splitting all
// blocks of one depth together makes that one failure for each doubling, and deciding by the total
// keeps a directory of constant size from splitting at every random peak of one block.
Task<> grow_directory(Volume& volume, InodeId directory, uint64_t hash) {
  const auto stage = [&](Transaction& transaction) {
    return find_overloaded_depth(transaction, directory, hash);
  };
  while (true) {
    const std::optional<size_t> depth = co_await run_transaction(volume, stage);
    if (!depth) co_return kDone;
    // A block that is already split shows that another client has continued from there.
    for (uint64_t step = 0; step < uint64_t{1} << *depth; ++step) {
      const bool has_split = co_await run_split(volume, directory, hash + step, *depth + 1);
      if (!has_split) break;
    }
  }
}

}  // namespace minitx::fs
