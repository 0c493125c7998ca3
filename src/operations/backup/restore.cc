#include "backup/restore.h"

#include <algorithm>
#include <deque>
#include <filesystem>

#include "backup/blocking_writer.h"
#include "backup/free_space.h"
#include "backup/parallel_jobs.h"
#include "backup/replica_initializer.h"
#include "base/errors.h"
#include "config/files.h"
#include "runtime/linux_disk.h"
#include "storage/restore_source.h"
#include "storage/storage.h"

namespace minitx {
namespace {

constexpr uint64_t kCopyBytes = uint64_t{4} << 20;

Status check_empty_directory(const ClusterProcess& process) {
  if (!std::filesystem::exists(process.data_directory) ||
      std::ranges::none_of(std::filesystem::directory_iterator(process.data_directory),
                           [](const auto& entry) { return entry.is_regular_file(); })) {
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition, "the data directory of {} is not empty: {}",
                    process.get_name(), process.data_directory);
}

// An error leaves files that the next restore reports.
Status remove_restored_files(const std::string& directory) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto disk, open_disk(*loop, directory, OpenMode::kExisting));
  return BlockingWriter(*loop, *disk, make_wait_function(*loop)).remove_files();
}

Status copy_plain_file(Disk& source, const std::string& name, BlockingWriter& writer) {
  MINITX_ASSIGN_OR_RETURN(const auto file, source.open_file(name, OpenMode::kExisting));
  const uint64_t size = round_up_to_block(file->get_size());
  AlignedBuffer buffer;
  for (uint64_t offset = 0; offset < size; offset += kCopyBytes) {
    MINITX_RETURN_IF_ERROR(
        file->read_blocking(offset, buffer.reset(std::min(kCopyBytes, size - offset))));
    MINITX_RETURN_IF_ERROR(writer.append_buffer(buffer));
  }
  return {};
}

// The copy verifies the checkpoint, which saves a separate pass over nearly the whole backup.
Status copy_extent_file(Disk& source, const Manifest& manifest, BlockingWriter& writer) {
  writer.begin_file(kExtentFileName);
  MINITX_RETURN_IF_ERROR(
      visit_extent_file(source, manifest, [&](uint64_t file_offset, AlignedBuffer& buffer) {
        writer.set_file_offset(file_offset);
        return writer.append_buffer(buffer);
      }));
  return writer.finish_file();
}

Status copy_directory(Disk& source, const Manifest& manifest, BlockingWriter& writer) {
  MINITX_RETURN_IF_ERROR(copy_extent_file(source, manifest, writer));
  MINITX_ASSIGN_OR_RETURN(std::vector<std::string> names, source.list_files());
  std::erase(names, kExtentFileName);
  // The metadata is copied last, so no cluster accepts an interrupted copy.
  std::stable_partition(names.begin(), names.end(),
                        [](const std::string& name) { return !name.starts_with(kMetadataName); });
  for (const std::string& name : names) {
    writer.begin_file(name);
    MINITX_RETURN_IF_ERROR(copy_plain_file(source, name, writer));
    MINITX_RETURN_IF_ERROR(writer.finish_file());
  }
  return {};
}

// The backup's files may have been replaced since their verification, or during the copy.
// `manifest` is the one with which the extents were verified.
Status check_copy(const Catalog& catalog, NodeId node_id, const Manifest& manifest, Disk& disk) {
  MirroredValue stored;
  MINITX_ASSIGN_OR_RETURN(const Manifest copied_manifest, read_manifest(disk, stored));
  if (encode_manifest(copied_manifest) != encode_manifest(manifest)) {
    return make_error(StatusCode::kCorruption, "the manifest of node {} differs", node_id);
  }
  MINITX_ASSIGN_OR_RETURN(const NodeReport report,
                          inspect_node_disk(disk, InspectionDepth::kWithoutExtents));
  return check_cut(catalog, node_id, report);
}

