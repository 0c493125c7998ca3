// Records which groups belong to the file system. Not thread-safe.
//
// The file system owns the first groups of each node. It adopts further ones, of a new or enlarged
// node, only up to the first that holds other data. The table is at the end of the
// superblock's group, which no geometry uses, and changes only by a durable compare and write.
//
// An adoption, like the format, first stores a claim on the groups, then scans them for other data,
// and then turns the claim into ownership. A writer of other data compares the table and stays out
// of claimed groups, so the scan sees each of its writes. Any client may finish or remove a claim.
#pragma once

#include <optional>
#include <vector>

#include "base/data_map.h"
#include "fs/channel.h"

namespace minitx::fs {

inline constexpr size_t kGroupTableBytes = kGroupTrailerBytes;
inline constexpr Address kGroupTableAddress = kSuperblockAddress + kGroupBytes - kGroupTableBytes;

// By node id: how many of the node's first groups the file system owns, and how many it claims.
struct GroupCounts {
  std::vector<uint64_t> owned = std::vector<uint64_t>(kMaxNodeCount);
  std::vector<uint64_t> claimed = std::vector<uint64_t>(kMaxNodeCount);
};

class GroupTable {
 public:
  explicit GroupTable(Channel& channel) : channel_(channel) {}

  // Unless a superblock exists, commits `root_items` with a table that owns every group. Fails with
  // ENODEV, changing nothing, if they hold data that `options` may not overwrite; otherwise erases
  // that data.
  Task<> format_groups(const FormatOptions& options, const Minitransaction& root_items);
  // Reads the table. A file system of 0.2.1 or earlier has none, and gets one that ends with the
  // last used group of each node.
  Task<> load(std::optional<Deadline> deadline = std::nullopt);

  // As of the last load or adoption. Never decreases.
  uint64_t get_group_count(NodeId node_id) const;
  // Returns the address of every group, in ascending order.
  std::vector<Address> list_groups() const;

  // Returns the nodes on which the file system owns a group, even those that are not known yet.
  std::vector<NodeId> list_nodes() const;
  // Returns whether the file system owns the group of `address`, even if that is not known yet.
  // Precondition: its node id is below kMaxNodeCount.
  bool owns_group(Address address) const {
    return get_offset(address) / kGroupBytes - 1 < owned_counts_[get_node_id(address)];
  }
  const Bytes& get_stored_bytes() const { return stored_bytes_; }

  // Returns whether the node has groups that adopt_groups has not examined.
  bool has_new_groups(NodeId node_id) const;
  Task<> adopt_groups(NodeId node_id, Deadline deadline);
  // Refreshes the membership, and the table if another client may have adopted further groups.
  Task<> refresh_groups();
  // Adopts every group, and fails like format_groups.
  Task<> adopt_all_groups(const FormatOptions& options);

 private:
  // Scans all groups that the table `expected` does not own. Claims them, or, if that table claims
  // them, erases their data and adopts them together with `final_items`. Returns whether it has
  // adopted them.
  Task<bool> advance_full_adoption(Bytes expected, bool is_formatted, const FormatOptions& options,
                                   const Minitransaction& final_items);
  // Takes over `bytes` unless a later table is known. Returns false if it owns no group.
  bool accept_table(const Bytes& bytes);
  // Stores `counts` if the table's range holds `expected`. Returns whether it did.
  Task<bool> replace_table(Bytes expected, const GroupCounts& counts, Deadline deadline,
                           const Minitransaction* other_items = nullptr);
  // Zeroes `ranges`, which are by node id. Returns false if the table's range no longer holds
  // `expected`, because another client may then have used those groups.
  Task<bool> erase_ranges(const Bytes& expected, const std::vector<std::vector<DataRange>>& ranges);

  Channel& channel_;
  Bytes stored_bytes_;
  // By node id.
  std::vector<uint64_t> owned_counts_;
  std::vector<uint64_t> examined_counts_;
};

// Tells programs that write plain ranges where the cluster's file system is. Blocks.
class FileSystemExtent {
 public:
  explicit FileSystemExtent(Client& client) : client_(client) {}

  // Fails with kFailedPrecondition if a file system owns or claims any of [offset, end), used or
  // free.
  Status check_no_overlap(NodeId node_id, uint64_t offset, uint64_t end);

 private:
  Client& client_;
  std::optional<GroupCounts> group_counts_;
};

}  // namespace minitx::fs
