#include "fs/check_scan.h"

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "fs/block_map.h"
#include "fs/bulk_read.h"
#include "fs/directory_format.h"
#include "fs/gap_map.h"
#include "fs/xattr_format.h"

namespace minitx::fs {
namespace {

constexpr size_t kBlocksPerPass = 512;

// A block that is still to be read.
struct PendingBlock {
  ScannedInode* owner;
  Address address;
  Subtree subtree;
};

struct PendingRecord {
  const PendingBlock* block;
  size_t slot_index;
  Slot slot;
  Address address;
};

// Returns the index of the directory block in which a lookup searches for `hash`.
uint64_t find_block_index(const ScannedInode& directory, uint64_t hash) {
  uint64_t index = 0;
  for (size_t depth = 1; depth <= kMaxDirectoryDepth; ++depth) {
    const uint64_t child_index = get_low_bits(hash, depth);
    if (child_index != index && !directory.directory_block_indexes.contains(child_index)) break;
    index = child_index;
  }
  return index;
}

// Removes and returns the last few of `blocks`.
std::vector<PendingBlock> take_pass(std::vector<PendingBlock>& blocks) {
  const auto begin = blocks.end() - std::min(blocks.size(), kBlocksPerPass);
  std::vector<PendingBlock> pass(begin, blocks.end());
  blocks.erase(begin, blocks.end());
  return pass;
}

bool has_data_in_gap(ByteView data, ByteView gap_bits) {
  for (size_t offset = 0; offset < data.size(); ++offset) {
    if (data[offset] != 0 && (gap_bits[offset / 8] >> offset % 8 & 1) == 0) return true;
  }
  return false;
}

class GroupScanner {
 public:
  GroupScanner(Volume& volume, Scan& scan) : volume_(volume), scan_(scan) {}

  Task<> run(std::span<const Address> groups) {
    const std::vector<Bytes> headers = co_await read_group_headers(volume_.channel, groups);
    for (size_t index = 0; index < groups.size(); ++index)
      add_header(groups[index], headers[index]);
    co_await read_inodes();
    co_await read_state_records();
    for (ScannedInode& inode : inodes_) add_inode_pointers(inode);
    while (!pointer_blocks_.empty()) co_await read_pointer_blocks();
    while (!directory_blocks_.empty()) co_await read_directory_blocks();
    co_await check_overflow_bitmaps();
    while (!last_file_blocks_.empty()) co_await read_last_file_blocks();
    while (!gap_blocks_.empty()) co_await read_gap_blocks();
    co_await scan_extent_trees(volume_, inodes_, scan_);
    co_await scan_xattrs(volume_, xattr_owners_, scan_);
    for (const ScannedInode& inode : inodes_) {
      check_counts(inode);
      add_summary(inode);
    }
    co_return kDone;
  }

 private:
  void add_header(Address group, ByteView header) {
    scan_.header_checksum += hash_header(group, header);
    for (const Table table : kTables) {
      const TableLayout& layout = volume_.geometry[table];
      for (uint64_t index = 0; index < layout.get_word_count(); ++index) {
        const auto mask = parse_bytes<uint64_t>(header.substr(layout.bitmap_offset), index);
        if (mask == 0) continue;
        const Address word_address = group + layout.bitmap_offset + index * sizeof(uint64_t);
        scan_.bitmap_uses.add_record({{word_address, mask}, 0, table, true});
        if (table == Table::kInodes) add_ranges(layout, {word_address, mask}, inode_ranges_);
        if (table == Table::kStates) {
          add_ranges(layout, {word_address, mask & layout.get_valid_mask(index)}, state_ranges_);
        }
      }
    }
  }

  static void add_ranges(const TableLayout& layout, BitmapBits bits, std::vector<Range>& ranges) {
    for (; bits.mask != 0; bits.mask &= bits.mask - 1) {
      const Address address = layout.get_unit_address(bits);
      if (ranges.empty() || ranges.back().address + ranges.back().length != address) {
        ranges.push_back({address, 0});
      }
      ranges.back().length += layout.unit_bytes;
    }
  }

