#include "fs/contents.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "fs/block_map.h"
#include "fs/leases.h"

namespace minitx::fs {
namespace {

// An allocate item takes its blocks from one bitmap, so larger or repeated requests claim theirs.
constexpr size_t kMaxAllocateItemBlockCount = 64;
constexpr uint32_t kMaxAllocateItemAttemptCount = 2;

struct MappedBlock {
  Field field;
  uint64_t pointer;

  bool has_data() const { return pointer != 0 && (pointer & kUnwrittenFlag) == 0; }
};
using MappedBlocks = absl::InlinedVector<MappedBlock, 4>;

Task<MappedBlocks> map_blocks(BlockMap& map, BlockRange range, BlockMap::Access access) {
  MappedBlocks blocks;
  while (blocks.size() < range.count) {
    const PointerRun run = co_await map.find_run(range.first_index + blocks.size(),
                                                 range.count - blocks.size(), access);
    for (size_t index = 0; index < run.pointers.size(); ++index) {
      blocks.push_back({run.field.get_element(index), run.pointers[index]});
    }
  }
  co_return blocks;
}

BlockRange get_covering_blocks(uint64_t offset, size_t length) {
  if (length == 0) return {};
  return {offset / kBlockBytes, divide_up(offset + length, kBlockBytes) - offset / kBlockBytes};
}

std::optional<Error> check_range(uint64_t offset, uint64_t length) {
  if (length > kMaxTransferBytes) {
    return make_errno(EINVAL, "range too long: length={} limit={}", length, kMaxTransferBytes);
  }
  if (offset > kMaxFileBytes - length) {
    return make_errno(EFBIG, "range beyond the maximum file size: offset={} length={} limit={}",
                      offset, length, kMaxFileBytes);
  }
  return std::nullopt;
}

// Adds commute, and a random delta does not repeat a version that a rollback has undone.
void update_data_version(Transaction& transaction, InodeId id) {
  transaction.add_uncached(MINITX_INODE_FIELD(id, data_version).get_address(),
                           static_cast<int64_t>(transaction.get_version_delta()));
}

// Unlike update_write_time, this never lowers a time, however late it commits.
void raise_write_time(Transaction& transaction, InodeId id) {
  transaction.maximize(MINITX_INODE_FIELD(id, write_time).get_address(), transaction.get_time());
}

enum class ChangeKind : uint8_t { kData, kAttributes };

// Like commit_data_change, or for kAttributes like Transaction::commit. A time from a clock that is
// ahead would hide the change, so `correct_times` changes it in a second minitransaction.
Task<> commit_and_correct_times(Transaction& transaction, InodeId id,
                                ChangeKind kind = ChangeKind::kData,
                                Task<> (*correct_times)(Transaction&,
                                                        InodeId) = replace_future_times) {
  using Times = std::array<Timestamp, 2>;
  const size_t read_index =
      transaction.read(MINITX_INODE_FIELD(id, write_time).get_address(), sizeof(Times));
  auto commit =
      kind == ChangeKind::kData ? commit_data_change(transaction, id) : transaction.commit();
  const TransactionResult result = co_await commit;
  if (std::ranges::max(parse_bytes<Times>(result.reads[read_index])) > get_current_time()) {
    // One attempt suffices: a failed compare means that the times have changed.
    AttemptHistory history;
    Transaction correction(transaction.get_volume(), transaction.get_deadline(), history);
    (void)co_await correct_times(correction, id).capture();
  }
  co_return kDone;
}

void finish_write(Transaction& transaction, BlockMap& map, InodeId id, uint64_t end_offset) {
  map.write_block_count();
  transaction.maximize(MINITX_INODE_FIELD(id, size).get_address(), end_offset);
}

// Returns whether the file reaches `size` in this transaction.
Task<bool> change_size(Transaction& transaction, InodeId id, uint64_t size) {
  if (auto error = check_range(size, 0)) co_return *error;
  const Inode inode = co_await load_regular_file(transaction, id);
  BlockMap map(transaction, id, inode);
  const std::optional<uint64_t> stop_index =
      co_await map.free_range(divide_up(size, kBlockBytes), std::numeric_limits<uint64_t>::max());
  if (stop_index) {
    // A pointer block can remain, without blocks, beyond the end of the file.
    transaction.expect(MINITX_INODE_FIELD(id, size), view_bytes(inode.size));
    size = std::min(inode.size, *stop_index * kBlockBytes);
  } else if (const size_t kept_bytes = size % kBlockBytes; kept_bytes != 0) {
    const MappedBlocks last =
        co_await map_blocks(map, get_covering_blocks(size, 1), BlockMap::Access::kRead);
    if (last[0].has_data()) {
      transaction.write_uncached(last[0].pointer + kept_bytes, get_zero_block().substr(kept_bytes));
    }
  }
  map.write_block_count();
  transaction.write(MINITX_INODE_FIELD(id, size), view_bytes(size));
  raise_write_time(transaction, id);
  update_data_version(transaction, id);
  co_return !stop_index;
}

template <typename T>
void write_if_set(Transaction& transaction, Field field, const std::optional<T>& value) {
  if (value) transaction.write_uncached(field.get_address(), view_bytes(*value));
}

}  // namespace

Task<Attributes> read_attributes(Transaction& transaction, InodeId id) {
  const Inode inode = co_await commit_and_read_inode(transaction, id);
  co_return make_attributes(get_inode_address(id), inode);
}

Task<std::string> read_link_target(Transaction& transaction, InodeId id) {
  if (id.get_type() != S_IFLNK)
    co_return make_errno(EINVAL, "not a symbolic link: number={}", id.number);
  const Inode inode = co_await commit_and_read_inode(transaction, id);
  if (inode.block_count == 0)
    co_return std::string(view_bytes(inode.pointers).substr(0, inode.size));
  // The target never changes, so it is valid while the inode exists.
  transaction.keep_only_compares();
  transaction.expect_identity(MINITX_INODE_FIELD(id, generation), view_bytes(inode.generation));
  transaction.read(inode.pointers[0], inode.size);
  TransactionResult result = co_await transaction.commit();
  co_return std::move(result.reads[0]);
}

Task<Bytes> read_contents(Transaction& transaction, InodeId id, uint64_t offset, size_t length) {
  if (auto error = check_range(0, length)) co_return *error;
  offset = std::min(offset, kMaxFileBytes);
  length = std::min(length, kMaxFileBytes - offset);
  const Inode inode = co_await load_regular_file(transaction, id);
  BlockMap map(transaction, id, inode);
  const BlockRange range = get_covering_blocks(offset, length);
  const MappedBlocks blocks = co_await map_blocks(map, range, BlockMap::Access::kRead);

  transaction.read(MINITX_INODE_FIELD(id, size).get_address(), sizeof(inode.size));
  std::vector<size_t> output_offsets;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!blocks[index].has_data()) continue;
    const uint64_t block_offset = (range.first_index + index) * kBlockBytes;
    const uint64_t begin = std::max(offset, block_offset);
    const uint64_t end = std::min(offset + length, block_offset + kBlockBytes);
    transaction.read(blocks[index].pointer + begin - block_offset, end - begin);
    output_offsets.push_back(begin - offset);
  }
  const TransactionResult result = co_await transaction.commit();

  const auto size = parse_bytes<uint64_t>(result.reads[0]);
  Bytes output(std::min<uint64_t>(length, size - std::min(size, offset)), '\0');
  for (size_t index = 0; index < output_offsets.size(); ++index) {
    const size_t output_offset = std::min(output_offsets[index], output.size());
    result.reads[index + 1].copy(output.data() + output_offset, output.size() - output_offset);
  }
  co_return output;
}

