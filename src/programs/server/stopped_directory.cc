#include "server/stopped_directory.h"

#include "base/errors.h"
#include "runtime/linux_disk.h"
#include "storage/storage.h"

namespace minitx {

StatusOr<MembershipRecord> read_directory_record(const std::string& directory, ClusterId cluster_id,
                                                 NodeId node_id) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto disk, open_disk(*loop, directory, OpenMode::kReadOnly));
  MINITX_ASSIGN_OR_RETURN(const ReplicaMetadata metadata, read_metadata(*disk));
  if (metadata.cluster_id != cluster_id || metadata.node_id != node_id) {
    return make_error(StatusCode::kInvalidArgument,
                      "the directory holds another node: directory={} cluster_id={:016x} "
                      "node_id={} expected_cluster_id={:016x} expected_node_id={}",
                      directory, metadata.cluster_id, metadata.node_id, cluster_id, node_id);
  }
  return read_membership_record(*disk, cluster_id);
}

Status release_stopped_directory(const std::string& directory, const DirectoryRelease& release) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(
      const auto disk, open_disk(*loop, directory, OpenMode::kExisting, DirectoryOwner::kParent));
  std::optional<Status> result;
  release_directory(*loop, *disk, release, [&](Status status) { result = std::move(status); });
  loop->run_until([&] { return result.has_value(); });
  return *result;
}

}  // namespace minitx
