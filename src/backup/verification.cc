#include "backup/verification.h"

#include <mutex>

#include "backup/parallel_jobs.h"
#include "base/errors.h"
#include "node/node_state.h"
#include "runtime/linux_disk.h"

namespace minitx {
namespace {

// Keeps only its size. That suffices for replay, which never reads the image.
class DiscardingImage final : public Image {
 public:
  uint64_t get_size() const override { return size_; }
  void grow(uint64_t size) override { size_ = std::max(size_, size); }
  bool load_range(uint64_t, uint64_t) override { return false; }
  ByteView read(uint64_t, uint64_t) override { return {}; }
  char* modify(uint64_t, uint64_t) override { return nullptr; }
  void write(uint64_t, ByteView) override {}

 private:
  uint64_t size_ = 0;
};

Status check_cut(const Catalog& catalog, NodeId node_id, const NodeReport& report) {
  const DirectoryReport& storage = report.storage;
  const CatalogNode& expected = catalog.nodes[node_id];
  if (storage.metadata.cluster_id == catalog.cluster_id && storage.metadata.node_id == node_id &&
      storage.last_lsn == expected.last_lsn && storage.last_lsn >= storage.consistent_lsn &&
      report.failure_epoch == catalog.failure_epoch && report.image_bytes <= expected.size_bytes) {
    return {};
  }
  return make_error(
      StatusCode::kCorruption,
      "the copy of node {} does not match backup.json: cluster_id={:016x} (expected "
      "{:016x}) node_id={} last_lsn={:#x} (expected {:#x}) failure_epoch={} (expected "
      "{}) image_bytes={} (at most {})",
      node_id, storage.metadata.cluster_id, catalog.cluster_id, storage.metadata.node_id,
      storage.last_lsn, expected.last_lsn, report.failure_epoch, catalog.failure_epoch,
      report.image_bytes, expected.size_bytes);
}

}  // namespace

StatusOr<NodeReport> inspect_node_directory(const std::string& data_directory) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto disk, open_disk(*loop, data_directory, OpenMode::kExisting));
  const StatusOr<ReplicaMetadata> metadata = read_metadata(*disk);
  if (metadata.status().code() == StatusCode::kNotFound) {
    return make_error(StatusCode::kNotFound, "{}: expected the data directory of a replica",
                      metadata.status().message());
  }
  if (!metadata.ok()) return metadata.status();
  DiscardingImage image;
  NodeState state(metadata->node_id, image);
  const auto restore_snapshot = [&](ByteView snapshot) { return state.restore_snapshot(snapshot); };
  const auto apply_record = [&](Lsn lsn, ByteView payload) {
    return get_lsn_index(lsn) == 0 ? Status() : state.apply_record(lsn, payload);
  };
  MINITX_ASSIGN_OR_RETURN(DirectoryReport storage,
                          inspect_directory(*disk, {restore_snapshot, apply_record}));
  return NodeReport{std::move(storage), image.get_size(), state.get_failure_log().get_epoch(),
                    state.get_open_votes().size()};
}

Status verify_backup(const std::string& backup_directory, const Catalog& catalog,
                     const std::vector<NodeId>& node_ids,
                     const std::function<void(NodeId, const NodeReport&)>& on_verified) {
  std::mutex mutex;
  return run_parallel_jobs(node_ids.size(), [&](size_t index) -> Status {
    const NodeId node_id = node_ids[index];
    MINITX_ASSIGN_OR_RETURN(const NodeReport report,
                            inspect_node_directory(get_node_directory(backup_directory, node_id)));
    MINITX_RETURN_IF_ERROR(check_cut(catalog, node_id, report));
    const std::scoped_lock lock(mutex);
    on_verified(node_id, report);
    return {};
  });
}

}  // namespace minitx
