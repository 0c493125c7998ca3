#include "server/stopped_directory.h"

#include <algorithm>
#include <filesystem>

#include "base/errors.h"
#include "config/address.h"
#include "runtime/linux_disk.h"
#include "server/local_addresses.h"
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

Status check_source_directory(const std::string& directory, const ClusterConfig& config) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto disk, open_disk(*loop, directory, OpenMode::kReadOnly));
  MINITX_ASSIGN_OR_RETURN(const ReplicaMetadata metadata, read_metadata(*disk));
  if (metadata.cluster_id != config.cluster_id) {
    return make_error(StatusCode::kInvalidArgument,
                      "the directory belongs to another cluster: directory={} cluster_id={:016x} "
                      "expected_cluster_id={:016x}",
                      directory, metadata.cluster_id, config.cluster_id);
  }
  MINITX_ASSIGN_OR_RETURN(const MembershipRecord record,
                          read_membership_record(*disk, metadata.cluster_id));
  if (record.is_released || metadata.node_id >= record.membership.nodes.size()) return {};
  const std::vector<ReplicaConfig>& replicas = record.membership.nodes[metadata.node_id].replicas;
  // Releases up to 0.4.0 store no address of the directory.
  const auto source = record.address.empty() && replicas.size() == 1
                          ? replicas.begin()
                          : std::ranges::find(replicas, record.address, &ReplicaConfig::address);
  if (source == replicas.end()) return {};
  MINITX_ASSIGN_OR_RETURN(const HostAndPort address, split_address(source->address));
  const auto is_directory = [&](const std::string& path) {
    std::error_code error;
    return std::filesystem::equivalent(path, directory, error);
  };
  std::string source_directory =
      record.data_directory.empty() ? source->data_directory : record.data_directory;
  // A directory that its replica has left for a copy still has the path of its own last start.
  if (metadata.node_id < config.nodes.size()) {
    for (const ReplicaConfig& replica : config.nodes[metadata.node_id].replicas) {
      if (replica.address == source->address && !is_directory(replica.data_directory))
        source_directory = replica.data_directory;
    }
  }
  // An empty source path proves nothing: its disk may be unmounted, or the directory may have
  // moved.
  if (is_local_host(address.host) && is_directory(source_directory)) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the directory may be a copy, whose source could still serve: directory={} "
                    "source_directory={} source_address={}. Release the source on its host. If "
                    "the source itself is now here, or no longer exists, add --source-gone",
                    directory, source_directory, source->address);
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
