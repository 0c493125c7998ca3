#include "fs/contents.h"

#include <algorithm>
#include <vector>

#include "fs/external_files.h"
#include "fs/gap_map.h"
#include "fs/holds.h"
#include "fs/write_denial.h"

namespace minitx::fs {
namespace {

// An allocate item takes its blocks from one bitmap, so larger or repeated requests claim theirs.
constexpr size_t kMaxAllocateItemBlockCount = 64;
constexpr uint32_t kMaxAllocateItemAttemptCount = 2;

// Only run_content_steps receives this error number.
constexpr int kWriteHoldMissing = ENOLCK;

// Without a write hold, an execution could begin between two steps of a change and stop the rest.
// Another caller's open does not count, because that caller can close it.
std::optional<Error> require_write_hold(Transaction& transaction, InodeId id) {
  if (id.is_external() || transaction.get_history().has_write_hold) return std::nullopt;
  return make_errno(kWriteHoldMissing, "change takes several steps: number={}", id.number);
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

// Adds the items that each change of data has.
void record_data_change(Transaction& transaction, InodeId id, const BlockMap& map) {
  count_write(transaction, id, map.get_block_count_change());
  raise_write_time(transaction, id);
  update_data_version(transaction, id);
}

bool has_options(const InodeUpdate& update) {
  return update.options != nullptr &&
         (update.options->clears_set_id_bits || update.options->check_permission ||
          update.options->expected_data_version || update.options->expected_size);
}

// Returns and expects whether a byte of `range`, which `blocks` cover, is written.
Task<bool> has_written_byte(Transaction& transaction, InodeId id, const Inode& inode, GapMap& gaps,
                            ByteRange range, const MappedBlocks& blocks) {
  const uint64_t first_offset = range.begin - range.begin % kBlockBytes;
  // Each iteration covers one run of blocks with data.
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!has_data(blocks[index].pointer)) continue;
    const uint64_t begin = std::max(range.begin, first_offset + index * kBlockBytes);
    while (index < blocks.size() && has_data(blocks[index].pointer)) ++index;
    const uint64_t end = std::min(range.end, first_offset + index * kBlockBytes);
    if (end <= inode.size) {
      expect_min_size(transaction, id, inode, end);
    } else {
      expect_size(transaction, id, inode);
    }
    if (begin >= inode.size) break;
    const ByteRange existing = {begin, std::min(end, inode.size)};
    const bool is_gap = co_await gaps.is_gap(existing);
    if (!is_gap) co_return true;
  }
  co_return false;
}

// Stores `data` in the `blocks` that cover it.
Task<> write_blocks(Transaction& transaction, InodeId id, BlockMap& map, GapMap& gaps,
                    const MappedBlocks& blocks, uint64_t offset, ByteView data) {
  transaction.set_min_block_count(std::ranges::count(blocks, uint64_t{0}, &MappedBlock::pointer));
  for (const MappedBlock& mapped : blocks) {
    const size_t begin = offset % kBlockBytes;
    const ByteView piece = data.substr(0, kBlockBytes - begin);
    data.remove_prefix(piece.size());
    offset += piece.size();
    if (has_data(mapped.pointer)) {
      transaction.write_uncached(mapped.pointer + begin, piece);
      continue;
    }
    gaps.add_first_data({offset - piece.size(), offset});
    Address block = mapped.pointer & ~kUnwrittenFlag;
    if (block == 0) {
      block = co_await map.add_block(mapped.field, id.get_node_id());
    } else {
      transaction.write(mapped.field, view_bytes(block));
    }
    // The block still has the bytes of its previous use.
    Bytes padded;
    if (piece.size() < kBlockBytes)
      padded.assign(get_zero_block()).replace(begin, piece.size(), piece);
    transaction.write_uncached(block, padded.empty() ? piece : ByteView(padded));
  }
  co_return kDone;
}

// Returns whether the file reaches `size` in this transaction.
Task<bool> change_size(Transaction& transaction, InodeUpdate update, uint64_t size) {
  if (auto error = check_range(size, 0)) co_return *error;
  const InodeId id = update.id;
  const Inode inode = co_await load_writable_file(transaction, id);
  if (auto error = apply_options(transaction, update, inode)) co_return *error;
  BlockMap map(transaction, id, inode);
  GapMap gaps(transaction, id, inode, map);
  co_await gaps.add_change(size, 0);
  // The root of the last tree must stay if the gap map exists or is about to.
  uint64_t end_index = gaps.has_new_gaps() ? kFirstGapMapIndex : kEndBlockIndex;
  if (size > 0 && !gaps.has_new_gaps())
    end_index = co_await find_data_end_index(transaction, inode);
  const std::optional<uint64_t> stop_index =
      co_await map.free_range(divide_up(size, kBlockBytes), end_index);
  if (stop_index) {
    // A pointer block can remain, without blocks, beyond the end of the file.
    expect_size(transaction, id, inode);
    size = std::min(inode.size, *stop_index * kBlockBytes);
  } else if (const size_t kept_bytes = size % kBlockBytes; kept_bytes != 0) {
    const uint64_t last = co_await map.find_pointer(size / kBlockBytes, BlockMap::Access::kRead);
    if (has_data(last))
      transaction.write_uncached(last + kept_bytes, get_zero_block().substr(kept_bytes));
  }
  co_await gaps.store_changes();
  transaction.write(MINITX_INODE_FIELD(id, size), view_bytes(size));
  record_data_change(transaction, id, map);
  co_return !stop_index;
}

// Like change_size, for an external file.
Task<bool> change_external_size(Transaction& transaction, InodeUpdate update, uint64_t size) {
  if (auto error = check_external_range(size, 0)) co_return *error;
  const InodeId id = update.id;
  const Inode inode = co_await load_external_file(transaction, id);
  check_mount_flag(transaction, id, inode);
  if (auto error = apply_options(transaction, update, inode)) co_return *error;
  const ByteRange range = {size, kMaxExternalBytes};
  const std::optional<uint64_t> stop_offset =
      co_await free_extent_range(transaction, id, inode, range);
  transaction.write(MINITX_INODE_FIELD(id, size), view_bytes(stop_offset.value_or(size)));
  record_extent_change(transaction, id);
  co_return !stop_offset;
}

template <typename T>
void write_if_set(Transaction& transaction, Field field, const std::optional<T>& value) {
  if (value) transaction.write_uncached(field.get_address(), view_bytes(*value));
}

// Adds the items for all of `changes` but the size.
Task<> write_attributes(Transaction& transaction, InodeId id, const AttributeChanges& changes) {
  std::optional<uint16_t> permissions;
  if (changes.permissions) permissions = *changes.permissions & ALLPERMS;
  write_if_set(transaction, MINITX_INODE_FIELD(id, permissions), permissions);
  write_if_set(transaction, MINITX_INODE_FIELD(id, user_id), changes.user_id);
  write_if_set(transaction, MINITX_INODE_FIELD(id, group_id), changes.group_id);
  write_if_set(transaction, MINITX_INODE_FIELD(id, access_time), changes.access_time);
  write_if_set(transaction, MINITX_INODE_FIELD(id, explicit_modification_time),
               changes.modification_time);
  if (changes.modification_time) {
    // `write_time` bounds the change time, and can be later than this transaction's time.
    const Inode inode = co_await load_inode(transaction, id);
    const Field field = MINITX_INODE_FIELD(id, write_time);
    transaction.expect(field, view_bytes(inode.write_time));
    transaction.write(field, view_bytes(Timestamp{0}));
    update_change_time(transaction, id, inode.write_time);
  } else if (!changes.size) {
    // Otherwise the change of size has raised `write_time`.
    update_change_time(transaction, id);
  }
  co_return kDone;
}

}  // namespace