Task<> write_contents(Transaction& transaction, InodeId id, uint64_t offset, ByteView data,
                      ByteView mask, bool keeps_modification_time) {
  if (auto error = check_range(offset, data.size())) co_return *error;
  const Inode inode = co_await load_regular_file(transaction, id);
  BlockMap map(transaction, id, inode);
  const MappedBlocks blocks =
      co_await map_blocks(map, get_covering_blocks(offset, data.size()), BlockMap::Access::kExtend);
  transaction.set_min_block_count(std::ranges::count(blocks, uint64_t{0}, &MappedBlock::pointer));
  for (const MappedBlock& mapped : blocks) {
    const size_t begin = offset % kBlockBytes;
    const ByteView piece = data.substr(0, kBlockBytes - begin);
    const ByteView piece_mask = mask.substr(0, piece.size());
    data.remove_prefix(piece.size());
    mask.remove_prefix(piece_mask.size());
    offset += piece.size();
    if (mapped.has_data()) {
      transaction.write_uncached(mapped.pointer + begin, piece, piece_mask);
      continue;
    }
    Address block = mapped.pointer & ~kUnwrittenFlag;
    if (block == 0) {
      block = co_await map.add_block(mapped.field, id.get_node_id());
    } else {
      transaction.write(mapped.field, view_bytes(block));
    }
    // The block still has the bytes of its previous use.
    Bytes padded;
    if (piece.size() < kBlockBytes || !piece_mask.empty())
      padded.assign(get_zero_block()).replace(begin, piece.size(), piece);
    for (size_t index = 0; index < piece_mask.size(); ++index) {
      padded[begin + index] = static_cast<char>(piece[index] & piece_mask[index]);
    }
    transaction.write_uncached(block, padded.empty() ? piece : ByteView(padded));
  }
  if (blocks.empty()) {
    co_await transaction.commit();
    co_return kDone;
  }
  finish_write(transaction, map, id, offset);
  (keeps_modification_time ? update_change_time : raise_write_time)(transaction, id);
  update_data_version(transaction, id);
  const auto correct_times =
      keeps_modification_time ? raise_future_change_time : replace_future_times;
  co_return co_await commit_and_correct_times(transaction, id, ChangeKind::kData, correct_times);
}

