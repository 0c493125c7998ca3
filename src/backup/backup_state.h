// Computes the bytes that a cluster restored from a backup would serve, without starting one.
#pragma once

#include <memory>
#include <vector>

#include "backup/restore_plan.h"
#include "node/node_state.h"

namespace minitx {

// A node's copy alone is not part of a consistent state: it lacks the updates whose votes are open
// at the cut, and can hold updates that a failure before the cut has lost.
class BackupState {
 public:
  // `images` has one empty image per node. The arguments must outlive this object.
  BackupState(const Catalog& catalog, const std::vector<Image*>& images);

  // Verifies the node's copy and replays it into its image. Blocks. Calls for different nodes may
  // run concurrently.
  Status load_node(NodeId node_id, Disk& disk);
  // Does what the recovery of all nodes would. Precondition: every node is loaded.
  Status recover_images();

 private:
  bool has_lost_point(const DependencyVector& vector) const;
  void undo_lost_commits(NodeState& state) const;
  // Returns the votes of all participants if the attempt commits.
  std::optional<std::vector<VoteSummary>> find_commit_votes(const AttemptId& attempt_id,
                                                            const ParticipantList& participants,
                                                            const RestorePlan& plan) const;

  const Catalog& catalog_;
  std::vector<std::unique_ptr<NodeState>> states_;
  NodeReports reports_;
};

}  // namespace minitx
