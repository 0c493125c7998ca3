#include "replica/directory_release.h"

#include "base/errors.h"
#include "base/safety_rules.h"
#include "control/former_addresses.h"
#include "replica/offline_writer.h"

namespace minitx {
namespace {

Status apply_release(const DirectoryRelease& release, NodeId node_id, MembershipRecord& record) {
  const std::string& address = release.destination.address;
  if (record.is_released && address != record.address &&
      release.corrected_address != record.address) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the directory is already released to {0}. If a copy has started there, "
                      "release that copy instead; otherwise pass --from {0}",
                      record.address);
  }
  if (!record.is_released && address == record.address) {
    return make_error(StatusCode::kInvalidArgument,
                      "the directory already belongs to that address: address={}", address);
  }
  Membership& membership = record.membership;
  if (membership.version == 0) membership = release.default_membership;
  if (node_id < membership.nodes.size() && membership.nodes[node_id].replicas.size() == 1) {
    ReplicaConfig& replica = membership.nodes[node_id].replicas.front();
    if (!record.is_released || replica.address != address) {
      MINITX_RETURN_IF_ERROR(check_unused_address(address, membership));
      move_replica(node_id, 0, {address, replica.data_directory, replica.zone}, membership);
    }
    if (!release.destination.data_directory.empty()) replica = release.destination;
    ++membership.version;
  }
  record.address = address;
  record.is_released = true;
  return {};
}

Status start_release(StorageContext& context, const DirectoryRelease& release,
                     std::optional<MirroredFile>& file) {
  MINITX_ASSIGN_OR_RETURN(const ReplicaMetadata metadata, read_metadata(context.disk));
  MINITX_ASSIGN_OR_RETURN(const MirroredValue value,
                          read_value_to_overwrite(context.disk, kMembershipName));
  MembershipRecord record = decode_membership_record(metadata.cluster_id, value);
  MINITX_RETURN_IF_ERROR(apply_release(release, metadata.node_id, record));
  file.emplace(context, kMembershipName, value).store(encode(record));
  return {};
}

class DirectoryReleaser final : public OfflineWriter {
 public:
  DirectoryReleaser(Scheduler& scheduler, Disk& disk, DirectoryRelease release,
                    DiskCallback callback)
      : OfflineWriter(scheduler, std::move(callback)),
        context_{StorageOptions{}, disk, scheduler, *this},
        release_(std::move(release)) {}

 private:
  void start_writes() override {
    if (const Status status = start_release(context_, release_, file_); !status.ok()) {
      return finish_writes(status);
    }
    file_->wait_until_durable([this] { finish_writes({}); });
  }

  StorageContext context_;
  const DirectoryRelease release_;
  std::optional<MirroredFile> file_;
};

}  // namespace

void release_directory(Scheduler& scheduler, Disk& disk, const DirectoryRelease& release,
                       DiskCallback callback) {
  OfflineWriter::run_writer(
      std::make_unique<DirectoryReleaser>(scheduler, disk, release, std::move(callback)));
}

Status check_directory_address(const MembershipRecord& record, const std::string& address,
                               const std::string& directory) {
  if (record.address.empty() || record.address == address ||
      !is_rule_enabled(SafetyRule::kDirectoryAddress)) {
    return {};
  }
  return make_error(record.is_released ? StatusCode::kInvalidArgument : StatusCode::kNotFound,
                    "the data directory {}: directory={} directory_address={} address={}",
                    record.is_released
                        ? "has been released to another address"
                        : "belongs to another address, and moves only after `minitx release`",
                    directory, record.address, address);
}

}  // namespace minitx