Task<uint64_t> append_contents(Transaction& transaction, InodeId id, ByteView data) {
  const Inode inode = co_await load_regular_file(transaction, id);
  transaction.expect(MINITX_INODE_FIELD(id, size), view_bytes(inode.size));
  // Unlike the maximize item of a write, this updates the cache for the next append.
  transaction.add(MINITX_INODE_FIELD(id, size), static_cast<int64_t>(data.size()));
  co_await write_contents(transaction, id, inode.size, data);
  co_return inode.size;
}

Task<> allocate_range(Transaction& transaction, InodeId id, uint64_t offset, uint64_t length,
                      BlockPlacement placement) {
  if (auto error = check_range(offset, length)) co_return *error;
  Volume& volume = transaction.get_volume();
  const NodeId node_id = placement.node_id.value_or(id.get_node_id());
  if (node_id >= kMaxNodeCount || !volume.channel.contains(get_group_address(node_id, 0))) {
    co_return make_errno(EINVAL, "node has no blocks: node_id={} node_count={}", node_id,
                         volume.channel.get_node_count());
  }
  const Inode inode = co_await load_regular_file(transaction, id);
  BlockMap map(transaction, id, inode);
  const MappedBlocks blocks =
      co_await map_blocks(map, get_covering_blocks(offset, length), BlockMap::Access::kExtend);
  absl::InlinedVector<Field, 4> holes;
  for (const MappedBlock& mapped : blocks) {
    if (mapped.pointer == 0) holes.push_back(mapped.field);
  }

  if (volume.groups.has_new_groups(node_id)) {
    co_await volume.groups.adopt_groups(node_id, transaction.get_deadline());
  }
  const uint64_t group_count = volume.groups.get_group_count(node_id);
  const uint32_t attempt_index = transaction.get_attempt_index();
  if (!holes.empty() && holes.size() <= kMaxAllocateItemBlockCount && !transaction.has_claims() &&
      attempt_index < kMaxAllocateItemAttemptCount && group_count > 0) {
    const uint64_t bitmap_index =
        placement.bitmap_index && attempt_index == 0 ? *placement.bitmap_index : volume.random();
    transaction.allocate_blocks(get_group_address(node_id, bitmap_index % group_count), holes);
    map.count_added_blocks(holes.size());
  } else {
    transaction.set_min_block_count(holes.size());
    for (const Field& hole : holes) co_await map.add_block(hole, node_id, kUnwrittenFlag);
  }
  if (!blocks.empty()) {
    finish_write(transaction, map, id, offset + length);
    update_write_time(transaction, id);
  }
  co_await commit_data_change(transaction, id);
  co_return kDone;
}

Task<bool> change_attributes(Transaction& transaction, InodeId id,
                             const AttributeChanges& changes) {
  bool is_complete = true;
  if (changes.size) {
    is_complete = co_await change_size(transaction, id, *changes.size);
  } else {
    co_await expect_live_inode(transaction, id);
  }
  if (is_complete) {
    std::optional<uint16_t> permissions;
    if (changes.permissions) permissions = *changes.permissions & ALLPERMS;
    write_if_set(transaction, MINITX_INODE_FIELD(id, permissions), permissions);
    write_if_set(transaction, MINITX_INODE_FIELD(id, user_id), changes.user_id);
    write_if_set(transaction, MINITX_INODE_FIELD(id, group_id), changes.group_id);
    write_if_set(transaction, MINITX_INODE_FIELD(id, access_time), changes.access_time);
    write_if_set(transaction, MINITX_INODE_FIELD(id, explicit_modification_time),
                 changes.modification_time);
    if (changes.modification_time) {
      transaction.write_uncached(MINITX_INODE_FIELD(id, write_time).get_address(),
                                 view_bytes(Timestamp{0}));
    }
    update_change_time(transaction, id);
  }
  if (is_complete) {
    const ChangeKind kind = changes.size ? ChangeKind::kData : ChangeKind::kAttributes;
    const auto correct_times = changes.size && !changes.modification_time
                                   ? replace_future_times
                                   : raise_future_change_time;
    co_await commit_and_correct_times(transaction, id, kind, correct_times);
  } else {
    co_await transaction.commit();
  }
  co_return is_complete;
}

Task<bool> punch_hole(Transaction& transaction, InodeId id, BlockRange range) {
  const Inode inode = co_await load_regular_file(transaction, id);
  BlockMap map(transaction, id, inode);
  const uint64_t first_index = std::min(range.first_index, kMaxBlockCount);
  const std::optional<uint64_t> stop_index =
      co_await map.free_range(first_index, first_index + std::min(range.count, 2 * kMaxBlockCount));
  map.write_block_count();
  raise_write_time(transaction, id);
  update_data_version(transaction, id);
  if (stop_index) {
    co_await transaction.commit();
  } else {
    co_await commit_and_correct_times(transaction, id);
  }
  co_return !stop_index;
}

}  // namespace minitx::fs
