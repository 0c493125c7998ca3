// Offline verification of data directories and backups. These functions block.
#pragma once

#include <functional>

#include "backup/catalog.h"
#include "protocol/restore_marker.h"
#include "storage/directory_inspection.h"

namespace minitx {

struct VoteReport {
  AttemptId attempt_id;
  Lsn lsn = 0;
  size_t participant_count = 0;
};

struct NodeReport {
  DirectoryReport storage;
  // The state after the last record.
  uint64_t image_bytes = 0;
  FailureEpoch failure_epoch = 0;
  // In the order of their attempt ids.
  std::vector<VoteReport> open_votes;
  // Records of other nodes that belong to committed updates, as far as this node's tables name
  // them.
  std::vector<Point> committed_points;
  // The failure log lacks the entry of the last record's ballot.
  bool ends_in_failover = false;
  std::vector<FailureEntry> restore_markers;
  uint64_t failure_log_checksum = 0;
};

// Verifies every checksum, and replays the log without keeping the image.
StatusOr<NodeReport> inspect_node_disk(Disk& disk, InspectionDepth depth = InspectionDepth::kFull);
// Likewise. Fails with kFailedPrecondition if a running replica has locked `data_directory`.
StatusOr<NodeReport> inspect_node_directory(const std::string& data_directory,
                                            InspectionDepth depth = InspectionDepth::kFull);

// Fails with kCorruption unless the copy ends at the catalog's cut, with the votes that it lists.
Status check_cut(const Catalog& catalog, NodeId node_id, const NodeReport& report);

// Inspects the copies of `node_ids`, several at a time, and checks that each ends at the catalog's
// cut. Calls `on_verified`, one call at a time, for each intact node.
Status verify_backup(const std::string& backup_directory, const Catalog& catalog,
                     const std::vector<NodeId>& node_ids, InspectionDepth depth,
                     const std::function<void(NodeId, const NodeReport&)>& on_verified);

}  // namespace minitx
