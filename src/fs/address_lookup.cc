#include "fs/address_lookup.h"

#include <algorithm>

#include "fs/directory.h"
#include "fs/pool_catalog.h"
#include "fs/version_tables.h"

namespace minitx::fs {
namespace {

// Ends the walk of a damaged file system whose parent pointers form a cycle.
constexpr size_t kMaxPathDepth = 4096;

#define MINITX_NAMED_FIELD(name) std::pair<size_t, const char*>(offsetof(Inode, name), #name)
// The fields that updates contend for. Each entry covers the bytes up to the next.
constexpr std::array kInodeFields = {
    MINITX_NAMED_FIELD(generation),
    MINITX_NAMED_FIELD(link_count),
    MINITX_NAMED_FIELD(reference_count),
    MINITX_NAMED_FIELD(block_count),
    MINITX_NAMED_FIELD(xattr_index),
    MINITX_NAMED_FIELD(pointers),
    MINITX_NAMED_FIELD(size),
    std::pair<size_t, const char*>(offsetof(Inode, parent), "parent or data_version"),
    MINITX_NAMED_FIELD(write_time),
    MINITX_NAMED_FIELD(change_time),
    std::pair<size_t, const char*>(offsetof(Inode, explicit_modification_time), "attributes"),
    MINITX_NAMED_FIELD(first_lock)};
#undef MINITX_NAMED_FIELD

struct FoundInode {
  InodeId id;
  Inode inode;
};

class AddressLookup {
 public:
  AddressLookup(Volume& volume, Deadline deadline) : volume_(volume), deadline_(deadline) {}

  Task<std::string> describe(Address address) {
    const NodeId node_id = get_node_id(address);
    if (get_offset(address) / kGroupBytes - 1 >= volume_.groups.get_group_count(node_id)) {
      co_return "outside the file system";
    }
    const uint64_t offset = address % kGroupBytes;
    const Address group = address - offset;
    for (const Table table : kTables) {
      const TableLayout& layout = volume_.geometry[table];
      if (offset - layout.bitmap_offset < layout.unit_count / 8) {
        const uint64_t first_index = (offset - layout.bitmap_offset) / sizeof(uint64_t) * 64;
        co_return fmt::format("{0} bitmap of group {1}, the word for its {0}s {2} to {3}",
                              layout.name, get_offset(group) / kGroupBytes, first_index,
                              std::min(first_index + 64, layout.unit_count) - 1);
      }
      const uint64_t position = offset - layout.table_offset;
      if (position >= layout.unit_count * layout.unit_bytes) continue;
      const Address unit = address - position % layout.unit_bytes;
      const BitmapBits bits = layout.get_bits(unit);
      const auto word = co_await read_value<uint64_t>(bits.word_address);
      if ((word & bits.mask) == 0) co_return fmt::format("free {}", layout.name);
      if (table == Table::kInodes) co_return co_await describe_field(unit, address - unit);
      if (table == Table::kCells) co_return co_await describe_cell(unit);
      if (table == Table::kBlocks) co_return co_await describe_block(unit);
      co_return co_await describe_state_record(unit);
    }
    if (address - get_fence_address(node_id) < sizeof(uint64_t)) co_return "fence of the locks";
    if (address - (get_group_address(node_id, 0) + kVersionTableOffset) <
        kVersionWordCount * sizeof(uint64_t)) {
      co_return "version table of the cached directories";
    }
    if (address - kSweeperHeartbeatAddress < sizeof(uint64_t)) co_return "heartbeat of the sweeper";
    if (address - kSuperblockAddress < sizeof(Superblock)) co_return "superblock";
    if (address - kGroupTableAddress < kGroupTableBytes) co_return "group table";
    co_return fmt::format("header or trailer of group {}", get_offset(group) / kGroupBytes);
  }

 private:
  // Returns a description that ends the search, or an empty string.
  using InodeVisitor = std::function<Task<std::string>(const FoundInode&)>;

  template <typename T>
  Task<T> read_value(Address address) {
    const Bytes bytes =
        co_await volume_.channel.read(address, sizeof(T), volume_.channel.make_deadline());
    co_return parse_bytes<T>(bytes);
  }

