// A replica's durable copy of the membership, from which a manager with an old or empty state
// recovers it, the address to which its data directory belongs, and the id of the backup with which
// the replica has joined the cluster.
#pragma once

#include <memory>

#include "control/generation.h"
#include "protocol/handshake.h"
#include "storage/mirrored_file.h"

namespace minitx {

// The payload of the mirrored file kMembershipName.
struct MembershipRecord {
  ClusterId cluster_id = 0;
  Membership membership;
  // Empty until a replica of a release after 0.4.0 starts on the directory.
  std::string address;
  // `minitx release` has set `address`, and no replica has started on the directory since.
  bool is_released = false;
  DirectoryGenerations generations;
  // The path at which a replica has last started on the directory. Empty up to release 0.5.0.
  std::string data_directory;
  MINITX_FIELDS(cluster_id, membership, address, is_released, generations, data_directory)
};

// These functions return no address and membership version 0 if the file is missing, damaged or
// from another cluster.
MembershipRecord decode_membership_record(ClusterId cluster_id, const MirroredValue& value);
StatusOr<MembershipRecord> read_membership_record(Disk& disk, ClusterId cluster_id);
StatusOr<Membership> read_stored_membership(Disk& disk, ClusterId cluster_id);

class MembershipFile final : private FailureOnlyStorageHandler {
 public:
  using FailureCallback = absl::AnyInvocable<void(Status)>;

  // `scheduler` and `disk` must outlive the file. `on_failure` reports an I/O error.
  MembershipFile(ClusterId cluster_id, std::string address, Scheduler& scheduler, Disk& disk,
                 FailureCallback on_failure);

  StatusOr<MembershipRecord> load_record();
  // The result of read_backup_id. Valid after load_record.
  uint64_t get_backup_id() const { return backup_id_; }
  // The latest DirectoryGenerations::served, which the next store_membership must get.
  const std::vector<uint64_t>& get_served_generations() const { return served_generations_; }
  void raise_served_generations(std::span<const uint64_t> generations) {
    merge_served_generations(generations, served_generations_);
  }
  // Stores the address, `membership` and `generations`, unless the file has them. Runs `on_synced`
  // once they are durable, possibly inside this call, or never if the process lacks a descriptor.
  // Precondition: the directory holds no foreign files, because they are renamed before an erasure.
  void store_membership(const Membership& membership, const DirectoryGenerations& generations,
                        Task on_synced);
  // Runs `on_synced` once both copies are durable, possibly inside this call.
  void rewrite_removed_copies(Task on_synced);
  // Likewise, but reads the copies first, and also rewrites one that lacks the latest value.
  void rewrite_invalid_copies(Task on_synced);

 private:
  void handle_storage_failure(const Status& failure) override { on_failure_(failure); }
  void schedule_file_check();

  const ClusterId cluster_id_;
  const std::string address_;
  FailureCallback on_failure_;
  StorageContext context_;
  std::unique_ptr<MirroredFile> file_;
  Bytes payload_;  // The latest value of file_.
  Timer file_check_timer_{context_.scheduler};
  // Empty until the file has address_ and the path of the directory.
  std::optional<uint64_t> stored_version_;
  DirectoryGenerations stored_generations_;
  std::vector<uint64_t> served_generations_;
  uint64_t backup_id_ = 0;
};

}  // namespace minitx