  Task<> read_state_records() {
    const std::vector<Bytes> contents = co_await read_ranges(volume_.channel, state_ranges_);
    for (size_t index = 0; index < contents.size(); ++index) {
      for (size_t offset = 0; offset < contents[index].size(); offset += kStateBytes) {
        const auto record = parse_bytes<Reference>(ByteView(contents[index]).substr(offset));
        // The comparison of the bitmaps reports a marked record that is free.
        if (record.kind == StateKind::kFree) continue;
        add_state_record({state_ranges_[index].address + offset, record});
      }
    }
    co_return kDone;
  }

  void add_state_record(const StoredReference& stored) {
    mark_used(volume_, scan_, Table::kStates, stored.address, 1, {});
    // A client record is a valid Reference only up to its kind.
    const Reference& record = stored.reference;
    if (record.kind == StateKind::kClient && record.client.address == stored.address) {
      ++scan_.report.client_count;
    } else if (record.is_hold() || record.is_lock()) {
      scan_.references.add_record({stored});
    } else if (record.kind == StateKind::kAllocation) {
      add_allocation(scan_, std::bit_cast<AllocationRecord>(record));
    } else {
      report_invalid_reference(scan_, stored);
    }
  }

  Task<> read_inodes() {
    const std::vector<Bytes> contents = co_await read_ranges(volume_.channel, inode_ranges_);
    for (size_t index = 0; index < contents.size(); ++index) {
      for (size_t offset = 0; offset < contents[index].size(); offset += sizeof(Inode)) {
        add_inode(inode_ranges_[index].address + offset,
                  parse_bytes<Inode>(ByteView(contents[index]).substr(offset)));
      }
    }
    co_return kDone;
  }

  void add_inode(Address address, const Inode& inode) {
    constexpr std::array<uint32_t, 7> kTypes = {S_IFREG,  S_IFDIR, S_IFLNK, S_IFIFO,
                                                S_IFSOCK, S_IFCHR, S_IFBLK};
    // The comparison of the bitmaps reports a marked inode that is free.
    if (inode.generation == 0) return;
    const InodeId id = make_inode_id(address, inode.generation);
    mark_used(volume_, scan_, Table::kInodes, address, 1, id);
    if (std::count(kTypes.begin(), kTypes.end(), id.get_type()) == 0) {
      return scan_.report_problem(ProblemKind::kInvalidInode, "inode_number={} type={:#o}",
                                  id.number, id.get_type());
    }
    if (const uint32_t xattr_index = get_xattr_index(id, inode); xattr_index != 0)
      xattr_owners_.push_back({id, xattr_index});
    inodes_.push_back({id, inode});
  }

  void add_inode_pointers(ScannedInode& owner) {
    if (owner.id.is_external()) return;
    if (owner.id.get_type() == S_IFLNK && owner.inode.size <= sizeof(owner.inode.pointers)) return;
    for (size_t index = 0; index < owner.inode.pointers.size(); ++index) {
      add_pointer(owner, owner.inode.pointers[index], get_subtree(index));
    }
  }

  void add_pointer(ScannedInode& owner, uint64_t pointer, Subtree subtree) {
    if (pointer == 0) return;
    ++owner.found_block_count;
    ++scan_.report.block_count;
    const bool is_file_leaf = subtree.depth == 0 && owner.id.get_type() == S_IFREG;
    const bool is_file_data = is_file_leaf && subtree.first_index < kFirstGapMapIndex;
    const Address address = is_file_data ? pointer & ~kUnwrittenFlag : pointer;
    if (!mark_used(volume_, scan_, Table::kBlocks, address, 1, owner.id)) return;
    // Pointer blocks that point to themselves would otherwise be read millions of times.
    if (!is_file_data && !followed_blocks_.insert(address).second) return;
    if (is_file_data && has_data(pointer) && owner.inode.pointers.back() != 0)
      owner.data_blocks[subtree.first_index] = address;
    if (subtree.depth > 0) {
      pointer_blocks_.push_back({&owner, address, subtree});
    } else if (is_file_leaf && !is_file_data) {
      gap_blocks_.push_back({&owner, address, subtree});
    } else if (is_file_data && subtree.first_index * kBlockBytes >= owner.inode.size) {
      owner.has_data_beyond_size = true;
    } else if (is_file_data && subtree.first_index == owner.inode.size / kBlockBytes) {
      if (address == pointer) last_file_blocks_.push_back({&owner, address, subtree});
    } else if (owner.has_entries() && subtree.first_index >= kFirstOverflowBlockIndex) {
      owner.overflow_blocks[subtree.first_index] = {address};
    } else if (owner.has_entries()) {
      owner.directory_block_indexes.insert(subtree.first_index);
      directory_blocks_.push_back({&owner, address, subtree});
    }
  }

