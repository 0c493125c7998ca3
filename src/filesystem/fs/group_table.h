// Records which groups belong to the file system. Not thread-safe.
//
// The file system owns the first groups of each node. It adopts further ones, of a new or enlarged
// node, only up to the first that holds other data. The table is at the end of the
// superblock's group, which no geometry uses, and changes only by a durable compare and write.
#pragma once

#include <optional>
#include <vector>

#include "fs/channel.h"

namespace minitx::fs {

inline constexpr size_t kGroupTableBytes = kGroupTrailerBytes;
inline constexpr Address kGroupTableAddress = kSuperblockAddress + kGroupBytes - kGroupTableBytes;

class GroupTable {
 public:
  explicit GroupTable(Channel& channel) : channel_(channel) {}

  // Returns the table of a new file system, which owns every group. Fails with ENODEV, changing
  // nothing, if they hold data that `options` may not overwrite; otherwise erases that data.
  Task<Bytes> prepare_format(const FormatOptions& options);
  // Reads the table. A file system of 0.2.1 or earlier has none, and gets one that ends with the
  // last used group of each node.
  Task<> load();

  // As of the last load or adoption. Never decreases.
  uint64_t get_group_count(NodeId node_id) const;
  // Returns the address of every group, in ascending order.
  std::vector<Address> list_groups() const;

  // Returns the nodes on which the file system owns a group, even those that are not known yet.
  std::vector<NodeId> list_nodes() const;
  const Bytes& get_stored_bytes() const { return stored_bytes_; }

  // Returns whether the node has groups that adopt_groups has not examined.
  bool has_new_groups(NodeId node_id) const;
  Task<> adopt_groups(NodeId node_id, Deadline deadline);
  // Refreshes the membership, and the table if another client may have adopted further groups.
  Task<> refresh_groups();
  // Adopts every group, and fails like prepare_format.
  Task<> adopt_all_groups(const FormatOptions& options);

 private:
  std::vector<uint64_t> list_existing_counts();
  // Takes over `bytes` unless a later table is known. Returns false if it is not a table.
  bool accept_table(const Bytes& bytes);
  // Stores `counts` if the table's range holds `expected`. Returns whether it did.
  Task<bool> replace_table(Bytes expected, std::vector<uint64_t> counts, Deadline deadline);
  // Erases the data in the groups after get_group_count. Returns false if the table's range no
  // longer holds `expected`, because another client may then have used those groups.
  Task<bool> erase_other_data(Bytes expected, const FormatOptions& options);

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

  // Fails with kFailedPrecondition if a file system owns any of [offset, end), used or free.
  Status check_no_overlap(NodeId node_id, uint64_t offset, uint64_t end);

 private:
  Client& client_;
  std::optional<std::vector<uint64_t>> group_counts_;
};

}  // namespace minitx::fs
