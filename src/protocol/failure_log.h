// The cluster-wide, append-only list of restarts and failovers. It tells which points are lost,
// and where each node's primary is.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/lsn.h"
#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

// The node_id of an entry that concerns no node and only advances the failure epoch.
inline constexpr NodeId kMarkerNodeId = ~NodeId{0};

// The primary of `ballot` took over `node_id`, whose points in (end_lsn, make_lsn(ballot, 0)) are
// lost. Every start of a primary has an entry, the first one included.
struct FailureEntry {
  NodeId node_id = 0;
  Ballot ballot = 0;
  // The last record of the surviving log that does not start a ballot, or 0. It is persisted.
  Lsn end_lsn = 0;
  std::string primary_address;
  // Covers this entry and all earlier ones.
  uint64_t chain_hash = 0;
  MINITX_FIELDS(node_id, ballot, end_lsn, primary_address, chain_hash)
};

class FailureLog {
 public:
  FailureEpoch get_epoch() const { return static_cast<FailureEpoch>(entries_.size()); }
  // Returns the entries after the first `epoch` ones. Precondition: epoch <= get_epoch().
  std::span<const FailureEntry> get_entries_after(FailureEpoch epoch) const {
    return std::span(entries_).subspan(epoch);
  }
  // Returns the hash of the first `epoch` entries. Precondition: epoch <= get_epoch().
  uint64_t get_chain_hash(FailureEpoch epoch) const {
    return epoch == 0 ? 0 : entries_[epoch - 1].chain_hash;
  }
  // Returns the newest entry of `node_id`, or nullptr. Appending invalidates the pointer.
  const FailureEntry* find_latest_entry(NodeId node_id) const;
  // Returns the epoch that `entry`, an element of this log, has started.
  FailureEpoch get_entry_epoch(const FailureEntry& entry) const {
    return static_cast<FailureEpoch>(&entry - entries_.data()) + 1;
  }
  bool is_lost(NodeId node_id, Lsn lsn) const;

  // Sets the entry's chain_hash and appends it. Only the manager creates entries.
  void append_entry(FailureEntry entry);

  // Checks `entries`, which follow the first `start_epoch` entries of another copy, and returns
  // those that this copy lacks. Fails with kCorruption if the copies diverge or an entry is
  // invalid, and with kFailedPrecondition if start_epoch > get_epoch().
  StatusOr<std::span<const FailureEntry>> find_missing_entries(
      FailureEpoch start_epoch, std::span<const FailureEntry> entries) const;
  // Appends the result of find_missing_entries.
  Status merge_entries(FailureEpoch start_epoch, std::span<const FailureEntry> entries);

 private:
  std::vector<FailureEntry> entries_;
  // For each node, the indexes of its entries, in ballot order.
  std::vector<std::vector<uint32_t>> entry_indexes_;
};

}  // namespace minitx
