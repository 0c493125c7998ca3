#include "backup/backup.h"

#include <absl/time/clock.h>

#include <filesystem>

#include "administration/administration_client.h"
#include "base/errors.h"
#include "runtime/linux_disk.h"
#include "runtime/tcp_network.h"

namespace minitx {
namespace {

class BackupRunner final : private BackupJob::Handler {
 public:
  BackupRunner(const BackupOptions& options, AdministrationClient& client, EventLoop& loop)
      : options_(options), client_(client), loop_(loop) {}

  StatusOr<Catalog> run_job(Network& network) {
    MINITX_ASSIGN_OR_RETURN(const ManagerState state,
                            client_.get_manager_state(options_.copy.timeout));
    if (const size_t node_count = client_.get_config().nodes.size();
        node_count > state.membership.nodes.size()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "the cluster file has node_count={}, but the manager knows only {}; start "
                        "the replicas of the other nodes, or remove those nodes from the file",
                        node_count, state.membership.nodes.size());
    }
    const BackupJob job(client_.get_config().cluster_id, state.membership.nodes, options_.copy,
                        loop_, network, *this);
    loop_.run_until([&] { return result_.has_value(); });
    MINITX_ASSIGN_OR_RETURN(Catalog catalog, *std::move(result_));
    catalog.time = absl::FormatTime(absl::RFC3339_sec, marker_time_, absl::UTCTimeZone());
    return catalog;
  }

 private:
  StatusOr<std::unique_ptr<Disk>> open_node_disk(NodeId node_id) override {
    return open_disk(loop_, get_node_directory(options_.output_directory, node_id),
                     OpenMode::kCreateIfMissing);
  }
  void request_marker(BackupJob::MarkerCallback callback) override {
    callback(client_.apply_change(AppendMarker{}, options_.copy.timeout));
    marker_time_ = absl::Now();
  }
  std::vector<NodeConfig> fetch_nodes() override {
    const StatusOr<ManagerState> state = client_.get_manager_state(Duration::zero());
    return state.ok() ? state->membership.nodes : client_.get_config().nodes;
  }
  void handle_progress(const BackupProgress& progress) override {
    options_.report_progress(progress);
  }
  void handle_result(StatusOr<Catalog> result) override { result_ = std::move(result); }

  const BackupOptions& options_;
  AdministrationClient& client_;
  EventLoop& loop_;
  absl::Time marker_time_;
  std::optional<StatusOr<Catalog>> result_;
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
  client->enable_manager_discovery();
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(
      const auto network,
      create_tcp_network(*loop, {.credentials_directory = config.credentials_directory,
                                 .credential = Credential::kCluster,
                                 .owner_id = config.owner_id}));
  return BackupRunner(options, *client, *loop).run_job(*network);
}

}  // namespace minitx
