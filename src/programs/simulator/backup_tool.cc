#include "simulator/backup_tool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace minitx::simulator {
namespace {

constexpr Duration kMarkerRetryInterval = 100ms;
// These constants bound the time of a run: a restore costs as much as the start of a cluster.
constexpr uint32_t kMaxStartCount = 30;
constexpr size_t kMaxKeptBackupCount = 4;

bool has_open_vote(const Catalog& catalog) {
  return std::ranges::any_of(catalog.nodes,
                             [](const CatalogNode& node) { return !node.open_votes.empty(); });
}

}  // namespace

BackupTool::BackupTool(SimulationState& state)
    : state_(state),
      manager_channel_([this](ByteView message) { return handle_manager_message(message); },
                       [] {}) {
  if (state.scenario.backup_interval) schedule_backup();
}

BackupTool::~BackupTool() { stop_process(); }

Status BackupTool::check_finished() const {
  return is_finished_ ? Status() : make_violation("no_progress", "a backup is running");
}

void BackupTool::schedule_backup() {
  state_.world.schedule_task(state_.random.draw_duration(*state_.scenario.backup_interval),
                             [this] { start_backup(); });
}

void BackupTool::start_backup() {
  is_final_backup_ = is_final_backup_requested_;
  if (!is_final_backup_ &&
      (start_count_ == kMaxStartCount || backups_.size() == kMaxKeptBackupCount)) {
    return schedule_backup();
  }
  spdlog::debug("start backup is_final={}", is_final_backup_);
  ++start_count_;
  durable_update_ids_.clear();
  for (const Operation& operation : state_.history.operations) {
    if (operation.is_update() && operation.is_committed() && operation.is_durable) {
      durable_update_ids_.push_back(operation.id);
    }
  }
  disks_.clear();
  process_.emplace(state_.world, "backup");
  marker_timer_.emplace(*process_);
  const CopyOptions options{
      .parallel_node_count = state_.random.draw_choice<size_t>({1, 8}),
      .timeout = is_final_backup_ ? 10s : state_.random.draw_choice<Duration>({200ms, 2s}),
      .storage = state_.scenario.replica.storage};
  job_.emplace(state_.config.cluster_id, state_.config.nodes, options, *process_, *process_,
               static_cast<BackupJob::Handler&>(*this));
}

StatusOr<std::unique_ptr<Disk>> BackupTool::open_node_disk(NodeId node_id) {
  disks_.push_back(
      std::make_unique<SimulatedDisk>(state_.world, get_node_directory("/backup", node_id)));
  return disks_.back()->mount(*process_);
}

void BackupTool::request_marker(BackupJob::MarkerCallback callback) {
  marker_callback_ = std::move(callback);
  send_marker_request();
}

void BackupTool::send_marker_request() {
  manager_channel_.connect(*process_, state_.random.draw_element(state_.config.managers).address);
  manager_channel_.send(
      Hello{.cluster_id = state_.config.cluster_id, .purpose = ConnectionPurpose::kAdministration});
  manager_channel_.send(AppendMarker{});
  marker_timer_->start_after(kMarkerRetryInterval, [this] { send_marker_request(); });
}

bool BackupTool::handle_manager_message(ByteView message) {
  if (auto reply = decode_message<ChangeReply>(message)) {
    marker_timer_->cancel();
    manager_channel_.close();
    std::exchange(marker_callback_, nullptr)(*std::move(reply));
  }
  return true;
}

void BackupTool::handle_result(StatusOr<Catalog> result) {
  state_.world.schedule_task(
      0ns, [this, result = std::move(result)]() mutable { finish_backup(std::move(result)); });
}

void BackupTool::finish_backup(StatusOr<Catalog> result) {
  spdlog::debug("finish backup is_ok={} {}", result.ok(), result.status().message());
  stop_process();
  const StatusCode code = result.status().code();
  const bool is_timeout = code == StatusCode::kUnavailable || code == StatusCode::kTimeout;
  if (!result.ok() && (is_final_backup_ || !is_timeout)) {
    state_.report_violation(make_violation("backup_failed", result.status().message()));
  }
  if (result.ok() && (is_final_backup_ || has_open_vote(*result))) {
    Backup& backup = backups_.emplace_back(Backup{*std::move(result), {}, durable_update_ids_});
    for (const auto& disk : disks_) {
      disk->lose_power();
      backup.directories.push_back(disk->take_snapshot());
    }
  }
  is_finished_ = is_final_backup_;
  if (!is_finished_) schedule_backup();
}

void BackupTool::stop_process() {
  if (!process_) return;
  process_->kill();
  marker_timer_.reset();
  manager_channel_.close();
  job_.reset();
  process_.reset();
}

}  // namespace minitx::simulator