  Task<std::vector<Bytes>> read_blocks(const std::vector<PendingBlock>& blocks) {
    std::vector<Range> ranges;
    ranges.reserve(blocks.size());
    for (const PendingBlock& block : blocks) ranges.push_back({block.address, kBlockBytes});
    co_return co_await read_ranges(volume_.channel, ranges);
  }

  Task<> read_pointer_blocks() {
    const std::vector<PendingBlock> blocks = take_pass(pointer_blocks_);
    const std::vector<Bytes> contents = co_await read_blocks(blocks);
    for (size_t index = 0; index < blocks.size(); ++index) {
      for (size_t child = 0; child < kPointersPerBlock; ++child) {
        add_pointer(*blocks[index].owner, parse_bytes<uint64_t>(contents[index], child),
                    blocks[index].subtree.get_child(child));
      }
    }
    co_return kDone;
  }

  Task<> read_last_file_blocks() {
    const std::vector<PendingBlock> blocks = take_pass(last_file_blocks_);
    const std::vector<Bytes> contents = co_await read_blocks(blocks);
    for (size_t index = 0; index < blocks.size(); ++index) {
      ScannedInode& owner = *blocks[index].owner;
      if (contents[index].find_first_not_of('\0', owner.inode.size % kBlockBytes) != Bytes::npos) {
        owner.has_data_beyond_size = true;
      }
    }
    co_return kDone;
  }

  Task<> read_gap_blocks() {
    constexpr size_t kBlocksPerGapBlock = kFileBytesPerGapBlock / kBlockBytes;
    const std::vector<PendingBlock> blocks = take_pass(gap_blocks_);
    const std::vector<Bytes> contents = co_await read_blocks(blocks);
    std::vector<PendingBlock> data_blocks;
    std::vector<ByteView> gap_bits;
    for (size_t index = 0; index < blocks.size() * kBlocksPerGapBlock; ++index) {
      const PendingBlock& block = blocks[index / kBlocksPerGapBlock];
      const size_t part_index = index % kBlocksPerGapBlock;
      const uint64_t data_index =
          (block.subtree.first_index - kFirstGapMapIndex) * kBlocksPerGapBlock + part_index;
      const auto data_block = block.owner->data_blocks.find(data_index);
      if (data_block == block.owner->data_blocks.end()) continue;
      data_blocks.push_back({block.owner, data_block->second, {data_index}});
      gap_bits.push_back(
          ByteView(contents[index / kBlocksPerGapBlock]).substr(part_index * kBlockBytes / 8));
    }
    const std::vector<Bytes> data = co_await read_blocks(data_blocks);
    for (size_t index = 0; index < data.size(); ++index) {
      if (!has_data_in_gap(data[index], gap_bits[index])) continue;
      scan_.report_problem(
          ProblemKind::kInvalidInode, "inode_number={} has data in a recorded gap: block_index={}",
          data_blocks[index].owner->id.number, data_blocks[index].subtree.first_index);
    }
    co_return kDone;
  }

