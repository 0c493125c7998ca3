// A listing is in the order of the bit-reversed hashes. Each block covers one interval of that
// order, and a split divides its interval in two, so a cursor stays valid across splits.
#include <algorithm>

#include "fs/directory.h"
#include "fs/directory_records.h"

namespace minitx::fs {
namespace {

constexpr size_t kCursorBitCount = 62;
constexpr uint64_t kEndCursor = uint64_t{1} << kCursorBitCount;
constexpr size_t kBlocksPerPage = 32;

// Converts a hash to its position in a listing, and a position to the low bits of its hash.
uint64_t reverse_bits(uint64_t value) {
  uint64_t reversed = 0;
  for (size_t index = 0; index < kCursorBitCount; ++index, value >>= 1) {
    reversed = reversed << 1 | (value & 1);
  }
  return reversed;
}

struct Page {
  std::vector<DirectoryEntry> entries;
  uint64_t end_cursor = 0;
};

struct ListedSlot {
  size_t block_index;
  size_t slot_index;
  Slot slot;
};

// Returns the blocks from `cursor` on, and advances it past them.
Task<std::vector<Address>> find_page_blocks(BlockMap& map, uint64_t& cursor) {
  std::vector<Address> blocks;
  while (cursor < kEndCursor && blocks.size() < kBlocksPerPage) {
    const Partition partition = co_await find_partition(map, reverse_bits(cursor));
    const size_t depth = co_await find_partition_depth(map, partition);
    blocks.push_back(partition.block);
    const uint64_t end_cursor = reverse_bits(partition.index) + (kEndCursor >> depth);
    // The cache changed between the two searches.
    if (end_cursor <= cursor) co_return make_restart();
    cursor = end_cursor;
  }
  co_return blocks;
}

// Reads the blocks, and then the blocks again with their records. An entry whose slot differs
// between the two reads was added or removed meanwhile, and may be left out. No compare covers the
// slots, so a stream of updates cannot starve a listing.
Task<Page> read_page(Transaction& transaction, InodeId directory, uint64_t cursor) {
  const Inode inode = co_await load_directory(transaction, directory);
  BlockMap map(transaction, directory, inode);
  Page page;
  page.end_cursor = cursor;
  const std::vector<Address> blocks = co_await find_page_blocks(map, page.end_cursor);
  for (const Address block : blocks) transaction.read(block, kBlockBytes);
  const TransactionResult first = co_await transaction.commit();

  transaction.keep_only_compares();
  for (const Address block : blocks) transaction.read(block, kBlockBytes);
  std::vector<ListedSlot> slots;
  RecordLocator locator(map, directory);
  for (size_t block_index = 0; block_index < blocks.size(); ++block_index) {
    for (size_t slot_index = 0; slot_index < kSlotsPerBlock; ++slot_index) {
      const auto slot = parse_bytes<Slot>(first.reads[block_index], slot_index);
      if (!slot.is_occupied()) continue;
      slots.push_back({block_index, slot_index, slot});
      const Address address = co_await locator.find_address(slot);
      if (address == 0) {
        co_return make_errno(EIO, "invalid directory slot: directory_number={}", directory.number);
      }
      transaction.read(address, slot.get_record_bytes());
    }
  }
  if (slots.empty()) co_return page;
  const TransactionResult second = co_await transaction.commit();

  for (size_t index = 0; index < slots.size(); ++index) {
    const ListedSlot& listed = slots[index];
    const auto slot = parse_bytes<Slot>(second.reads[listed.block_index], listed.slot_index);
    if (!slot.has_same_entry(listed.slot)) continue;
    const std::optional<Record> record = decode_record(second.reads[blocks.size() + index]);
    if (!record) co_return make_errno(EIO, "invalid record: directory_number={}", directory.number);
    const uint64_t position = reverse_bits(hash_name(directory, record->name));
    if (position < cursor) continue;
    page.entries.push_back({std::string(record->name), record->inode, position + 1});
  }
  co_return page;
}

}  // namespace

Task<std::vector<DirectoryEntry>> list_entries(Volume& volume, InodeId directory, uint64_t cursor) {
  const auto stage = [&](Transaction& transaction) {
    return read_page(transaction, directory, cursor);
  };
  Page page;
  while (page.entries.empty() && cursor < kEndCursor) {
    page = co_await run_transaction(volume, stage);
    cursor = page.end_cursor;
  }
  std::sort(page.entries.begin(), page.entries.end(), [](const auto& left, const auto& right) {
    return left.next_cursor < right.next_cursor;
  });
  if (!page.entries.empty()) page.entries.back().next_cursor = page.end_cursor;
  co_return std::move(page.entries);
}

}  // namespace minitx::fs