std::optional<Error> apply_options(Transaction& transaction, const InodeUpdate& update,
                                   const Inode& inode) {
  if (!has_options(update)) return std::nullopt;
  const InodeId id = update.id;
  transaction.expect(MINITX_INODE_FIELD(id, permissions), view_bytes(inode.permissions));
  if (const auto& check_permission = update.options->check_permission) {
    transaction.expect(MINITX_INODE_FIELD(id, user_id), view_bytes(inode.user_id));
    transaction.expect(MINITX_INODE_FIELD(id, group_id), view_bytes(inode.group_id));
    if (auto error = check_permission(make_attributes(get_inode_address(id), inode))) return error;
  }
  if (const auto& version = update.options->expected_data_version) {
    if (auto error = check_data_version(transaction, id, inode, *version)) return error;
  }
  if (const auto& size = update.options->expected_size) {
    transaction.expect(MINITX_INODE_FIELD(id, size), view_bytes(inode.size));
    if (inode.size != *size) {
      return make_errno(EAGAIN, "inode_number={} has size={}, expected={}", id.number, inode.size,
                        *size);
    }
  }
  const uint16_t set_id_bits = (inode.permissions & S_IXGRP) != 0 ? S_ISUID | S_ISGID : S_ISUID;
  const uint16_t cleared = inode.permissions & ~set_id_bits;
  if (update.options->clears_set_id_bits && id.get_type() != S_IFDIR &&
      cleared != inode.permissions) {
    transaction.write(MINITX_INODE_FIELD(id, permissions), view_bytes(cleared));
  }
  return std::nullopt;
}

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

