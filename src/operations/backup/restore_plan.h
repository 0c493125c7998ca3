// Decides which of the votes that are open at a backup's cut a restore must abort.
//
// The restored nodes commit an attempt if all its votes are in the backup (S4). Its client may have
// revoked it after the cut, however, so the restore first logs the aborts that the cut omits.
#pragma once

#include <map>
#include <set>

#include "backup/verification.h"

namespace minitx {

using NodeReports = std::map<NodeId, NodeReport>;

struct RestorePlan {
  // By node id.
  std::vector<std::vector<AttemptId>> aborted_attempts;
  // The backup has all votes of these attempts, but not their outcome. A restore refuses it then.
  std::set<AttemptId> undecided_attempts;
  uint64_t backup_id = 0;
};

// Returns whether plan_restore needs the report of every node in order to restore `reports`.
bool requires_all_reports(const Catalog& catalog, const NodeReports& reports);

// Plans the restore of the nodes in `reports`. Every host gets the same plan for a node.
// Preconditions: the reports passed check_cut; they are complete if requires_all_reports.
RestorePlan plan_restore(const Catalog& catalog, const NodeReports& reports);

}  // namespace minitx
