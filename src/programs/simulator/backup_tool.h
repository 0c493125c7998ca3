// Runs the production BackupJob repeatedly, from a host that has no faults of its own.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "backup/backup_job.h"
#include "protocol/message_channel.h"
#include "simulated_env/disk.h"
#include "simulator/simulation_state.h"

namespace minitx::simulator {

struct Backup {
  Catalog catalog;
  // By node id, after a power loss.
  std::vector<SimulatedDisk::Snapshot> directories;
  // The updates that their clients knew to be durable when the backup started.
  std::vector<OperationId> durable_update_ids;
};

class BackupTool final : private BackupJob::Handler {
 public:
  // Schedules the first backup, if the scenario has any.
  explicit BackupTool(SimulationState& state);
  ~BackupTool() override;

  // Lets a running backup end, and then takes a last one, which must succeed.
  void request_final_backup() { is_final_backup_requested_ = true; }
  // Returns what is not yet true after request_final_backup.
  Status check_finished() const;
  // The last backup, and some of the others that have a vote open at the cut.
  const std::vector<Backup>& get_backups() const { return backups_; }

 private:
  StatusOr<std::unique_ptr<Disk>> open_node_disk(NodeId node_id) override;
  void request_marker(BackupJob::MarkerCallback callback) override;
  std::vector<NodeConfig> fetch_nodes() override { return state_.config.nodes; }
  void handle_progress(const BackupProgress& /*progress*/) override {}
  void handle_result(StatusOr<Catalog> result) override;

  void schedule_backup();
  void start_backup();
  void finish_backup(StatusOr<Catalog> result);
  void send_marker_request();
  bool handle_manager_message(ByteView message);
  void stop_process();

  SimulationState& state_;
  uint32_t start_count_ = 0;
  bool is_final_backup_requested_ = false;
  bool is_final_backup_ = false;
  bool is_finished_ = false;
  std::vector<Backup> backups_;

  // The state of the running backup.
  std::vector<OperationId> durable_update_ids_;
  std::vector<std::unique_ptr<SimulatedDisk>> disks_;
  std::optional<SimulatedProcess> process_;
  std::optional<BackupJob> job_;
  BackupJob::MarkerCallback marker_callback_;
  MessageChannel manager_channel_;
  std::optional<Timer> marker_timer_;
};

}  // namespace minitx::simulator