Task<Bytes> read_contents(Transaction& transaction, InodeId id, uint64_t offset, size_t length,
                          Attributes* attributes) {
  if (auto error = check_range(0, length)) co_return *error;
  offset = std::min(offset, kMaxFileBytes);
  length = std::min(length, kMaxFileBytes - offset);
  const Inode inode = co_await load_regular_file(transaction, id);
  BlockMap map(transaction, id, inode);
  const BlockRange range = get_covering_blocks(offset, length);
  const MappedBlocks blocks = co_await map.map_blocks(range, BlockMap::Access::kRead);

  transaction.read(MINITX_INODE_FIELD(id, size).get_address(), sizeof(inode.size));
  std::vector<size_t> output_offsets;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!has_data(blocks[index].pointer)) continue;
    const uint64_t block_offset = (range.first_index + index) * kBlockBytes;
    const uint64_t begin = std::max(offset, block_offset);
    const uint64_t end = std::min(offset + length, block_offset + kBlockBytes);
    transaction.read(blocks[index].pointer + begin - block_offset, end - begin);
    output_offsets.push_back(begin - offset);
  }
  std::vector<Bytes> reads;
  co_await commit_with_attributes(transaction, id, attributes, &reads);

  const auto size = parse_bytes<uint64_t>(reads[0]);
  Bytes output(std::min<uint64_t>(length, size - std::min(size, offset)), '\0');
  for (size_t index = 0; index < output_offsets.size(); ++index) {
    const size_t output_offset = std::min(output_offsets[index], output.size());
    reads[index + 1].copy(output.data() + output_offset, output.size() - output_offset);
  }
  co_return output;
}

Task<WriteResult> write_contents(Transaction& transaction, InodeUpdate update, uint64_t offset,
                                 ByteView data, WriteMode mode) {
  const InodeId id = update.id;
  const Inode inode = co_await load_writable_file(transaction, id);
  if (mode == WriteMode::kAppend) {
    expect_size(transaction, id, inode);
    offset = inode.size;
  }
  if (auto error = check_range(offset, data.size())) co_return *error;
  const ByteRange range = {offset, offset + data.size()};
  const BlockRange block_range = get_covering_blocks(offset, data.size());
  BlockMap map(transaction, id, inode);
  GapMap gaps(transaction, id, inode, map);
  bool is_refused = false;
  if (mode == WriteMode::kNoOverwrite && offset > inode.size) {
    expect_size(transaction, id, inode);
    is_refused = true;
  } else if (mode == WriteMode::kNoOverwrite) {
    expect_min_size(transaction, id, inode, offset);
    const MappedBlocks blocks = co_await map.map_blocks(block_range, BlockMap::Access::kRead);
    is_refused = co_await has_written_byte(transaction, id, inode, gaps, range, blocks);
  }
  if (is_refused || data.empty()) {
    const Attributes attributes = co_await read_attributes(transaction, id);
    co_return WriteResult{is_refused, offset, attributes, attributes.data_version};
  }

  if (auto error = apply_options(transaction, update, inode)) co_return *error;
  const MappedBlocks blocks = co_await map.map_blocks(block_range, BlockMap::Access::kExtend);
  co_await gaps.add_change(offset, data.size());
  co_await write_blocks(transaction, id, map, gaps, blocks, offset, data);
  co_await gaps.store_changes();
  transaction.maximize(MINITX_INODE_FIELD(id, size).get_address(), range.end);
  record_data_change(transaction, id, map);
  const Inode changed = co_await commit_and_correct_times(transaction, id);
  co_return WriteResult{
      .offset = offset,
      .attributes = make_attributes(get_inode_address(id), changed),
      .previous_data_version = changed.data_version - transaction.get_version_delta()};
}

