// The failure entry that records the start of a cluster from a backup.
#pragma once

#include <algorithm>

#include "base/errors.h"
#include "protocol/handshake.h"

namespace minitx {

inline constexpr std::string_view kRestoreLabel = "restore-";

// A failure log also has the markers of the clusters from which it descends.
inline std::string make_restore_prefix(ClusterId cluster_id) {
  return fmt::format("{}{:016x}-", kRestoreLabel, cluster_id);
}

// The end_lsn holds `backup_id`. The random `nonce` tells two restores with one cluster id apart.
inline FailureEntry make_restore_marker(ClusterId cluster_id, uint64_t backup_id, uint64_t nonce) {
  return {.node_id = kMarkerNodeId,
          .end_lsn = backup_id,
          .primary_address = fmt::format("{}{:016x}", make_restore_prefix(cluster_id), nonce)};
}

// Returns the backup id of each restore marker of `cluster_id` in `entries`. One log has several
// only if a manager lost its state before every replica had the first.
inline std::vector<uint64_t> list_backup_ids(ClusterId cluster_id,
                                             std::span<const FailureEntry> entries) {
  const std::string prefix = make_restore_prefix(cluster_id);
  std::vector<uint64_t> backup_ids;
  for (const FailureEntry& entry : entries) {
    if (entry.node_id == kMarkerNodeId && entry.primary_address.starts_with(prefix)) {
      backup_ids.push_back(entry.end_lsn);
    }
  }
  return backup_ids;
}

// Returns whether both lists, which are disjoint, have a restore marker of the same cluster.
inline bool is_repeated_restore(std::span<const FailureEntry> known_entries,
                                std::span<const FailureEntry> new_entries) {
  return std::ranges::any_of(new_entries, [&](const FailureEntry& entry) {
    if (entry.node_id != kMarkerNodeId || !entry.primary_address.starts_with(kRestoreLabel))
      return false;
    const std::string prefix = entry.primary_address.substr(0, entry.primary_address.rfind('-'));
    return std::ranges::any_of(known_entries, [&](const FailureEntry& known) {
      return known.node_id == kMarkerNodeId && known.primary_address.starts_with(prefix);
    });
  });
}

}  // namespace minitx