  bool is_valid(Table table, Address address) {
    return volume_.geometry[table].contains(address) && volume_.channel.contains(address);
  }

  bool has_timed_out() const { return Deadline::clock::now() >= deadline_; }
  const char* describe_failed_search() const {
    return has_timed_out() ? "the search timed out" : "the search found none";
  }

  Task<std::string> search_inodes(NodeId first_node_id, const InodeVisitor& visit) {
    const TableLayout& layout = volume_.geometry[Table::kInodes];
    std::vector<Address> groups = volume_.groups.list_groups();
    std::stable_partition(groups.begin(), groups.end(),
                          [=](Address group) { return get_node_id(group) == first_node_id; });
    for (size_t index = 0; index < groups.size() && !has_timed_out(); ++index) {
      const Address table = groups[index] + layout.table_offset;
      const Bytes bytes = co_await volume_.channel.read(table, layout.unit_count * sizeof(Inode),
                                                        volume_.channel.make_deadline());
      for (size_t unit = 0; unit < layout.unit_count && !has_timed_out(); ++unit) {
        const auto inode = parse_bytes<Inode>(bytes, unit);
        if (inode.generation == 0) continue;
        const FoundInode found = {make_inode_id(table + unit * sizeof(Inode), inode.generation),
                                  inode};
        const std::string description = co_await visit(found);
        if (!description.empty()) co_return description;
      }
    }
    co_return std::string();
  }

  // Returns an empty string if `directory` does not name `target`, or has been removed.
  Task<std::string> find_name(InodeId directory, InodeId target) {
    for (uint64_t cursor = 0; !has_timed_out();) {
      const auto entries = co_await list_entries(volume_, directory, cursor).capture();
      if (!entries.ok() && entries.error().number != ESTALE && entries.error().number != ENOENT) {
        co_return entries.error();
      }
      if (!entries.ok() || entries->empty()) break;
      for (const DirectoryEntry& entry : *entries) {
        if (entry.inode == target) co_return entry.name;
      }
      cursor = entries->back().next_cursor;
    }
    co_return std::string();
  }

  // The path of the root is empty. A part that was not found is "?".
  Task<std::string> find_directory_path(FoundInode directory) {
    std::string path;
    for (size_t depth = 0; directory.id != volume_.root; ++depth) {
      const Address parent_address = directory.inode.parent;
      // Only the hidden directory of the pools is its own parent.
      if (parent_address == get_inode_address(directory.id)) co_return "(pools)" + path;
      if (depth == kMaxPathDepth || !is_valid(Table::kInodes, parent_address)) co_return "?" + path;
      const Inode parent = co_await read_value<Inode>(parent_address);
      const InodeId parent_id = make_inode_id(parent_address, parent.generation);
      if (parent_id.get_type() != S_IFDIR) co_return "?" + path;
      const std::string name = co_await find_name(parent_id, directory.id);
      path.insert(0, "/" + (name.empty() ? "?" : name));
      directory = {parent_id, parent};
    }
    co_return path;
  }

  Task<std::string> find_path_below(FoundInode directory, InodeId target) {
    if (directory.id.get_type() != S_IFDIR) co_return std::string();
    const std::string name = co_await find_name(directory.id, target);
    if (name.empty()) co_return name;
    const std::string path = co_await find_directory_path(directory);
    co_return path + "/" + name;
  }

  Task<std::string> describe_inode(FoundInode found) {
    const uint32_t type = found.id.get_type();
    const std::string prefix =
        fmt::format("{} inode {}", type == S_IFDIR ? "directory" : "file", found.id.number);
    if (found.inode.is_unlinked()) co_return prefix + ", which has no name";
    std::string path;
    if (type == S_IFDIR) {
      path = co_await find_directory_path(found);
      if (path.empty()) path = "/";
    } else {
      const InodeVisitor visit = [&](const FoundInode& directory) {
        return find_path_below(directory, found.id);
      };
      path = co_await search_inodes(found.id.get_node_id(), visit);
    }
    if (path.empty())
      co_return fmt::format("{}, path unknown: {}", prefix, describe_failed_search());
    co_return fmt::format("{} at {}", prefix, path);
  }

