// Offline verification of data directories and backups. These functions block.
#pragma once

#include <functional>

#include "backup/catalog.h"
#include "storage/directory_inspection.h"

namespace minitx {

struct NodeReport {
  DirectoryReport storage;
  // The state after the last record.
  uint64_t image_bytes = 0;
  FailureEpoch failure_epoch = 0;
  uint64_t open_vote_count = 0;
};

// Verifies every checksum, and replays the log without keeping the image. Fails with
// kFailedPrecondition if a running replica has locked `data_directory`.
StatusOr<NodeReport> inspect_node_directory(const std::string& data_directory);

// Inspects the copies of `node_ids`, several at a time, and checks that each ends at the catalog's
// cut. Calls `on_verified`, one call at a time, for each intact node.
Status verify_backup(const std::string& backup_directory, const Catalog& catalog,
                     const std::vector<NodeId>& node_ids,
                     const std::function<void(NodeId, const NodeReport&)>& on_verified);

}  // namespace minitx
