#include "server/server.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>

#include "backup/restore.h"
#include "base/errors.h"
#include "config/units.h"
#include "control/repair_problem.h"
#include "etcd/etcd_state_store.h"
#include "manager/file_state_store.h"
#include "manager/manager.h"
#include "proxy/proxy_network.h"
#include "replica/replica.h"
#include "runtime/credentials.h"
#include "runtime/directory_sync.h"
#include "runtime/linux_disk.h"
#include "runtime/signal_watcher.h"
#include "server/address_space.h"
#include "server/directory_ownership.h"
#include "server/heap_trimmer.h"
#include "server/process_lock.h"
#include "server/tombstone.h"
#include "storage/journal_link.h"

namespace minitx {
namespace {

constexpr size_t kFormatBatchSize = 32;
constexpr Duration kRepairReportInterval = 100ms;

ReplicaOptions get_replica_options(const Settings& settings) {
  ReplicaOptions options;
  options.primary_timeout = settings.primary_timeout.value_or(options.primary_timeout);
  options.heartbeat_interval = std::min(options.heartbeat_interval, options.primary_timeout / 3);
  options.catch_up_bytes_per_second =
      settings.catch_up_bytes_per_second.value_or(options.catch_up_bytes_per_second);
  options.in_memory_replica_count = settings.in_memory_replica_count;
  if (settings.checkpoint_log_bytes) {
    StorageOptions& storage = options.storage;
    storage.max_checkpoint_log_bytes =
        *settings.checkpoint_log_bytes / kDiskBlockBytes * kDiskBlockBytes;
    storage.min_checkpoint_log_bytes =
        std::min(storage.min_checkpoint_log_bytes, storage.max_checkpoint_log_bytes);
  }
  return options;
}

class Server {
 public:
  Server(const ClusterConfig& config, const ClusterProcess& process)
      : config_(config), process_(process) {}

  Status run() {
    raise_descriptor_limit();
    MINITX_ASSIGN_OR_RETURN(loop_, EventLoop::create());
    const HeapTrimmer heap_trimmer(*loop_);
    if (!process_.is_manager()) apply_address_space_limit(config_.settings, replica_options_);
    MINITX_ASSIGN_OR_RETURN(signal_watcher_,
                            SignalWatcher::create(*loop_, {SIGTERM, SIGINT},
                                                  [this](int number) { handle_signal(number); }));
    MINITX_ASSIGN_OR_RETURN(lock_, acquire_process_lock(process_));
    set_stop_incomplete(lock_, true);
    MINITX_RETURN_IF_ERROR(check_no_tombstone(process_));
    protect_data_directory(process_);
    if (!process_.is_manager()) MINITX_RETURN_IF_ERROR(add_missing_backup_id(config_, process_));
    MINITX_ASSIGN_OR_RETURN(
        disk_, open_disk(*loop_, process_.data_directory, OpenMode::kCreateIfMissing,
                         DirectoryOwner::kParent, [this] { return may_recreate_directory(); }));
    MINITX_RETURN_IF_ERROR(sync_directory_tree(process_.data_directory));
    MINITX_ASSIGN_OR_RETURN(network_,
                            create_process_network(*loop_, config_, Credential::kCluster));
    if (!config_.credentials_directory.empty()) {
      MINITX_ASSIGN_OR_RETURN(
          const Credentials credentials,
          load_credentials(config_.credentials_directory, Credential::kCluster));
      config_.server_secret = credentials.cluster_token;
    }
    MINITX_RETURN_IF_ERROR(process_.is_manager() ? start_manager() : start_replica());
    spdlog::info("started {}: pid={} cluster_id={:016x} data_directory={}", process_.get_name(),
                 getpid(), config_.cluster_id, process_.data_directory);
    loop_->run();
    if (!exit_status_.ok()) return exit_status_;
    set_stop_incomplete(lock_, false);
    // A proxy that has exited cannot remove the journal that this replica linked.
    remove_unused_shared_files(get_journal_path_prefix(process_.data_directory));
    spdlog::info("stopped");
    return {};
  }

 private:
  // The memory of a sole replica is then the only copy. While the lock file exists, no other server
  // can have the path.
  bool may_recreate_directory() const {
    struct stat attributes {};
    return process_.node_id && config_.nodes[*process_.node_id].replicas.size() == 1 &&
           fstat(lock_.get(), &attributes) == 0 && attributes.st_nlink != 0;
  }