  Task<> read_directory_blocks() {
    const std::vector<PendingBlock> blocks = take_pass(directory_blocks_);
    const std::vector<Bytes> contents = co_await read_blocks(blocks);
    std::vector<PendingRecord> records;
    for (size_t index = 0; index < blocks.size(); ++index) {
      add_slots(blocks[index], parse_bytes<DirectoryBlock>(contents[index]), records);
    }
    std::vector<Range> ranges;
    ranges.reserve(records.size());
    for (const PendingRecord& record : records) {
      ranges.push_back({record.address, record.slot.get_record_bytes()});
    }
    const std::vector<Bytes> record_bytes = co_await read_ranges(volume_.channel, ranges);
    // Equal names are in one block, and the records of a block are adjacent.
    absl::flat_hash_set<std::string_view> names;
    for (size_t index = 0; index < records.size(); ++index) {
      if (index > 0 && records[index].block != records[index - 1].block) names.clear();
      add_record(records[index], record_bytes[index], names);
    }
    co_return kDone;
  }

  void add_slots(const PendingBlock& block, const DirectoryBlock& slots,
                 std::vector<PendingRecord>& records) {
    const InodeId directory = block.owner->id;
    DirectoryBlock expected_slots = slots;
    compute_pass_counts(expected_slots);
    if (view_bytes(expected_slots) != view_bytes(slots)) {
      scan_.report_problem(ProblemKind::kInvalidEntry,
                           "wrong pass counts: directory_number={} block_index={}",
                           directory.number, block.subtree.first_index);
    }
    for (size_t index = 0; index < slots.size(); ++index) {
      const Slot slot = slots[index];
      if (!slot.is_occupied()) continue;
      ++block.owner->found_entry_count;
      const Address address = mark_record(*block.owner, slot);
      if (address != 0) records.push_back({&block, index, slot, address});
    }
  }

  // Returns the address of the record of `slot`, or 0 if that is invalid.
  Address mark_record(ScannedInode& directory, Slot slot) {
    if (!slot.is_in_overflow_block()) {
      const Address address = slot.get_record_address(directory.id.get_node_id());
      return mark_used(volume_, scan_, Table::kCells, address, slot.cell_count, directory.id)
                 ? address
                 : 0;
    }
    const OverflowLocation location = slot.get_overflow_location();
    const auto block = directory.overflow_blocks.find(location.block_index);
    if (!location.is_valid() || block == directory.overflow_blocks.end() ||
        (block->second.used_mask & location.get_mask()) != 0) {
      scan_.report_problem(
          ProblemKind::kInvalidEntry,
          "invalid or shared overflow cells: directory_number={} block_index={} first_cell={}",
          directory.id.number, location.block_index, location.first_cell);
      return 0;
    }
    block->second.used_mask |= location.get_mask();
    return block->second.address + location.first_cell * kCellBytes;
  }

  Task<> check_overflow_bitmaps() {
    for (const ScannedInode& directory : inodes_) {
      if (directory.overflow_blocks.empty()) continue;
      std::vector<Range> ranges;
      for (const auto& entry : directory.overflow_blocks)
        ranges.push_back({entry.second.address, sizeof(uint64_t)});
      const std::vector<Bytes> words = co_await read_ranges(volume_.channel, ranges);
      size_t position = 0;
      for (const auto& entry : directory.overflow_blocks) {
        const auto mask = parse_bytes<uint64_t>(words[position++]);
        const uint64_t used_mask = entry.second.used_mask;
        if (mask == used_mask) continue;
        scan_.report_problem(
            (used_mask & ~mask) != 0 ? ProblemKind::kUnmarkedSpace : ProblemKind::kLeakedSpace,
            "overflow block: directory_number={} block_index={} bitmap={:#x} expected={:#x}",
            directory.id.number, entry.first, mask, used_mask);
      }
    }
    co_return kDone;
  }

