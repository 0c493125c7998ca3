// The last step of a restore: turns a copy of a backup's node directory into a replica.
#pragma once

#include <vector>

#include "protocol/transaction_messages.h"
#include "storage/storage.h"

namespace minitx {

// Logs the abort of each of `aborted_attempts`, and then replaces the metadata. Until then the
// directory has the id of the old cluster, so the new one does not accept it.
class ReplicaInitializer final : private FailureOnlyStorageHandler {
 public:
  // Starts at once. `on_done` runs once, and must not destroy the initializer.
  ReplicaInitializer(Scheduler& scheduler, Disk& disk, ReplicaMetadata metadata,
                     std::vector<AttemptId> aborted_attempts, StorageCallback on_done);

 private:
  void append_aborts();
  void handle_storage_progress() override;
  void handle_storage_failure(const Status& failure) override { report_result(failure); }
  void report_result(const Status& status);

  const ReplicaMetadata metadata_;
  const std::vector<AttemptId> aborted_attempts_;
  StorageCallback on_done_;
  bool is_awaiting_sync_ = false;
  Storage storage_;
};

}  // namespace minitx
