// Takes each move of the membership through its steps; see control/replica_moves.h. The steps of
// all nodes that are due together become one version of the membership.
#pragma once

#include <map>

#include "manager/replica_directory.h"

namespace minitx {

class MoveController {
 public:
  // The references must outlive the controller.
  MoveController(const ManagerOptions& options, Scheduler& scheduler, StateKeeper& keeper,
                 ReplicaDirectory& replicas);

  // Call after each stored change of the membership.
  void schedule_steps();
  std::vector<MoveStatus> get_move_statuses() const;

 private:
  // The last change of a learner's copied_bytes or synced_lsn.
  struct CopyProgress {
    std::pair<uint64_t, Lsn> position;
    TimePoint time;
  };

  void run_steps();
  // Applies the next step of `move` to `membership`, and returns its name, or nullptr if none is
  // due.
  const char* run_step(const ReplicaMove& move, Membership& membership);
  bool has_copy_timed_out(const ReplicaMove& move);
  bool can_pair(const ReplicaMove& move, const NodeStatus& node) const;
  bool can_swap(const ReplicaMove& move, const NodeStatus& node) const;
  // Returns whether a majority of the replicas from before the swap has synced the membership.
  // Every election among those then knows the step, even if the managers have lost their state.
  bool is_step_synced(const ReplicaMove& move, const NodeStatus& node) const;

  const ManagerOptions& options_;
  Scheduler& scheduler_;
  StateKeeper& keeper_;
  ReplicaDirectory& replicas_;
  // By the destination's address.
  std::map<std::string, CopyProgress> copy_progress_;
  Timer timer_;
};

}  // namespace minitx