  void add_record(const PendingRecord& pending, ByteView bytes,
                  absl::flat_hash_set<std::string_view>& names) {
    ScannedInode& directory = *pending.block->owner;
    const uint64_t block_index = pending.block->subtree.first_index;
    const std::optional<Record> record = decode_record(bytes);
    const uint64_t hash = record ? hash_name(directory.id, record->name) : 0;
    if (!record || pending.slot.hash_bits != get_low_bits(hash, kMaxDirectoryDepth) ||
        get_home_slot(hash) + pending.slot.displacement != pending.slot_index ||
        find_block_index(directory, hash) != block_index || !names.insert(record->name).second) {
      scan_.report_problem(
          ProblemKind::kInvalidEntry,
          "malformed, misplaced or duplicate: directory_number={} block_index={} slot_index={}",
          directory.id.number, block_index, pending.slot_index);
    }
    if (!record) return;
    scan_.entries.add_record({get_inode_address(directory.id), record->inode});
    if (record->inode.get_type() == S_IFDIR) ++directory.found_subdirectory_count;
  }

  void add_summary(const ScannedInode& scanned) {
    const Inode& inode = scanned.inode;
    scan_.inodes.add_record(
        {.address = get_inode_address(scanned.id),
         .generation = scanned.id.generation | (inode.generation & kUnlinkedFlag),
         .parent = inode.parent,
         .link_count = inode.link_count,
         .subdirectory_count = scanned.found_subdirectory_count,
         .reference_count = inode.reference_count,
         .first_lock = inode.first_lock,
         .execution_count = inode.get_execution_count()});
  }

  void check_counts(const ScannedInode& scanned) {
    if (scanned.found_block_count != scanned.inode.block_count) {
      scan_.report_problem(ProblemKind::kBlockCountMismatch,
                           "inode_number={} block_count={} expected={}", scanned.id.number,
                           scanned.inode.block_count, scanned.found_block_count);
    }
    if (scanned.has_data_beyond_size) {
      scan_.report_problem(ProblemKind::kInvalidInode, "inode_number={} has data beyond size={}",
                           scanned.id.number, scanned.inode.size);
    }
    if (scanned.has_entries() && !scanned.directory_block_indexes.contains(0)) {
      scan_.report_problem(ProblemKind::kInvalidPointer, "directory_number={} has no first block",
                           scanned.id.number);
    }
    if (scanned.id.get_type() == S_IFDIR &&
        scanned.found_entry_count != scanned.inode.directory.entry_count) {
      scan_.report_problem(ProblemKind::kEntryCountMismatch,
                           "directory_number={} size={} expected={}", scanned.id.number,
                           scanned.inode.directory.entry_count, scanned.found_entry_count);
    }
  }

  Volume& volume_;
  Scan& scan_;
  std::vector<Range> inode_ranges_;
  std::vector<Range> state_ranges_;
  std::vector<ScannedInode> inodes_;
  std::vector<XattrOwner> xattr_owners_;
  std::vector<PendingBlock> pointer_blocks_;
  std::vector<PendingBlock> directory_blocks_;
  std::vector<PendingBlock> last_file_blocks_;
  std::vector<PendingBlock> gap_blocks_;
  absl::flat_hash_set<Address> followed_blocks_;
};

}  // namespace

bool mark_used(Volume& volume, Scan& scan, Table table, Address address, size_t count,
               InodeId owner) {
  const TableLayout& layout = volume.geometry[table];
  if (!layout.contains(address, count) || !volume.channel.contains(address)) {
    scan.report_problem(
        table == Table::kCells ? ProblemKind::kInvalidEntry : ProblemKind::kInvalidPointer,
        "inode_number={} points to no {}: address={:#x}", owner.number, layout.name, address);
    return false;
  }
  scan.bitmap_uses.add_record({layout.get_bits(address, count), owner.number, table, false});
  return true;
}

uint64_t hash_header(Address group, ByteView header) {
  header.remove_prefix(kFirstBitmapOffset);
  return XXH3_64bits_withSeed(header.data(), header.size(), group);
}

Task<> scan_groups(Volume& volume, std::span<const Address> groups, Scan& scan) {
  GroupScanner scanner(volume, scan);
  co_return co_await scanner.run(groups);
}

}  // namespace minitx::fs
