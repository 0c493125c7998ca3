// Decides when a node's preferred replica becomes the primary again. A replica that works only as a
// follower wins each failback and soon loses the role, so failbacks in a row back off.
#pragma once

#include "control/replica_status.h"
#include "manager/manager_options.h"

namespace minitx {

class FailbackPolicy {
 public:
  // `on_due` runs when the delay of a failback has ended. The references must outlive the policy.
  FailbackPolicy(const ManagerOptions& options, Scheduler& scheduler, Task on_due);

  // Call while a failback is possible. Returns whether it has been for the whole delay.
  bool continue_delay();
  void cancel_delay();
  // The failback has started the election of `ballot`.
  void record_failback(Ballot ballot);
  // Call with each report of the preferred replica. `ballot` is the node's stored ballot.
  void record_preferred_replica(const ReplicaStatus& status, Ballot ballot);
  // Returns whether the election of `ballot` waits longer for the preferred replica. One that
  // always answers late would otherwise cause failbacks without end.
  bool awaits_preferred_replica(Ballot ballot) const {
    return failback_count_ > 1 && ballot == failback_ballot_;
  }

 private:
  const ManagerOptions& options_;
  Scheduler& scheduler_;
  Task on_due_;
  // The number of failbacks in a row, and the ballot and the time of the last one.
  uint32_t failback_count_ = 0;
  Ballot failback_ballot_ = 0;
  TimePoint failback_time_;
  bool is_due_ = false;
  Timer delay_timer_;
};

}  // namespace minitx
