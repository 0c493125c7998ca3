#include "fs/used_groups.h"

#include <algorithm>

#include "fs/block_map.h"
#include "fs/directory_format.h"

namespace minitx::fs {
namespace {

// A generation has 59 random bits.
constexpr uint64_t kMinGeneration = uint64_t{1} << 24;

class ReferenceScan {
 public:
  ReferenceScan(Channel& channel, const Geometry& geometry, std::vector<uint64_t>& counts)
      : channel_(channel), geometry_(geometry), counts_(counts) {}

  Task<> scan_group(Address group) {
    const TableLayout& layout = geometry_[Table::kInodes];
    const Bytes bytes = co_await channel_.read(
        group, layout.table_offset + layout.unit_count * sizeof(Inode), channel_.make_deadline());
    for (uint64_t index = 0; index < layout.unit_count; ++index) {
      if ((bytes[layout.bitmap_offset + index / 8] >> index % 8 & 1) == 0) continue;
      const auto inode = parse_bytes<Inode>(ByteView(bytes).substr(layout.table_offset), index);
      if (!is_well_formed(inode)) continue;
      count_group(group);
      if (has_inline_target(inode)) continue;
      std::optional<NodeId> directory_node_id;
      if (get_type(inode) == S_IFDIR) directory_node_id = get_node_id(group);
      for (size_t root_index = 0; root_index < inode.pointers.size(); ++root_index) {
        if (inode.pointers[root_index] == 0) continue;
        co_await scan_subtree(inode.pointers[root_index], get_subtree(root_index),
                              directory_node_id);
      }
    }
    co_return kDone;
  }

 private:
  static uint32_t get_type(const Inode& inode) { return (inode.generation & 0xf) << 12; }
  static bool has_inline_target(const Inode& inode) {
    return get_type(inode) == S_IFLNK && inode.block_count == 0;
  }

  bool is_valid_unit(Table table, Address address) {
    return geometry_[table].contains(address) && channel_.contains(address);
  }

  bool is_well_formed(const Inode& inode) {
    constexpr std::array<uint32_t, 7> kTypes = {S_IFREG,  S_IFDIR, S_IFLNK, S_IFIFO,
                                                S_IFSOCK, S_IFCHR, S_IFBLK};
    if (inode.generation < kMinGeneration || std::ranges::count(kTypes, get_type(inode)) == 0 ||
        (inode.link_count == 0) != inode.is_unlinked() || inode.permissions > ALLPERMS ||
        std::max(inode.write_time, inode.change_time) <= 0) {
      return false;
    }
    if (has_inline_target(inode)) return inode.size > 0 && inode.size <= sizeof(inode.pointers);
    return std::ranges::all_of(inode.pointers, [this](uint64_t pointer) {
      return pointer == 0 || is_valid_unit(Table::kBlocks, pointer & ~kUnwrittenFlag);
    });
  }

  void count_group(Address address) {
    uint64_t& count = counts_[get_node_id(address)];
    count = std::max(count, get_offset(address) / kGroupBytes);
  }

  // `directory_node_id` is set if the blocks are those of a directory on that node.
  Task<> scan_subtree(uint64_t pointer, Subtree subtree, std::optional<NodeId> directory_node_id) {
    const Address block = pointer & ~kUnwrittenFlag;
    if (!is_valid_unit(Table::kBlocks, block)) co_return kDone;
    count_group(block);
    const bool is_index = directory_node_id && subtree.first_index < kFirstOverflowBlockIndex;
    if (subtree.depth == 0 && !is_index) co_return kDone;
    const Bytes bytes = co_await channel_.read(block, kBlockBytes, channel_.make_deadline());
    for (size_t index = 0; index < kPointersPerBlock; ++index) {
      if (subtree.depth > 0) {
        co_await scan_subtree(parse_bytes<uint64_t>(bytes, index), subtree.get_child(index),
                              directory_node_id);
        continue;
      }
      const auto slot = parse_bytes<Slot>(bytes, index);
      if (!slot.is_occupied() || slot.is_in_overflow_block()) continue;
      const Address record = slot.get_record_address(*directory_node_id);
      if (is_valid_unit(Table::kCells, record)) count_group(record);
    }
    co_return kDone;
  }

  Channel& channel_;
  const Geometry& geometry_;
  std::vector<uint64_t>& counts_;
};

}  // namespace

Task<> count_referenced_groups(Channel& channel, const Geometry& geometry,
                               const std::vector<Address>& groups, std::vector<uint64_t>& counts) {
  ReferenceScan scan(channel, geometry, counts);
  for (const Address group : groups) co_await scan.scan_group(group);
  co_return kDone;
}

}  // namespace minitx::fs
