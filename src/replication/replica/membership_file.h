// A replica's durable copy of the membership, from which a manager with an old or empty state
// recovers it, and the id of the backup with which the replica has joined the cluster.
#pragma once

#include <memory>

#include "protocol/handshake.h"
#include "storage/mirrored_file.h"

namespace minitx {

// Changes no file. Returns version 0 if the file is missing, damaged or from another cluster.
StatusOr<Membership> read_stored_membership(Disk& disk, ClusterId cluster_id);

class MembershipFile final : private FailureOnlyStorageHandler {
 public:
  using FailureCallback = absl::AnyInvocable<void(Status)>;

  // `scheduler` and `disk` must outlive the file. `on_failure` reports an I/O error.
  MembershipFile(ClusterId cluster_id, Scheduler& scheduler, Disk& disk,
                 FailureCallback on_failure);

  // Returns the result of read_stored_membership.
  StatusOr<Membership> load_membership();
  // The result of read_backup_id. Valid after load_membership.
  uint64_t get_backup_id() const { return backup_id_; }
  // Does not wait for the disk, and does nothing if that version is stored. Precondition: the
  // directory holds no foreign files, because they are renamed before an erasure.
  void store_membership(const Membership& membership);

 private:
  void handle_storage_failure(const Status& failure) override { on_failure_(failure); }

  const ClusterId cluster_id_;
  FailureCallback on_failure_;
  StorageContext context_;
  std::unique_ptr<MirroredFile> file_;
  uint64_t stored_version_ = 0;
  uint64_t backup_id_ = 0;
};

}  // namespace minitx
