// Online backup of one consistent cut of a cluster. docs/backup.md explains the protocol.
#pragma once

#include <functional>

#include "backup/catalog.h"

namespace minitx {

struct BackupProgress {
  size_t node_count = 0;
  // Includes the shares of partly copied nodes.
  double copied_node_count = 0;
  uint64_t received_bytes = 0;
};

struct BackupOptions {
  // Must be empty or missing.
  std::string output_directory;
  // The number of checkpoints that are copied at a time.
  size_t parallel_node_count = 8;
  // 0 for no limit.
  uint64_t max_bytes_per_second = 0;
  // The backup fails when no primary of some node has answered for this long.
  Duration timeout = std::chrono::seconds(60);
  // Called about once a second.
  std::function<void(const BackupProgress&)> report_progress = [](const BackupProgress&) {};
};

// Copies every node, and returns the catalog without saving it. Blocks.
StatusOr<Catalog> copy_cluster(const ClusterConfig& config, const BackupOptions& options);

}  // namespace minitx
