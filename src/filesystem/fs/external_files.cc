#include "fs/external_files.h"

#include "minitx/fs/file_system.h"

namespace minitx::fs {
namespace {

// Each extent can add a node to the minitransaction, and 4 KiB of bitmap.
constexpr size_t kMaxFreedExtentCount = 256;

Task<ExtentMap> read_extent_map(Transaction& transaction, InodeId id, ByteRange range) {
  co_await check_pool_cluster_id(transaction.get_volume());
  const Inode cached = co_await load_external_file(transaction, id);
  ExtentTree tree(transaction, id, cached);
  const ExtentTree::Entries entries = co_await tree.find_extents(range, kMaxMappedExtentCount);
  const Inode inode = co_await commit_and_read_inode(transaction, id);
  ExtentMap map = {get_extent_root(inode).pool, inode.size, inode.data_version};
  map.end_offset = std::clamp(inode.size, range.begin, range.end);
  if (entries.size() == kMaxMappedExtentCount) {
    map.end_offset = std::min(map.end_offset, entries.back().get_end_offset());
  }
  for (const ExtentEntry& entry : entries) {
    const uint64_t begin = std::max(entry.file_offset, range.begin);
    const uint64_t end = std::min(entry.get_end_offset(), range.end);
    map.extents.push_back({begin, entry.pool_offset + begin - entry.file_offset, end - begin});
  }
  co_return map;
}

// Returns whether the whole range is a hole.
Task<bool> punch_extents(Transaction& transaction, InodeId id, uint64_t offset, uint64_t length) {
  if (auto error = check_external_range(offset, length)) co_return *error;
  const Inode inode = co_await load_external_file(transaction, id);
  const uint64_t block_bytes = get_extent_root(inode).geometry.get_block_bytes();
  if (offset % block_bytes != 0 || length % block_bytes != 0) {
    co_return make_errno(EINVAL, "offset={} and length={} must be multiples of block_bytes={}",
                         offset, length, block_bytes);
  }
  const ByteRange range = {offset, offset + length};
  const std::optional<uint64_t> stop_offset =
      co_await free_extent_range(transaction, id, inode, range);
  record_extent_change(transaction, id);
  co_await transaction.commit();
  co_return !stop_offset;
}

}  // namespace

Task<Inode> load_external_file(Transaction& transaction, InodeId id) {
  if (!id.is_external()) {
    co_return make_errno(EINVAL, "not a file in an external pool: number={}", id.number);
  }
  co_return co_await load_inode(transaction, id);
}

std::optional<Error> check_external_range(uint64_t offset, uint64_t length) {
  if (length <= kMaxExternalBytes && offset <= kMaxExternalBytes - length) return std::nullopt;
  return make_errno(EFBIG, "range beyond the maximum file size: offset={} length={} limit={}",
                    offset, length, kMaxExternalBytes);
}

Task<std::optional<uint64_t>> free_extent_range(Transaction& transaction, InodeId id,
                                                const Inode& inode, ByteRange range) {
  ExtentTree tree(transaction, id, inode);
  const ExtentTree::Entries last_extents =
      co_await tree.find_extents(range, kMaxFreedExtentCount + 1, ExtentTree::Order::kDescending);
  if (last_extents.empty()) co_return std::nullopt;
  std::optional<uint64_t> stop_offset;
  if (last_extents.size() > kMaxFreedExtentCount) {
    range.begin = last_extents[kMaxFreedExtentCount - 1].file_offset;
    stop_offset = range.begin;
  }
  co_await tree.replace_range(range);
  tree.write_changes();
  co_return stop_offset;
}

void record_extent_change(Transaction& transaction, InodeId id) {
  count_write(transaction, id, 0);
  update_write_time(transaction, id);
  update_data_version(transaction, id);
}

Task<ExtentMap> FileSystem::map_extents(InodeId inode, uint64_t offset, uint64_t length) {
  const ByteRange range = {offset, offset + std::min(length, UINT64_MAX - offset)};
  return run_transaction(*volume_, [=](Transaction& transaction) {
    return read_extent_map(transaction, inode, range);
  });
}

Task<> FileSystem::free_extents(InodeId inode, uint64_t offset, uint64_t length) {
  return run_partial_changes(*volume_, [=](Transaction& transaction) {
    return punch_extents(transaction, inode, offset, length);
  });
}

}  // namespace minitx::fs
