#include "replica/membership_file.h"

#include "base/errors.h"
#include "control/legacy_membership.h"
#include "storage/restore_source.h"
#include "storage/storage.h"

namespace minitx {
namespace {

// The payload of the releases up to 0.4.0.
struct LegacyRecord {
  ClusterId cluster_id = 0;
  LegacyMembership membership;
  MINITX_FIELDS(cluster_id, membership)
};

// The payload of release 0.5.0.
struct RecordWithoutGenerations {
  ClusterId cluster_id = 0;
  Membership membership;
  std::string address;
  bool is_released = false;
  MINITX_FIELDS(cluster_id, membership, address, is_released)
};

}  // namespace

MembershipRecord decode_membership_record(ClusterId cluster_id, const MirroredValue& value) {
  std::optional<MembershipRecord> record = decode<MembershipRecord>(value.payload);
  if (const auto old = decode<RecordWithoutGenerations>(value.payload)) {
    record = {old->cluster_id, old->membership, old->address, old->is_released};
  }
  if (const auto legacy = decode<LegacyRecord>(value.payload)) {
    record = {legacy->cluster_id, migrate_membership(legacy->membership)};
  }
  return record && record->cluster_id == cluster_id ? *std::move(record)
                                                    : MembershipRecord{cluster_id};
}

StatusOr<MembershipRecord> read_membership_record(Disk& disk, ClusterId cluster_id) {
  MINITX_ASSIGN_OR_RETURN(const MirroredValue value,
                          read_value_to_overwrite(disk, kMembershipName));
  return decode_membership_record(cluster_id, value);
}

StatusOr<Membership> read_stored_membership(Disk& disk, ClusterId cluster_id) {
  MINITX_ASSIGN_OR_RETURN(MembershipRecord record, read_membership_record(disk, cluster_id));
  return std::move(record.membership);
}

MembershipFile::MembershipFile(ClusterId cluster_id, std::string address, Scheduler& scheduler,
                               Disk& disk, FailureCallback on_failure)
    : cluster_id_(cluster_id),
      address_(std::move(address)),
      on_failure_(std::move(on_failure)),
      context_{StorageOptions{}, disk, scheduler, *this} {}

StatusOr<MembershipRecord> MembershipFile::load_record() {
  MINITX_ASSIGN_OR_RETURN(backup_id_, read_backup_id(context_.disk, cluster_id_));
  return read_membership_record(context_.disk, cluster_id_);
}

void MembershipFile::store_membership(const Membership& membership,
                                      const DirectoryGenerations& generations, Task on_synced) {
  if (!file_) {
    const StatusOr<MirroredValue> value = read_value_to_overwrite(context_.disk, kMembershipName);
    // After a lack of descriptors, the next call tries again.
    if (value.status().code() == StatusCode::kResourceExhausted) return;
    if (!value.ok()) return on_failure_(value.status());
    file_ = std::make_unique<MirroredFile>(context_, kMembershipName, *value);
    payload_ = value->payload;
    schedule_file_check();
    const MembershipRecord record = decode_membership_record(cluster_id_, *value);
    if (record.address == address_ && !record.is_released &&
        record.data_directory == context_.disk.get_directory()) {
      stored_version_ = record.membership.version;
      stored_generations_ = record.generations;
    }
  }
  if (!stored_version_ || membership.version > *stored_version_ ||
      generations != stored_generations_) {
    stored_version_ = membership.version;
    stored_generations_ = generations;
    payload_ = encode(MembershipRecord{cluster_id_, membership, address_, /*is_released=*/false,
                                       generations, context_.disk.get_directory()});
    file_->store(payload_);
  }
  file_->wait_until_durable(std::move(on_synced));
}

void MembershipFile::rewrite_removed_copies(Task on_synced) {
  if (!file_) return on_synced();
  file_->wait_until_durable([this, on_synced = std::move(on_synced)]() mutable {
    if (file_->has_removed_copy()) file_->store(payload_);
    file_->wait_until_durable(std::move(on_synced));
  });
}

void MembershipFile::rewrite_invalid_copies(Task on_synced) {
  if (!file_) return on_synced();
  file_->verify_copies([this, on_synced = std::move(on_synced)]() mutable {
    rewrite_removed_copies(std::move(on_synced));
  });
}

void MembershipFile::schedule_file_check() {
  file_check_timer_.start_after(context_.options.scrub_interval, [this] {
    rewrite_removed_copies([this] { schedule_file_check(); });
  });
}

}  // namespace minitx
