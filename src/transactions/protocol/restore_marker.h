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

inline bool is_restore_marker(const FailureEntry& entry) {
  return entry.node_id == kMarkerNodeId && entry.primary_address.starts_with(kRestoreLabel);
}

// Returns whether `server_entries` lacks a restore marker of `client_entries`, and has another of
// the same cluster. Both lists follow the common start of the two logs.
inline bool is_repeated_restore(std::span<const FailureEntry> client_entries,
                                std::span<const FailureEntry> server_entries) {
  return std::ranges::any_of(client_entries, [&](const FailureEntry& marker) {
    if (!is_restore_marker(marker)) return false;
    const std::string_view name = marker.primary_address;
    const auto has_marker = [&](std::string_view prefix) {
      return std::ranges::any_of(server_entries, [&](const FailureEntry& entry) {
        return is_restore_marker(entry) && entry.primary_address.starts_with(prefix);
      });
    };
    return has_marker(name.substr(0, name.rfind('-'))) && !has_marker(name);
  });
}

}  // namespace minitx
