// Copies every node up to one consistent cut. It reaches time, network and disk only through
// src/foundation/env, so the command and the simulator run the same code. docs/backup.md has the
// protocol.
#pragma once

#include "backup/catalog.h"
#include "backup/node_copier.h"
#include "control/administration_messages.h"

namespace minitx {

struct BackupProgress {
  size_t node_count = 0;
  // Includes the shares of partly copied nodes.
  double copied_node_count = 0;
  uint64_t received_bytes = 0;
};

class BackupJob {
 public:
  using MarkerCallback = absl::AnyInvocable<void(StatusOr<ChangeReply>)>;

  // No method may destroy the job.
  class Handler {
   public:
    virtual ~Handler() = default;

    // Returns the empty directory for the copy of `node_id`.
    virtual StatusOr<std::unique_ptr<Disk>> open_node_disk(NodeId node_id) = 0;
    // Sends AppendMarker to the manager. May block, and run `callback` before it returns.
    virtual void request_marker(MarkerCallback callback) = 0;
    // Returns the nodes of the latest membership that it can get. May block.
    virtual std::vector<NodeConfig> fetch_nodes() = 0;
    // Called about once a second.
    virtual void handle_progress(const BackupProgress& progress) = 0;
    // Called once. The copies of a catalog are durable; its `time` is empty.
    virtual void handle_result(StatusOr<Catalog> result) = 0;
  };

  // Starts in a later event. `nodes` is the current membership.
  BackupJob(ClusterId cluster_id, std::vector<NodeConfig> nodes, const CopyOptions& options,
            Scheduler& scheduler, Network& network, Handler& handler);

 private:
  void check_copiers();
  // Starts the copiers that the parallelism allows. Returns whether every node has one in phase
  // kFollowing or kAtCut.
  StatusOr<bool> advance_copiers();
  Status start_next_copier();
  Status check_copier(NodeId node_id) const;
  void refresh_addresses();
  void handle_marker(StatusOr<ChangeReply> marker);
  void report_progress();
  bool has_data_loss() const;
  Catalog make_catalog() const;

  Handler& handler_;
  CopyContext context_;
  std::vector<NodeConfig> nodes_;
  std::vector<std::unique_ptr<NodeCopier>> copiers_;
  int cut_count_ = 0;
  FailureEpoch marker_epoch_ = 0;
  TimePoint progress_time_;
  TimePoint next_refresh_time_;
  Timer timer_;
};

}  // namespace minitx
