// Four bits per node that tell all clients where free space is. Not thread-safe.
//
// The bits are hints: any value is valid, no minitransaction compares them, and ENOSPC never rests
// on them. A client changes one when its own read of the node's bitmaps contradicts it, so updates
// of the file system do not touch them. See journal/filesystem-free-space.md.
#pragma once

#include <algorithm>

#include "fs/channel.h"

namespace minitx::fs {

// In the header of the superblock's group, between its fence and its bitmaps. The hints of the
// nodes that do not fit stay in each client.
inline constexpr Address kSpaceSummaryAddress = kSuperblockAddress + 264;
inline constexpr size_t kSpaceSummaryBytes =
    kSuperblockAddress + kFirstBitmapOffset - kSpaceSummaryAddress;

// How long a client relies on a hint that a node is full before it checks that hint again.
inline constexpr Duration kFullHintDuration = std::chrono::seconds(10);

class SpaceSummary {
 public:
  explicit SpaceSummary(Channel& channel) : channel_(channel) {}

  // Whether a search of the node has found no free unit. Always false for Table::kStates.
  bool is_full(Table table, NodeId node_id) const { return get_hint(get_full_bit(table), node_id); }
  void set_full(Table table, NodeId node_id, bool value) {
    set_hint(get_full_bit(table), node_id, value);
  }
  // Whether so many inodes are in use that a read of the bitmaps is cheaper than a blind guess.
  bool is_dense(NodeId node_id) const { return get_hint(kDenseBit, node_id); }
  void set_dense(NodeId node_id, bool value) { set_hint(kDenseBit, node_id, value); }

  bool has_changes() const { return std::ranges::max(changed_mask_) != 0; }
  // Stores this client's changes and loads those of the others. Succeeds within kProbeTimeout even
  // if node 0 is unavailable; the changes then stay in this client.
  Task<> synchronize_hints();
  // Does that in the background, if a hint has changed or kFullHintDuration has passed.
  void start_synchronization();

 private:
  static constexpr uint8_t kDenseBit = 8;
  static constexpr uint8_t get_full_bit(Table table) {
    return table == Table::kStates ? 0 : 1 << static_cast<int>(table);
  }
  using StoredHints = std::array<uint8_t, kSpaceSummaryBytes>;

  bool get_hint(uint8_t bit, NodeId node_id) const {
    return (hints_[node_id / 2] >> node_id % 2 * 4 & bit) != 0;
  }
  void set_hint(uint8_t bit, NodeId node_id, bool value);
  Task<> synchronize_until_stored();

  Channel& channel_;
  std::array<uint8_t, kMaxNodeCount / 2> hints_ = {};
  // The bits that have changed and have not been sent.
  StoredHints changed_mask_ = {};
  Deadline next_load_time_;
};

}  // namespace minitx::fs