  Status start_manager() {
    if (config_.etcd_endpoints.empty()) {
      store_ = create_file_state_store(*loop_, *disk_);
    } else {
      MINITX_ASSIGN_OR_RETURN(store_, create_etcd_state_store(*loop_, config_));
    }
    manager_ =
        std::make_unique<Manager>(config_, process_.address, getpid(), *loop_, *network_, *store_);
    return manager_->start([this](Status error) { stop_loop(std::move(error)); });
  }

  Status start_replica() {
    replica_ = std::make_unique<Replica>(config_, *process_.node_id, process_.address, getpid(),
                                         *loop_, *network_, *disk_, replica_options_);
    return replica_->start([this](Status error) { stop_loop(std::move(error)); });
  }

  void handle_signal(int signal_number) {
    spdlog::info("stopping on signal {}", signal_number);
    if (std::exchange(is_stopping_, true)) {
      if (is_repairing())
        return spdlog::warn("only SIGKILL ends a replica that is {}", kRepairProblem);
      return stop_loop({StatusCode::kAborted, "a second signal interrupted the graceful stop"});
    }
    publish_stop_count(lock_, is_repairing() ? 2 : 1);
    if (process_.is_manager()) {
      manager_->stop([this] { stop_loop({}); });
    } else {
      replica_->stop([this] {
        if (!replica_->has_stop_timed_out()) return stop_loop({});
        stop_loop({StatusCode::kUnavailable,
                   "stopped, but the other replicas do not serve, or the disk is full or stalled"});
      });
      repair_timer_.emplace(*loop_);
      report_repair(3);
    }
  }

  // The replica's memory may then hold the only intact copy.
  bool is_repairing() const {
    return replica_ != nullptr && (replica_->holds_unverified_only_copy() ||
                                   replica_->get_status().problem.ends_with(kRepairProblem));
  }

  // Keeps `minitx down` from killing the replica.
  void report_repair(off_t stop_count) {
    if (is_repairing()) publish_stop_count(lock_, stop_count);
    repair_timer_->start_after(kRepairReportInterval,
                               [this, stop_count] { report_repair(stop_count + 1); });
  }

  void stop_loop(Status status) {
    if (exit_status_.ok()) exit_status_ = std::move(status);
    loop_->stop();
  }

  ClusterConfig config_;
  const ClusterProcess& process_;
  ReplicaOptions replica_options_ = get_replica_options(config_.settings);
  bool is_stopping_ = false;
  Status exit_status_;
  // Released last: once it is free, so are the address and the directory.
  FileDescriptor lock_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<SignalWatcher> signal_watcher_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<StateStore> store_;
  std::unique_ptr<Manager> manager_;
  std::unique_ptr<Replica> replica_;
  std::optional<Timer> repair_timer_;
};

StatusOr<size_t> format_batch(ClusterId cluster_id, std::span<const ClusterProcess> processes) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  std::vector<std::pair<NodeId, std::unique_ptr<Disk>>> disks;
  for (const ClusterProcess& process : processes) {
    if (process.is_manager() || find_process_id(process).has_value()) continue;
    MINITX_ASSIGN_OR_RETURN(auto disk,
                            open_disk(*loop, process.data_directory, OpenMode::kCreateIfMissing,
                                      DirectoryOwner::kParent));
    disks.emplace_back(*process.node_id, std::move(disk));
  }
  size_t finished_count = 0;
  size_t formatted_count = 0;
  Status error;
  for (const auto& [node_id, disk] : disks) {
    format_replica_directory(cluster_id, node_id, *loop, *disk, [&](Status status) {
      ++finished_count;
      formatted_count += status.ok();
      if (!status.ok() && status.code() != StatusCode::kFailedPrecondition) {
        error = std::move(status);
      }
    });
  }
  loop->run_until([&] { return finished_count == disks.size(); });
  MINITX_RETURN_IF_ERROR(error);
  return formatted_count;
}

}  // namespace

Status run_server(const ClusterConfig& config, const ClusterProcess& process) {
  MINITX_RETURN_IF_ERROR(check_directory_ownership(config, {&process, 1}));
  return Server(config, process).run();
}

StatusOr<size_t> format_replicas(const ClusterConfig& config,
                                 std::span<const ClusterProcess> processes) {
  MINITX_RETURN_IF_ERROR(check_directory_ownership(config, processes));
  size_t formatted_count = 0;
  while (!processes.empty()) {
    const size_t batch_size = std::min(processes.size(), kFormatBatchSize);
    MINITX_ASSIGN_OR_RETURN(const size_t count,
                            format_batch(config.cluster_id, processes.first(batch_size)));
    formatted_count += count;
    processes = processes.subspan(batch_size);
  }
  return formatted_count;
}

}  // namespace minitx
