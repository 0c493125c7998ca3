// The extents of one external file, inside a transaction. See pool_format.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "fs/inodes.h"
#include "fs/pool_format.h"

namespace minitx::fs {

// Returns whether `entries` can be those of one node: ascending, disjoint, and all of one kind.
bool are_valid_entries(Volume& volume, const std::vector<ExtentEntry>& entries,
                       PoolGeometry geometry);

// Unlike the loads of a Transaction, the methods observe earlier changes.
class ExtentTree {
 public:
  using Entries = std::vector<ExtentEntry>;
  enum class Order : uint8_t { kAscending, kDescending };

  // Expects the root. `inode` comes from load_inode.
  ExtentTree(Transaction& transaction, InodeId id, const Inode& inode);

  // Returns the first `max_count` extents that overlap `range`, whole.
  Task<Entries> find_extents(ByteRange range, size_t max_count, Order order = Order::kAscending);
  // Makes `range` a hole, frees the blocks that no longer have a byte of the file, and then inserts
  // `extent`. Preconditions: `range` ends at a block boundary or after the last extent, and
  // contains `extent`.
  Task<> replace_range(ByteRange range, std::optional<ExtentEntry> extent = std::nullopt);
  size_t get_cut_extent_count() const { return cut_extent_count_; }
  // Adds the writes of the nodes, the root and Inode::block_count. Call once, after all changes.
  void write_changes();

 private:
  struct Search;

  Task<Entries> load_root();
  Task<Entries> load_child(ExtentEntry child);
  Error make_damage_error(Address address) const;
  Task<> collect_extents(const Entries& entries, Search& search);
  // Return the entries that replace those of one node. They can be too many for a node, or none.
  Task<Entries> edit_node(Entries entries, ByteRange range, std::optional<ExtentEntry> extent);
  Entries edit_leaf(const Entries& entries, ByteRange range, std::optional<ExtentEntry> extent);
  // Distributes `entries` over as few nodes as possible, and returns their parent's entries. Reuses
  // the nodes of `old_children`, and frees the rest of those.
  Task<Entries> store_nodes(Entries entries, Entries old_children);
  void free_node(const ExtentEntry& child);

  Transaction& transaction_;
  InodeId id_;
  ExtentRoot root_;
  // By address: the bytes that load_child has found.
  absl::flat_hash_map<Address, Bytes> loaded_nodes_;
  // By address and version: a claim from a stale bitmap can give a block that the tree uses.
  std::map<std::pair<Address, uint64_t>, ExtentNode> changed_nodes_;
  int64_t node_count_change_ = 0;
  size_t cut_extent_count_ = 0;
};

}  // namespace minitx::fs
