#include "fs/directory_records.h"

namespace minitx::fs {
namespace {

// Returns the first of `cell_count` adjacent cells that are clear in `used_mask`, from a random
// cell on, so that concurrent clients choose different ones.
std::optional<size_t> find_free_cells(uint64_t used_mask, size_t cell_count, uint64_t random) {
  for (size_t step = 0; step < kCellsPerBlock; ++step) {
    const size_t first_cell = (random + step) % kCellsPerBlock;
    const bool is_inside = first_cell > 0 && first_cell + cell_count <= kCellsPerBlock;
    // Starting only after a used cell keeps the free cells adjacent.
    if (is_inside && (used_mask & get_cell_mask(first_cell, cell_count)) == 0 &&
        (first_cell == 1 || (used_mask >> (first_cell - 1) & 1) != 0)) {
      return first_cell;
    }
  }
  return std::nullopt;
}

Task<Slot> store_in_overflow_block(Transaction& transaction, InodeId directory,
                                   uint64_t partition_index, ByteView record) {
  Volume& volume = transaction.get_volume();
  const size_t cell_count = record.size() / kCellBytes;
  const Inode inode = co_await load_directory(transaction, directory);
  BlockMap map(transaction, directory, inode);
  for (uint64_t block_index = partition_index + kFirstOverflowBlockIndex;
       block_index < kEndOverflowBlockIndex; block_index += kFirstOverflowBlockIndex) {
    const PointerRun run = co_await map.find_run(block_index, 1, BlockMap::Access::kExtend);
    Address block = run.pointers[0];
    uint64_t used_mask = 0;
    if (block == 0) {
      block = co_await map.add_block(run.field, directory.get_node_id());
      map.write_block_count();
    } else {
      const Bytes header =
          co_await volume.channel.read(block, sizeof(used_mask), transaction.get_deadline());
      used_mask = parse_bytes<uint64_t>(header);
    }
    const std::optional<size_t> first_cell =
        find_free_cells(used_mask, cell_count, volume.random());
    if (!first_cell) continue;
    const uint64_t mask = get_cell_mask(*first_cell, cell_count);
    if (run.pointers[0] == 0) {
      transaction.write_uncached(block, view_bytes(mask));
    } else {
      transaction.expect_guess(block, {block}, view_bytes(uint64_t{0}), view_bytes(mask));
      transaction.write_uncached(block, view_bytes(mask), view_bytes(mask));
    }
    transaction.create(block + *first_cell * kCellBytes, record);
    co_return make_overflow_slot({block_index, *first_cell, cell_count});
  }
  co_return make_errno(ENOSPC, "all overflow blocks are full: directory_number={} block_index={}",
                       directory.number, partition_index);
}

}  // namespace

Task<Address> RecordLocator::find_address(Slot slot) {
  if (!slot.is_in_overflow_block()) co_return slot.get_record_address(directory_.get_node_id());
  const OverflowLocation location = slot.get_overflow_location();
  if (!location.is_valid()) co_return 0;
  if (!overflow_blocks_.contains(location.block_index)) {
    const Address found = co_await map_.find_pointer(location.block_index, BlockMap::Access::kRead);
    overflow_blocks_[location.block_index] = found;
  }
  const Address block = overflow_blocks_[location.block_index];
  co_return block == 0 ? 0 : block + location.first_cell* kCellBytes;
}

Task<Slot> store_record(Transaction& transaction, InodeId directory, uint64_t partition_index,
                        ByteView record) {
  const size_t cell_count = record.size() / kCellBytes;
  const NodeId node_id = directory.get_node_id();
  const std::optional<Address> address =
      co_await transaction.claim_on_node(Table::kCells, node_id, cell_count);
  if (!address) {
    const Result<Slot> slot =
        co_await store_in_overflow_block(transaction, directory, partition_index, record).capture();
    if (slot.ok()) co_return *slot;
    if (slot.error().number != ENOSPC) co_return slot.error();
    // This transaction may have claimed pointer blocks, so only the next one can use a cell that
    // has become free since the last search.
    FreeSpace& free_space = transaction.get_volume().free_space;
    const Result<BitmapBits> bits =
        co_await free_space.take(Table::kCells, node_id, cell_count, transaction.get_deadline())
            .capture();
    if (!bits.ok()) co_return bits.error().number == ENOSPC ? slot.error() : bits.error();
    free_space.end_claim(Table::kCells, *bits);
    free_space.add_candidate_bits(Table::kCells, *bits);
    co_return make_restart();
  }
  transaction.create(*address, record);
  Slot slot = {};
  slot.cell_index = get_offset(*address) / kCellBytes;
  slot.cell_count = cell_count;
  co_return slot;
}

void release_record(Transaction& transaction, Slot slot, Address address) {
  transaction.evict_on_commit(address);
  if (!slot.is_in_overflow_block()) {
    return transaction.release(Table::kCells, address, slot.cell_count);
  }
  const OverflowLocation location = slot.get_overflow_location();
  transaction.write_uncached(address - location.first_cell * kCellBytes, view_bytes(uint64_t{0}),
                             view_bytes(location.get_mask()));
}

}  // namespace minitx::fs
