// Decides when a follower may erase its old data, because a copy does not fit beside it.
#pragma once

#include <memory>

#include "replica/local_copy.h"

namespace minitx {

// Waits for the disk to get space, and then reads the primary's whole checkpoint: damage there
// could prevent the copy that must follow the erasure.
class DiscardCheck {
 public:
  // `copy` is the primary's. The references must outlive the check.
  DiscardCheck(const ReplicaOptions& options, Scheduler& scheduler, LocalCopy& copy);

  bool is_checkpoint_verified() const { return is_checkpoint_verified_; }
  // The follower's old data has no record after this LSN.
  Lsn get_lsn() const { return lsn_; }

 private:
  void schedule_verification();
  void read_piece();

  const ReplicaOptions& options_;
  LocalCopy& copy_;
  const Lsn lsn_;
  std::unique_ptr<CheckpointExport> checkpoint_;
  bool is_checkpoint_verified_ = false;
  Timer timer_;
};

}  // namespace minitx
