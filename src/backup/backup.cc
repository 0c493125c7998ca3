#include "backup/backup.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <filesystem>

#include "administration/administration_client.h"
#include "backup/node_copier.h"
#include "config/units.h"
#include "runtime/linux_disk.h"
#include "runtime/tcp_network.h"

namespace minitx {
namespace {

using Phase = NodeCopier::Phase;

constexpr Duration kCheckInterval = 10ms;
constexpr Duration kProgressInterval = 1s;
// A cut fails only if another failure entry is appended at the same moment.
constexpr int kMaxCutCount = 20;

class BackupJob {
 public:
  BackupJob(const BackupOptions& options, AdministrationClient& client, EventLoop& loop,
            Network& network)
      : options_(options),
        client_(client),
        loop_(loop),
        context_{client.get_config().cluster_id, loop, network, options.max_bytes_per_second} {}

  StatusOr<Catalog> run() {
    MINITX_ASSIGN_OR_RETURN(const ManagerState state, client_.get_manager_state());
    nodes_ = state.membership.nodes;
    MINITX_RETURN_IF_ERROR(wait_for_copiers());
    for (int cut_count = 0; cut_count < kMaxCutCount; ++cut_count) {
      // The copiers do not run during this call, so none can pass the marker before it knows it.
      MINITX_ASSIGN_OR_RETURN(const ChangeReply marker, client_.apply_change(AppendMarker{}));
      const absl::Time time = absl::Now();
      nodes_ = marker.membership.nodes;
      for (NodeId node_id = 0; node_id < copiers_.size(); ++node_id) {
        copiers_[node_id]->set_cut(marker.failure_epoch, nodes_.at(node_id));
      }
      MINITX_RETURN_IF_ERROR(wait_for_copiers());
      if (std::ranges::all_of(copiers_, &NodeCopier::is_cut_usable)) {
        return make_catalog(marker.failure_epoch - 1, time);
      }
    }
    return make_error(StatusCode::kUnavailable,
                      "failovers disturbed every attempt to take a cut: attempt_count={}",
                      kMaxCutCount);
  }

 private:
  // Runs until every node has a copier in phase kFollowing or kAtCut.
  Status wait_for_copiers() {
    const TimePoint start_time = loop_.read_clock();
    while (true) {
      size_t busy_count = 0;
      for (NodeId node_id = 0; node_id < copiers_.size(); ++node_id) {
        MINITX_RETURN_IF_ERROR(check_copier(node_id, start_time));
        if (copiers_[node_id]->get_phase() < Phase::kFollowing) ++busy_count;
      }
      for (; copiers_.size() < nodes_.size() && busy_count < options_.parallel_node_count;
           ++busy_count) {
        MINITX_RETURN_IF_ERROR(start_next_copier());
      }
      if (busy_count == 0) return {};
      report_progress();
      loop_.run_until([] { return false; }, kCheckInterval);
    }
  }

  Status start_next_copier() {
    const auto node_id = static_cast<NodeId>(copiers_.size());
    MINITX_ASSIGN_OR_RETURN(std::unique_ptr<Disk> disk,
                            open_disk(loop_, get_node_directory(options_.output_directory, node_id),
                                      OpenMode::kCreateIfMissing));
    copiers_.push_back(
        std::make_unique<NodeCopier>(context_, node_id, nodes_[node_id], std::move(disk)));
    return {};
  }

  Status check_copier(NodeId node_id, TimePoint start_time) const {
    const NodeCopier& copier = *copiers_[node_id];
    const Status& error = copier.get_error();
    if (copier.get_phase() == Phase::kFailed) {
      return make_error(error.code(), "cannot copy node {}: {}", node_id, error.message());
    }
    const TimePoint now = loop_.get_time();
    const Duration silence = now - std::max(start_time, copier.get_request_time().value_or(now));
    if (copier.get_phase() == Phase::kAtCut || silence < options_.timeout) return {};
    return make_error(StatusCode::kUnavailable,
                      "node {} has no serving primary after timeout={}: {}", node_id,
                      format_duration(options_.timeout), error.message());
  }

  void report_progress() {
    if (loop_.get_time() < progress_time_ + kProgressInterval) return;
    progress_time_ = loop_.get_time();
    BackupProgress progress{.node_count = nodes_.size(), .received_bytes = context_.received_bytes};
    for (const auto& copier : copiers_) progress.copied_node_count += copier->get_copied_fraction();
    options_.report_progress(progress);
  }

  Catalog make_catalog(FailureEpoch failure_epoch, absl::Time time) const {
    Catalog catalog{context_.cluster_id, failure_epoch,
                    absl::FormatTime(absl::RFC3339_sec, time, absl::UTCTimeZone())};
    for (NodeId node_id = 0; node_id < nodes_.size(); ++node_id) {
      catalog.nodes.push_back({nodes_[node_id].size_bytes, copiers_[node_id]->get_last_lsn()});
    }
    return catalog;
  }

  const BackupOptions& options_;
  AdministrationClient& client_;
  EventLoop& loop_;
  CopyContext context_;
  std::vector<NodeConfig> nodes_;
  std::vector<std::unique_ptr<NodeCopier>> copiers_;
  TimePoint progress_time_ = loop_.read_clock();
};

}  // namespace

StatusOr<Catalog> copy_cluster(const ClusterConfig& config, const BackupOptions& options) {
  if (std::filesystem::exists(options.output_directory) &&
      !(std::filesystem::is_directory(options.output_directory) &&
        std::filesystem::is_empty(options.output_directory))) {
    return make_error(StatusCode::kInvalidArgument, "output_directory={} is not an empty directory",
                      options.output_directory);
  }
  MINITX_ASSIGN_OR_RETURN(const auto client, AdministrationClient::create(config));
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(
      const auto network,
      create_tcp_network(*loop, {.credentials_directory = config.credentials_directory,
                                 .credential = Credential::kCluster}));
  return BackupJob(options, *client, *loop, *network).run();
}

}  // namespace minitx
