#include "backup/backup_job.h"

#include <algorithm>

#include "base/errors.h"
#include "config/units.h"

namespace minitx {
namespace {

using Phase = NodeCopier::Phase;

constexpr Duration kCheckInterval = 10ms;
constexpr Duration kProgressInterval = 1s;
constexpr Duration kAddressRefreshInterval = 1s;
// A cut fails only if another failure entry is appended at the same moment, or a copy restarts.
constexpr int kMaxCutCount = 20;

}  // namespace

BackupJob::BackupJob(ClusterId cluster_id, std::vector<NodeConfig> nodes,
                     const CopyOptions& options, Scheduler& scheduler, Network& network,
                     Handler& handler)
    : handler_(handler),
      context_{cluster_id, options, scheduler, network},
      nodes_(std::move(nodes)),
      progress_time_(scheduler.read_clock()),
      timer_(scheduler) {
  timer_.defer([this] { check_copiers(); });
}

void BackupJob::check_copiers() {
  const StatusOr<bool> is_caught_up = advance_copiers();
  if (!is_caught_up.ok()) return handler_.handle_result(is_caught_up.status());
  context_.is_following_paused = *is_caught_up;
  if (!*is_caught_up || std::ranges::any_of(copiers_, &NodeCopier::has_request)) {
    report_progress();
    refresh_addresses();
    return timer_.start_after(kCheckInterval, [this] { check_copiers(); });
  }
  const auto has_common_cut = [&](const auto& copier) {
    return copier->is_cut_usable() &&
           copier->get_marker_digest() == copiers_.front()->get_marker_digest();
  };
  if (std::ranges::all_of(copiers_, has_common_cut)) {
    if (!has_data_loss()) return handler_.handle_result(make_catalog());
    return handler_.handle_result(make_error(
        StatusCode::kUnavailable,
        "a node may have lost durable updates after the cut, so the copies may disagree: "
        "failure_epoch={}; repeat the backup",
        marker_epoch_));
  }
  if (cut_count_++ == kMaxCutCount) {
    return handler_.handle_result(make_error(
        StatusCode::kUnavailable,
        "failovers disturbed every attempt to take a cut: attempt_count={}", kMaxCutCount));
  }
  // No request is in flight or will be sent, so no copy passes the marker before it knows it.
  handler_.request_marker(
      [this](StatusOr<ChangeReply> marker) { handle_marker(std::move(marker)); });
}

StatusOr<bool> BackupJob::advance_copiers() {
  size_t copying_count = 0;
  for (NodeId node_id = 0; node_id < copiers_.size(); ++node_id) {
    MINITX_RETURN_IF_ERROR(check_copier(node_id));
    if (copiers_[node_id]->get_phase() == Phase::kCopyingCheckpoint) ++copying_count;
  }
  for (; copiers_.size() < nodes_.size() && copying_count < context_.options.parallel_node_count;
       ++copying_count) {
    MINITX_RETURN_IF_ERROR(start_next_copier());
  }
  return std::ranges::all_of(
      copiers_, [](const auto& copier) { return copier->get_phase() >= Phase::kFollowing; });
}

Status BackupJob::start_next_copier() {
  const auto node_id = static_cast<NodeId>(copiers_.size());
  MINITX_ASSIGN_OR_RETURN(std::unique_ptr<Disk> disk, handler_.open_node_disk(node_id));
  copiers_.push_back(
      std::make_unique<NodeCopier>(context_, node_id, nodes_[node_id], std::move(disk)));
  return {};
}

Status BackupJob::check_copier(NodeId node_id) const {
  const NodeCopier& copier = *copiers_[node_id];
  const Status& error = copier.get_error();
  if (copier.get_phase() == Phase::kFailed) {
    return make_error(error.code(), "cannot copy node {}: {}", node_id, error.message());
  }
  const TimePoint now = context_.scheduler.get_time();
  if (now - copier.get_request_time().value_or(now) < context_.options.timeout) return {};
  return make_error(StatusCode::kUnavailable, "node {} has no serving primary after timeout={}: {}",
                    node_id, format_duration(context_.options.timeout), error.message());
}

// A copier that finds no primary may not know its address.
void BackupJob::refresh_addresses() {
  const TimePoint now = context_.scheduler.get_time();
  const auto lacks_primary = [&](const auto& copier) {
    return now - copier->get_request_time().value_or(now) >= kAddressRefreshInterval;
  };
  if (now < next_refresh_time_ || std::ranges::none_of(copiers_, lacks_primary)) return;
  std::vector<NodeConfig> nodes = handler_.fetch_nodes();
  next_refresh_time_ = context_.scheduler.read_clock() + kAddressRefreshInterval;
  for (NodeId node_id = 0; node_id < std::min(nodes.size(), copiers_.size()); ++node_id) {
    copiers_[node_id]->set_node(std::move(nodes[node_id]));
  }
}

void BackupJob::handle_marker(StatusOr<ChangeReply> marker) {
  if (!marker.ok()) return handler_.handle_result(marker.status());
  if (marker->membership.nodes.size() < copiers_.size()) {
    return handler_.handle_result(make_error(StatusCode::kFailedPrecondition,
                                             "the manager reports node_count={}, but earlier {}",
                                             marker->membership.nodes.size(), copiers_.size()));
  }
  context_.scheduler.read_clock();
  context_.is_following_paused = false;
  marker_epoch_ = marker->failure_epoch;
  nodes_ = std::move(marker->membership.nodes);
  for (NodeId node_id = 0; node_id < copiers_.size(); ++node_id) {
    copiers_[node_id]->set_cut(marker_epoch_, nodes_[node_id]);
  }
  timer_.start_after(kCheckInterval, [this] { check_copiers(); });
}

void BackupJob::report_progress() {
  if (context_.scheduler.get_time() < progress_time_ + kProgressInterval) return;
  progress_time_ = context_.scheduler.get_time();
  BackupProgress progress{.node_count = nodes_.size(), .received_bytes = context_.received_bytes};
  for (const auto& copier : copiers_) progress.copied_node_count += copier->get_copied_fraction();
  handler_.handle_progress(progress);
}

// A node logs the entry of a loss before any outcome that the loss has changed (S9). So if no
// copier has read such an entry, all copies and outcomes belong to one history.
bool BackupJob::has_data_loss() const {
  const auto is_loss_acceptance = [](const FailureEntry& entry) {
    return entry.node_id == kMarkerNodeId && entry.ballot != 0;
  };
  return std::ranges::any_of(context_.later_failures.get_entries_after(0), is_loss_acceptance) ||
         std::ranges::any_of(copiers_, &NodeCopier::has_lost_record);
}

Catalog BackupJob::make_catalog() const {
  Catalog catalog{context_.cluster_id, marker_epoch_ - 1};
  for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
    NodeCopier& copier = *copiers_[node_id];
    catalog.nodes.push_back(
        {nodes_[node_id].size_bytes, copier.get_last_lsn(), copier.list_open_votes()});
  }
  return catalog;
}

}  // namespace minitx
