#include "replica/membership_file.h"

#include "base/errors.h"
#include "storage/restore_source.h"
#include "storage/storage.h"

namespace minitx {
namespace {

struct StoredMembership {
  ClusterId cluster_id = 0;
  Membership membership;
  MINITX_FIELDS(cluster_id, membership)
};

Membership decode_membership(ClusterId cluster_id, const MirroredValue& value) {
  std::optional<StoredMembership> stored = decode<StoredMembership>(value.payload);
  return stored && stored->cluster_id == cluster_id ? std::move(stored->membership) : Membership{};
}

}  // namespace

StatusOr<Membership> read_stored_membership(Disk& disk, ClusterId cluster_id) {
  MINITX_ASSIGN_OR_RETURN(const MirroredValue value,
                          read_value_to_overwrite(disk, kMembershipName));
  return decode_membership(cluster_id, value);
}

MembershipFile::MembershipFile(ClusterId cluster_id, Scheduler& scheduler, Disk& disk,
                               FailureCallback on_failure)
    : cluster_id_(cluster_id),
      on_failure_(std::move(on_failure)),
      context_{StorageOptions{}, disk, scheduler, *this} {}

StatusOr<Membership> MembershipFile::load_membership() {
  MINITX_ASSIGN_OR_RETURN(backup_id_, read_backup_id(context_.disk, cluster_id_));
  return read_stored_membership(context_.disk, cluster_id_);
}

void MembershipFile::store_membership(const Membership& membership) {
  if (membership.version <= stored_version_) return;
  if (!file_) {
    const StatusOr<MirroredValue> value = read_value_to_overwrite(context_.disk, kMembershipName);
    // After a lack of descriptors, the next call tries again.
    if (value.status().code() == StatusCode::kResourceExhausted) return;
    if (!value.ok()) return on_failure_(value.status());
    file_ = std::make_unique<MirroredFile>(context_, kMembershipName, *value);
    stored_version_ = decode_membership(cluster_id_, *value).version;
    if (membership.version <= stored_version_) return;
  }
  stored_version_ = membership.version;
  file_->store(encode(StoredMembership{cluster_id_, membership}));
}

}  // namespace minitx