// Sets `is_written` once it has locked the directory and found it empty.
Status restore_replica(const std::string& backup_directory, const Catalog& catalog,
                       const RestorePlan& plan, ClusterId cluster_id, const ClusterProcess& replica,
                       const ByteCounter& count_bytes, bool& is_written) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto source,
                          open_disk(*loop, get_node_directory(backup_directory, *replica.node_id),
                                    OpenMode::kReadOnly));
  MINITX_ASSIGN_OR_RETURN(const auto disk,
                          open_disk(*loop, replica.data_directory, OpenMode::kCreateIfMissing,
                                    DirectoryOwner::kParent));
  MINITX_RETURN_IF_ERROR(check_empty_directory(replica));
  is_written = true;
  BlockingWriter writer(*loop, *disk, make_wait_function(*loop), count_bytes);
  MirroredValue stored;
  MINITX_ASSIGN_OR_RETURN(const Manifest manifest, read_manifest(*source, stored));
  MINITX_RETURN_IF_ERROR(copy_directory(*source, manifest, writer));
  if (const Status status = check_copy(catalog, *replica.node_id, manifest, *disk); !status.ok()) {
    return make_error(status.code(), "backup_directory={} may have changed during the restore: {}",
                      backup_directory, status.message());
  }
  MINITX_RETURN_IF_ERROR(writer.store_mirrored_value(
      kRestoreSourceName, encode(RestoreSource{cluster_id, plan.backup_id})));
  std::optional<Status> result;
  const ReplicaInitializer initializer(*loop, *disk, {cluster_id, *replica.node_id},
                                       plan.aborted_attempts[*replica.node_id],
                                       [&](const Status& status) { result = status; });
  loop->run_until([&] { return result.has_value(); });
  return *result;
}

}  // namespace

Status check_restore_target(const Catalog& catalog, const ClusterConfig& config,
                            std::span<const ClusterProcess> processes) {
  if (config.cluster_id == catalog.cluster_id) {
    return make_error(StatusCode::kInvalidArgument,
                      "the target is the cluster that was backed up: cluster_id={:016x}; create a "
                      "new one with `minitx init`, so that old clients are refused",
                      config.cluster_id);
  }
  if (config.nodes.size() != catalog.nodes.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "the target has node_count={}, but the backup has node_count={}",
                      config.nodes.size(), catalog.nodes.size());
  }
  // A host that misses the restore has nothing but cluster.toml to learn that from.
  if (config.restored_node_count != catalog.nodes.size()) {
    return make_error(StatusCode::kInvalidArgument,
                      "the target has restored_node_count={}, but the backup has node_count={}; "
                      "create it with `minitx init --for-restore`",
                      config.restored_node_count, catalog.nodes.size());
  }
  for (NodeId node_id = 0; node_id < config.nodes.size(); ++node_id) {
    if (config.nodes[node_id].size_bytes < catalog.nodes[node_id].size_bytes) {
      return make_error(StatusCode::kInvalidArgument,
                        "node {} of the target has size_bytes={}, but the backup has size_bytes={}",
                        node_id, config.nodes[node_id].size_bytes,
                        catalog.nodes[node_id].size_bytes);
    }
  }
  for (const ClusterProcess& process : processes) {
    MINITX_RETURN_IF_ERROR(check_empty_directory(process));
  }
  return {};
}

Status add_missing_backup_id(const ClusterConfig& config, const ClusterProcess& replica) {
  if (*replica.node_id >= config.restored_node_count ||
      !std::filesystem::exists(replica.data_directory)) {
    return {};
  }
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto disk, open_disk(*loop, replica.data_directory,
                                                     OpenMode::kExisting, DirectoryOwner::kParent));
  MINITX_ASSIGN_OR_RETURN(const uint64_t backup_id, read_backup_id(*disk, config.cluster_id));
  // The replica itself reports a directory that it cannot use.
  const StatusOr<ReplicaMetadata> metadata = read_metadata(*disk);
  if (backup_id != 0 || !metadata.ok() || metadata->cluster_id != config.cluster_id ||
      metadata->promised_ballot != 0 || !metadata->replica_state.empty()) {
    return {};
  }
  const StatusOr<NodeReport> report = inspect_node_disk(*disk, InspectionDepth::kWithoutExtents);
  if (!report.ok() || report->storage.last_lsn == 0) return {};
  return BlockingWriter(*loop, *disk, make_wait_function(*loop))
      .store_mirrored_value(
          kRestoreSourceName,
          encode(RestoreSource{config.cluster_id, report->failure_log_checksum | 1}));
}

Status restore_replicas(const std::string& backup_directory, const Catalog& catalog,
                        const RestorePlan& plan, ClusterId cluster_id,
                        std::span<const ClusterProcess> replicas,
                        const ProgressCallbacks& progress) {
  std::vector<SpaceDemand> demands;
  for (const ClusterProcess& replica : replicas) {
    demands.push_back({replica.data_directory,
                       sum_file_sizes(get_node_directory(backup_directory, *replica.node_id))});
  }
  MINITX_RETURN_IF_ERROR(check_free_space(demands));
  std::deque<bool> is_written(replicas.size());
  Status status = run_parallel_jobs(
      replicas.size(), progress, [&](size_t index, const ByteCounter& count_bytes) {
        return restore_replica(backup_directory, catalog, plan, cluster_id, replicas[index],
                               count_bytes, is_written[index]);
      });
  for (size_t index = 0; index < replicas.size() && !status.ok(); ++index) {
    if (is_written[index]) std::ignore = remove_restored_files(replicas[index].data_directory);
  }
  return status;
}

}  // namespace minitx
