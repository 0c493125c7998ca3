#include "backup/verification.h"

#include <algorithm>
#include <mutex>

#include "backup/discarding_image.h"
#include "backup/parallel_jobs.h"
#include "base/errors.h"
#include "node/node_state.h"
#include "node/serving/request.h"
#include "runtime/linux_disk.h"
#include "storage/checksum.h"
#include "storage/log.h"

namespace minitx {
namespace {

void report_votes(const NodeState& state, NodeId node_id, NodeReport& report) {
  for (const NodeState::OpenVote* open_vote : state.list_open_votes()) {
    Request vote;
    restore_vote(*open_vote, node_id, vote);
    report.open_votes.push_back({vote.get_id(), open_vote->lsn, vote.prepare.participants.size()});
    std::ranges::copy_if(vote.vector, std::back_inserter(report.committed_points),
                         [&](const Point& point) { return point.node_id != node_id; });
  }
  for (const auto* commit : state.get_speculative_commits().get_commits()) {
    std::ranges::copy(commit->remote_points, std::back_inserter(report.committed_points));
  }
  for (const std::vector<PendingVote>& votes : state.get_outcomes().get_pending_votes()) {
    for (const PendingVote& vote : votes) {
      report.committed_points.push_back({vote.node_id, vote.lsn});
    }
  }
}

// Releases up to 0.3.0 continued a copy in a later ballot that had lost the checkpoint's records.
Status check_consistent_lsn(NodeId node_id, const DirectoryReport& storage) {
  const Lsn lsn = storage.consistent_lsn;
  if (find_common_lsn({lsn}, storage.ballot_ends) == lsn) return {};
  return make_error(StatusCode::kCorruption,
                    "the checkpoint of node {} has parts of updates that its log lacks: "
                    "consistent_lsn={:#x}",
                    node_id, lsn);
}

Status check_open_votes(const Catalog& catalog, NodeId node_id, const NodeReport& report) {
  const std::vector<CatalogVote>& expected = catalog.nodes[node_id].open_votes;
  if (!catalog.has_vote_outcomes ||
      std::ranges::equal(report.open_votes, expected, {}, &VoteReport::attempt_id,
                         &CatalogVote::attempt_id)) {
    return {};
  }
  return make_error(StatusCode::kCorruption,
                    "the copy of node {} does not match backup.json: its open votes differ: "
                    "open_vote_count={} (expected {})",
                    node_id, report.open_votes.size(), expected.size());
}

}  // namespace

Status check_cut(const Catalog& catalog, NodeId node_id, const NodeReport& report) {
  const DirectoryReport& storage = report.storage;
  const CatalogNode& expected = catalog.nodes[node_id];
  if (storage.metadata.cluster_id == catalog.cluster_id && storage.metadata.node_id == node_id &&
      storage.last_lsn == expected.last_lsn && storage.last_lsn >= storage.consistent_lsn &&
      report.failure_epoch == catalog.failure_epoch && report.image_bytes <= expected.size_bytes) {
    MINITX_RETURN_IF_ERROR(check_consistent_lsn(node_id, storage));
    return check_open_votes(catalog, node_id, report);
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

StatusOr<NodeReport> inspect_node_disk(Disk& disk, InspectionDepth depth) {
  const StatusOr<ReplicaMetadata> metadata = read_metadata(disk);
  if (metadata.status().code() == StatusCode::kNotFound) {
    return make_error(StatusCode::kNotFound, "{}: expected the data directory of a replica",
                      metadata.status().message());
  }
  if (!metadata.ok()) return metadata.status();
  DiscardingImage image;
  NodeState state(metadata->node_id, image);
  const auto restore_snapshot = [&](ByteView snapshot) { return state.restore_snapshot(snapshot); };
  const auto apply_record = [&](Lsn lsn, ByteView payload) {
    return state.apply_record(lsn, payload);
  };
  MINITX_ASSIGN_OR_RETURN(DirectoryReport storage,
                          inspect_directory(disk, {restore_snapshot, apply_record}, depth));
  NodeReport report{std::move(storage), image.get_size(), state.get_failure_log().get_epoch()};
  report_votes(state, metadata->node_id, report);
  std::ranges::copy_if(state.get_failure_log().get_entries_after(0),
                       std::back_inserter(report.restore_markers), is_restore_marker);
  report.failure_log_checksum =
      compute_checksum(encode(copy_entries_after(state.get_failure_log(), 0)));
  const FailureEntry* entry = state.get_failure_log().find_latest_entry(metadata->node_id);
  report.ends_in_failover =
      entry == nullptr || entry->ballot < get_lsn_ballot(report.storage.last_lsn);
  return report;
}

StatusOr<NodeReport> inspect_node_directory(const std::string& data_directory,
                                            InspectionDepth depth) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto disk, open_disk(*loop, data_directory, OpenMode::kReadOnly));
  return inspect_node_disk(*disk, depth);
}

Status verify_backup(const std::string& backup_directory, const Catalog& catalog,
                     const std::vector<NodeId>& node_ids, InspectionDepth depth,
                     const std::function<void(NodeId, const NodeReport&)>& on_verified) {
  std::mutex mutex;
  return run_parallel_jobs(node_ids.size(), [&](size_t index) -> Status {
    const NodeId node_id = node_ids[index];
    MINITX_ASSIGN_OR_RETURN(
        const NodeReport report,
        inspect_node_directory(get_node_directory(backup_directory, node_id), depth));
    MINITX_RETURN_IF_ERROR(check_cut(catalog, node_id, report));
    const std::scoped_lock lock(mutex);
    on_verified(node_id, report);
    return {};
  });
}

}  // namespace minitx
