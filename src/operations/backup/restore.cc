#include "backup/restore.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <mutex>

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

// Copies the files of one directory.
class DirectoryCopier final : private FailureOnlyStorageHandler {
 public:
  DirectoryCopier(EventLoop& loop, Disk& disk)
      : loop_(loop), context_{{}, disk, loop, *this}, queue_(context_) {}

  // The metadata is copied last, so no cluster accepts an interrupted copy.
  Status copy_directory(const std::string& source_directory) {
    for (const bool copies_metadata : {false, true}) {
      for (const auto& entry : std::filesystem::directory_iterator(source_directory)) {
        if (entry.path().filename().native().starts_with(kMetadataName) == copies_metadata) {
          MINITX_RETURN_IF_ERROR(copy_file(entry.path()));
        }
      }
      queue_.push_directory_sync();
      MINITX_RETURN_IF_ERROR(drain_queue());
    }
    return {};
  }

  Status store_source(const RestoreSource& source) {
    source_file_.emplace(context_, kRestoreSourceName, MirroredValue());
    source_file_->store(encode(source));
    source_file_->wait_until_durable([this] { is_done_ = true; });
    return wait_until_done();
  }

 private:
  void handle_storage_failure(const Status& failure) override { failure_ = failure; }

  // The source is not opened as a Disk, whose lock would exclude the node's other replicas.
  Status copy_file(const std::filesystem::path& path) {
    std::ifstream source(path, std::ios::binary);
    queue_.push_create(path.filename(), file_);
    for (uint64_t offset = 0, size = std::filesystem::file_size(path); offset < size;) {
      const std::span<char> data = buffer_.reset(std::min(kCopyBytes, size - offset));
      if (!source.read(data.data(), static_cast<std::streamsize>(data.size()))) {
        return make_system_error("read", path.native());
      }
      buffer_.pad_to_block();
      queue_.push([this, offset](DiskCallback callback) {
        file_->write(offset, buffer_.get_view(), std::move(callback));
      });
      MINITX_RETURN_IF_ERROR(drain_queue());
      offset += data.size();
    }
    queue_.push_sync(file_);
    return {};
  }

  Status drain_queue() {
    queue_.push_task([this] { is_done_ = true; });
    return wait_until_done();
  }

  // Runs the loop until `is_done_` is set, or an operation has failed.
  Status wait_until_done() {
    loop_.run_until([&] { return is_done_ || !failure_.ok() || context_.blocked_queue_count > 0; });
    if (std::exchange(is_done_, false)) return {};
    return failure_.ok() ? context_.full_disk_status : failure_;
  }

  EventLoop& loop_;
  StorageContext context_;
  Status failure_;
  bool is_done_ = false;
  AlignedBuffer buffer_;
  std::unique_ptr<File> file_;
  DiskQueue queue_;
  std::optional<MirroredFile> source_file_;
};

Status restore_replica(const std::string& backup_directory, const RestorePlan& plan,
                       ClusterId cluster_id, const ClusterProcess& replica) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto disk,
                          open_disk(*loop, replica.data_directory, OpenMode::kCreateIfMissing,
                                    DirectoryOwner::kParent));
  try {
    DirectoryCopier copier(*loop, *disk);
    MINITX_RETURN_IF_ERROR(
        copier.copy_directory(get_node_directory(backup_directory, *replica.node_id)));
    MINITX_RETURN_IF_ERROR(copier.store_source({cluster_id, plan.backup_id}));
  } catch (const std::filesystem::filesystem_error& error) {
    return {StatusCode::kIoError, error.what()};
  }
  std::optional<Status> result;
  const ReplicaInitializer initializer(*loop, *disk, {cluster_id, *replica.node_id},
                                       plan.aborted_attempts[*replica.node_id],
                                       [&](const Status& status) { result = status; });
  loop->run_until([&] { return result.has_value(); });
  return *result;
}

bool has_regular_file(const std::string& directory) {
  return std::filesystem::exists(directory) &&
         std::ranges::any_of(std::filesystem::directory_iterator(directory),
                             [](const auto& entry) { return entry.is_regular_file(); });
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
    if (has_regular_file(process.data_directory)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "the data directory of {} is not empty: {}", process.get_name(),
                        process.data_directory);
    }
  }
  return {};
}

Status restore_replicas(const std::string& backup_directory, const RestorePlan& plan,
                        ClusterId cluster_id, std::span<const ClusterProcess> replicas,
                        const std::function<void()>& on_restored) {
  std::mutex mutex;
  return run_parallel_jobs(replicas.size(), [&](size_t index) -> Status {
    MINITX_RETURN_IF_ERROR(restore_replica(backup_directory, plan, cluster_id, replicas[index]));
    const std::scoped_lock lock(mutex);
    on_restored();
    return {};
  });
}

}  // namespace minitx