Task<> allocate_range(Transaction& transaction, InodeUpdate update, uint64_t offset,
                      uint64_t length, BlockPlacement placement) {
  const InodeId id = update.id;
  if (auto error = check_range(offset, length)) co_return *error;
  Volume& volume = transaction.get_volume();
  const NodeId node_id = placement.node_id.value_or(id.get_node_id());
  if (node_id >= kMaxNodeCount || !volume.channel.contains(get_group_address(node_id, 0))) {
    co_return make_errno(EINVAL, "node has no blocks: node_id={} node_count={}", node_id,
                         volume.channel.get_node_count());
  }
  const Inode inode = co_await load_writable_file(transaction, id);
  if (length == 0) co_return co_await commit_with_attributes(transaction, id, update.attributes);
  if (auto error = apply_options(transaction, update, inode)) co_return *error;
  BlockMap map(transaction, id, inode);
  GapMap gaps(transaction, id, inode, map);
  co_await gaps.add_change(offset + length, 0);
  const MappedBlocks blocks =
      co_await map.map_blocks(get_covering_blocks(offset, length), BlockMap::Access::kExtend);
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
      !gaps.has_new_gaps() && attempt_index < kMaxAllocateItemAttemptCount && group_count > 0) {
    const uint64_t bitmap_index =
        placement.bitmap_index && attempt_index == 0 ? *placement.bitmap_index : volume.random();
    transaction.allocate_blocks(get_group_address(node_id, bitmap_index % group_count), holes);
    map.count_added_blocks(holes.size());
  } else {
    transaction.set_min_block_count(holes.size());
    for (const Field& hole : holes) co_await map.add_block(hole, node_id, kUnwrittenFlag);
  }
  co_await gaps.store_changes();
  transaction.maximize(MINITX_INODE_FIELD(id, size).get_address(), offset + length);
  count_write(transaction, id, map.get_block_count_change());
  update_write_time(transaction, id);
  co_return co_await commit_with_attributes(transaction, id, update.attributes);
}

Task<bool> change_attributes(Transaction& transaction, InodeUpdate update,
                             const AttributeChanges& changes) {
  const InodeId id = update.id;
  if (changes.size) {
    const auto resize_file = id.is_external() ? change_external_size : change_size;
    const bool is_complete = co_await resize_file(transaction, update, *changes.size);
    if (!is_complete) {
      if (auto error = require_write_hold(transaction, id)) co_return *error;
      co_await transaction.commit();
      co_return false;
    }
  } else if (has_options(update)) {
    const Inode inode = co_await load_inode(transaction, id);
    if (auto error = apply_options(transaction, update, inode)) co_return *error;
  } else {
    co_await expect_live_inode(transaction, id);
  }
  co_await write_attributes(transaction, id, changes);
  if (!changes.size || changes.modification_time) {
    co_await commit_with_attributes(transaction, id, update.attributes);
    co_return true;
  }
  const Inode changed = co_await commit_and_correct_times(transaction, id);
  if (update.attributes != nullptr)
    *update.attributes = make_attributes(get_inode_address(id), changed);
  co_return true;
}

Task<bool> punch_hole(Transaction& transaction, InodeId id, BlockRange range) {
  const Inode inode = co_await load_writable_file(transaction, id);
  BlockMap map(transaction, id, inode);
  const uint64_t first_index = std::min(range.first_index, kMaxBlockCount);
  const uint64_t data_end_index = co_await find_data_end_index(transaction, inode);
  const std::optional<uint64_t> stop_index = co_await map.free_range(
      first_index, first_index + std::min(range.count, data_end_index - first_index));
  if (stop_index) {
    if (auto error = require_write_hold(transaction, id)) co_return *error;
  }
  record_data_change(transaction, id, map);
  co_await commit_and_correct_times(transaction, id);
  co_return !stop_index;
}

Task<> run_content_steps(Volume& volume, InodeId id,
                         std::function<Task<bool>(Transaction&)> stage) {
  Result<> changed = co_await run_partial_changes(volume, std::ref(stage)).capture();
  if (changed.error().number == kWriteHoldMissing) {
    OpenOptions options = {.access = OpenAccess::kWrite};
    co_await begin_checked_open(volume, id, std::move(options));
    const auto held_stage = [&](Transaction& transaction) {
      transaction.get_history().has_write_hold = true;
      return stage(transaction);
    };
    changed = co_await run_partial_changes(volume, held_stage).capture();
    (void)co_await end_open(volume, id, OpenAccess::kWrite).capture();
  }
  if (!changed.ok()) co_return changed.error();
  co_return kDone;
}

}  // namespace minitx::fs