  Task<std::string> describe_inode_at(Address address) {
    if (!is_valid(Table::kInodes, address)) co_return "an invalid inode";
    const Inode inode = co_await read_value<Inode>(address);
    if (inode.generation == 0) co_return "a free inode";
    const FoundInode found = {make_inode_id(address, inode.generation), inode};
    co_return co_await describe_inode(found);
  }

  Task<std::string> describe_field(Address inode_address, size_t offset) {
    const char* name = nullptr;
    for (const auto& field : kInodeFields) name = field.first <= offset ? field.second : name;
    const std::string inode = co_await describe_inode_at(inode_address);
    co_return fmt::format("field {} of {}", name, inode);
  }

  // Cells also hold extended attributes and the later parts of long names. Only the first cell of
  // a directory record starts with the id of a live inode.
  Task<std::string> describe_cell(Address cell) {
    const auto id = co_await read_value<InodeId>(cell);
    if (is_valid(Table::kInodes, get_inode_address(id))) {
      const Inode stored = co_await read_value<Inode>(get_inode_address(id));
      const FoundInode found = {id, stored};
      if (found.inode.generation != 0 && found.inode.matches(id)) {
        const std::string inode = co_await describe_inode(found);
        co_return "directory entry of " + inode;
      }
    }
    co_return "cell with an extended attribute or the rest of a long name";
  }

  Task<std::string> describe_state_record(Address address) {
    const auto record = co_await read_value<Reference>(address);
    if (record.kind == StateKind::kClient) co_return "record of a client";
    if (record.kind == StateKind::kAllocation) co_return "record of an unpublished allocation";
    const std::string inode = co_await describe_inode_at(record.inode);
    if (!record.is_lock()) co_return "record of an open " + inode;
    co_return fmt::format("record of a lock of pid {} on {}", record.process_id, inode);
  }

  // Returns the role of `block` below `pointer`, or an empty string.
  Task<std::string> search_subtree(uint64_t pointer, Subtree subtree, Address block,
                                   bool is_directory) {
    if ((pointer & ~kUnwrittenFlag) == block) {
      if (subtree.depth > 0) co_return "pointer block";
      if (!is_directory) co_return fmt::format("block {}", subtree.first_index);
      if (subtree.first_index >= kFirstOverflowBlockIndex) co_return "overflow block";
      co_return fmt::format("index block {}", subtree.first_index);
    }
    if (subtree.depth == 0 || !is_valid(Table::kBlocks, pointer) || has_timed_out()) {
      co_return std::string();
    }
    const Bytes children =
        co_await volume_.channel.read(pointer, kBlockBytes, volume_.channel.make_deadline());
    for (size_t index = 0; index < kPointersPerBlock; ++index) {
      const std::string role = co_await search_subtree(
          parse_bytes<uint64_t>(children, index), subtree.get_child(index), block, is_directory);
      if (!role.empty()) co_return role;
    }
    co_return std::string();
  }

  Task<std::string> describe_if_owner(FoundInode found, Address block) {
    if (found.inode.block_count == 0 || found.id.is_external()) co_return std::string();
    for (size_t index = 0; index < found.inode.pointers.size(); ++index) {
      if (found.inode.pointers[index] == 0) continue;
      const std::string role = co_await search_subtree(
          found.inode.pointers[index], get_subtree(index), block, found.id.get_type() == S_IFDIR);
      if (role.empty()) continue;
      const std::string inode = co_await describe_inode(found);
      co_return fmt::format("{} of {}", role, inode);
    }
    co_return std::string();
  }

  Task<std::string> describe_block(Address block) {
    const std::string page = co_await describe_pool_page(volume_, block);
    if (!page.empty()) co_return page;
    const InodeVisitor visit = [&](const FoundInode& found) {
      return describe_if_owner(found, block);
    };
    const std::string description = co_await search_inodes(get_node_id(block), visit);
    if (!description.empty()) co_return description;
    co_return fmt::format("block in use, possibly for extents or attributes; owner unknown: {}",
                          describe_failed_search());
  }

  Volume& volume_;
  const Deadline deadline_;
};

}  // namespace

Task<std::string> describe_address(Volume& volume, Address address, Deadline deadline) {
  AddressLookup lookup(volume, deadline);
  co_return co_await lookup.describe(address);
}

}  // namespace minitx::fs
