#include "fs/gap_map.h"

#include <algorithm>

namespace minitx::fs {
namespace {

uint64_t get_gap_block_index(uint64_t offset) {
  return kFirstGapMapIndex + offset / kFileBytesPerGapBlock;
}

// The bits of one gap block that describe a range of the file.
struct GapBits {
  uint32_t offset = 0;  // In the block.
  Bytes mask;
};

// Removes the part that one gap block describes from the start of `range`, and returns its bits.
GapBits take_bits(ByteRange& range) {
  const uint64_t begin = range.begin % kFileBytesPerGapBlock;
  const uint64_t end = std::min(kFileBytesPerGapBlock, begin + range.end - range.begin);
  range.begin += end - begin;
  Bytes mask(divide_up(end, 8) - begin / 8, '\xff');
  mask.front() = static_cast<char>(0xff << begin % 8);
  mask.back() = static_cast<char>(mask.back() & 0xff >> (7 - (end - 1) % 8));
  return {static_cast<uint32_t>(begin / 8), std::move(mask)};
}

// Returns and expects the gap blocks of `range`, with the pointer 0 for each missing one.
Task<MappedBlocks> map_gap_blocks(BlockMap& blocks, ByteRange range, BlockMap::Access access) {
  const uint64_t first_index = get_gap_block_index(range.begin);
  return blocks.map_blocks({first_index, get_gap_block_index(range.end - 1) + 1 - first_index},
                           access);
}

uint64_t round_up_to_block(uint64_t offset) { return divide_up(offset, kBlockBytes) * kBlockBytes; }

// Returns whether nothing is left to free.
Task<bool> free_gap_blocks(Transaction& transaction, InodeId id) {
  transaction.omit_fence();
  transaction.get_volume().cache.erase(get_inode_address(id));
  const Inode inode = co_await load_inode(transaction, id);
  if (inode.reference_count > 0 || inode.pointers.back() == 0) co_return true;
  transaction.get_volume().cache.erase(inode.pointers.back());
  const uint64_t data_end_index = co_await find_data_end_index(transaction, inode);
  if (data_end_index != kFirstGapMapIndex) co_return true;
  transaction.expect(MINITX_INODE_FIELD(id, reference_count), view_bytes(inode.reference_count));
  expect_size(transaction, id, inode);
  const bool is_last_tree_empty = inode.size <= kLastTreeFirstIndex * kBlockBytes;
  BlockMap map(transaction, id, inode);
  const std::optional<uint64_t> stop_index = co_await map.free_range(
      is_last_tree_empty ? kLastTreeFirstIndex : kFirstGapMapIndex, kEndBlockIndex);
  map.write_block_count();
  co_await transaction.commit();
  co_return !stop_index;
}

}  // namespace

Task<bool> GapMap::is_gap(ByteRange range) {
  const MappedBlocks blocks = co_await map_gap_blocks(blocks_, range, BlockMap::Access::kRead);
  for (const MappedBlock& block : blocks) {
    if (block.pointer == 0) co_return false;
    const GapBits bits = take_bits(range);
    const Field field = {block.pointer, bits.offset};
    // The first attempt guesses that the range is a gap.
    Bytes stored(bits.mask.size(), '\0');
    if (transaction_.get_attempt_index() > 0) {
      stored = co_await transaction_.get_volume().channel.read(field.get_address(), stored.size(),
                                                               transaction_.get_deadline());
    }
    transaction_.expect_guess(block.pointer, field, stored, bits.mask);
    const auto is_clear = [](char byte, char mask) { return (byte & mask) == 0; };
    if (!std::ranges::equal(stored, bits.mask, is_clear)) co_return false;
  }
  co_return true;
}

bool GapMap::may_have_mount() {
  const ClientState& state = transaction_.get_volume().state;
  if (inode_.reference_count != 1 || state.is_mount ||
      !state.held_generations.contains(id_.generation)) {
    return inode_.reference_count > 0;
  }
  transaction_.expect(MINITX_INODE_FIELD(id_, reference_count), view_bytes(inode_.reference_count));
  return false;
}

Task<> GapMap::add_change(uint64_t offset, uint64_t length) {
  const ByteRange written = {offset, offset + length};
  written_ = written;
  records_gaps_ =
      written.end > 0 && !transaction_.get_history().lacks_gap_blocks && may_have_mount();
  if (!records_gaps_) co_return kDone;
  const uint64_t size = inode_.size;
  const bool ends_inside_block = length > 0 && written.end % kBlockBytes != 0;
  if (written.end < size) {
    expect_min_size(transaction_, id_, inode_, written.end);
  } else if (size % kBlockBytes == 0 && !ends_inside_block) {
    // Writers of whole blocks extend a file without failing each other's compares.
    expect_size(transaction_, id_, inode_, kBlockBytes - 1);
  } else {
    expect_size(transaction_, id_, inode_);
  }
  const ByteRange gap = {size, std::min(written.begin, round_up_to_block(size))};
  if (gap.begin >= gap.end) co_return kDone;
  const uint64_t pointer =
      co_await blocks_.find_pointer(size / kBlockBytes, BlockMap::Access::kRead);
  if (has_data(pointer)) gaps_.push_back(gap);
  co_return kDone;
}

void GapMap::add_first_data(ByteRange written) {
  if (!records_gaps_) return;
  if (written.begin % kBlockBytes != 0)
    gaps_.push_back({written.begin - written.begin % kBlockBytes, written.begin});
  if (written.end % kBlockBytes != 0 && written.end < inode_.size)
    gaps_.push_back({written.end, round_up_to_block(written.end)});
}

Task<> GapMap::store_changes() {
  if (written_.begin < written_.end) co_await set_bits(written_);
  for (const ByteRange gap : gaps_) {
    const Result<> cleared = co_await clear_bits(gap).capture();
    if (cleared.ok()) continue;
    if (cleared.error().number != ENOSPC) co_return cleared.error();
    transaction_.get_history().lacks_gap_blocks = true;
    co_return make_restart();
  }
  co_return kDone;
}

Task<> GapMap::set_bits(ByteRange range) {
  const MappedBlocks blocks = co_await map_gap_blocks(blocks_, range, BlockMap::Access::kRead);
  if (std::ranges::none_of(blocks, &MappedBlock::pointer)) co_return kDone;
  for (const MappedBlock& block : blocks) {
    const GapBits bits = take_bits(range);
    if (block.pointer != 0)
      transaction_.write_uncached(block.pointer + bits.offset, bits.mask, bits.mask);
  }
  co_return kDone;
}

Task<> GapMap::clear_bits(ByteRange gap) {
  const MappedBlocks blocks = co_await map_gap_blocks(blocks_, gap, BlockMap::Access::kExtend);
  Address block = blocks[0].pointer;
  if (block == 0) block = blocks_.find_new_metadata_block(blocks[0].field);
  if (block == 0) {
    block = co_await blocks_.add_metadata_block(blocks[0].field);
    transaction_.write_uncached(block, Bytes(kBlockBytes, '\xff'));
  }
  const GapBits bits = take_bits(gap);
  transaction_.write_uncached(block + bits.offset, get_zero_block().substr(0, bits.mask.size()),
                              bits.mask);
  co_return kDone;
}

Task<uint64_t> find_data_end_index(Transaction& transaction, const Inode& inode) {
  // A free_range that ends too late expects these pointers, and fails.
  const Address root = inode.pointers.back();
  if (!transaction.is_valid_address(Table::kBlocks, root)) co_return kEndBlockIndex;
  const ByteView pointers = co_await transaction.load(root, kBlockBytes);
  const bool has_gap_map = parse_bytes<uint64_t>(pointers, kPointersPerBlock - 1) != 0;
  co_return has_gap_map ? kFirstGapMapIndex : kEndBlockIndex;
}

Task<> free_unused_gap_map(Volume& volume, InodeId id) {
  return run_until_complete(
      volume, [id](Transaction& transaction) { return free_gap_blocks(transaction, id); });
}

}  // namespace minitx::fs
