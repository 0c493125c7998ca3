// The replica's copy of its node: the storage engine, and the NodeState that its log produces. A
// restart, a truncation and an import all end in the same reload from checkpoint and log.
#pragma once

#include <memory>
#include <optional>

#include "base/latency_histogram.h"
#include "base/smoothed_duration.h"
#include "replica/batch_applier.h"
#include "replica/fork_detector.h"
#include "replica/replica_options.h"
#include "storage/storage.h"

namespace minitx {

class LocalCopy final : private StorageHandler {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // open, truncate_log, erase or an import has ended: the copy is loaded or missing.
    virtual void handle_copy_change() = 0;
    // The loaded copy is damaged. Drop every use of it; it is missing after this call.
    virtual void handle_copy_loss() = 0;
    // As in StorageHandler.
    virtual void handle_sealed_batch(ByteView batch) = 0;
    virtual void handle_storage_progress() = 0;
    virtual void handle_image_progress() = 0;
    // has_unsynced_promise has become false.
    virtual void handle_promise_sync() {}
    virtual void handle_fatal_error(Status error) = 0;
  };

  // The references must outlive the copy.
  LocalCopy(ClusterId cluster_id, NodeId node_id, ReplicaId replica_id,
            const ReplicaOptions& options, Scheduler& scheduler, Disk& disk, Observer& observer);

  // The copy is busy from each of these calls until handle_copy_change.
  // The directory counts as foreign unless `address_status` is ok.
  void open(const Status& address_status);
  void truncate_log(Lsn last_lsn);
  // Leaves an empty copy that is not intact until mark_intact. Foreign files, and those without
  // valid metadata, are only renamed.
  void erase();
  // The old data stays on disk until the imported copy is consistent and synced. If the old data is
  // damaged or `is_forked`, that includes the log up to `primary_lsn`, the primary's last record.
  void begin_import(Lsn primary_lsn, bool is_forked);
  // Returns to the old data. Precondition: has_incomplete_import().
  void abort_import();
  void import_piece(ByteView piece, Task on_written);

  bool is_busy() const { return is_busy_; }
  bool is_truncating() const { return is_truncating_; }
  // Returns whether an import lacks pieces or records.
  bool has_incomplete_import() { return is_importing_ || (is_import_staged() && !is_consistent()); }
  // See Storage::begin_import.
  bool is_import_staged() const { return is_loaded() && storage_.is_import_staged(); }
  // Returns whether the directory holds damaged data of this node, which an import can replace.
  bool is_damaged() const { return !damage_.ok(); }
  // Returns whether the copy is loaded and its log is valid, but a chunk is lost. The owner learns
  // of that through handle_storage_progress, and must get an import or call drop_damaged_copy.
  bool has_lost_chunk() const { return is_loaded() && is_damaged() && !is_replacing_damage_; }
  // Leads to handle_copy_loss.
  void drop_damaged_copy();
  bool has_foreign_files() const { return !foreign_file_prefix_.empty(); }
  bool is_loaded() const { return state_ != nullptr; }
  // Returns why the directory holds no usable copy; ok if it is loaded or busy.
  const Status& get_missing_reason() const { return missing_reason_; }
  // Returns whether the copy is loaded and has once been complete. It may be old.
  bool is_intact() const;
  // Durably records a lower bound for the node's ballot, without waiting. Returns the bound.
  Ballot raise_ballot(Ballot ballot);
  bool has_unsynced_promise() const { return unsynced_ballot_ != 0; }
  // Returns the highest LSN that is known to be persisted on a majority.
  Lsn get_persisted_lsn() const { return persisted_lsn_; }
  // Returns the last data record that the directory showed to be persisted when it was read, or 0.
  Lsn get_stored_persisted_lsn() const { return stored_persisted_lsn_; }
  // Returns whether the disk is neither full nor stalled, and no chunk is lost.
  bool is_disk_healthy() const;
  // Returns whether the disk is unhealthy, and clearly worse than another that has synced up to
  // `synced_lsn`, with `sync_latency` for its latest sync.
  bool is_disk_worse_than(Lsn synced_lsn, Duration sync_latency) const;
  Duration get_latest_sync_latency() const { return latest_sync_latency_; }
  // Returns whether the log exceeds its limit, and a checkpoint is about to shorten it.
  bool is_log_full() const;
  // See Storage::set_image_on_disk.
  void set_image_on_disk(bool is_on_disk);
  // Returns whether the image belongs in memory, but is not all there yet.
  bool is_loading_image() const;
  // Returns the smoothed time from flush_log until the end of the sync.
  Duration get_sync_latency() const { return sync_latency_.get_value(); }
  const LatencyHistogram& get_sync_histogram() const { return sync_histogram_; }
  ForkDetector& get_fork_detector() { return fork_detector_; }

  // The remaining methods require is_loaded().
  // After an import, the image is ahead of the log for a while.
  bool is_consistent() { return get_log().get_last_lsn() >= storage_.get_consistent_lsn(); }
  Storage& get_storage() { return storage_; }
  Log& get_log() { return storage_.get_log(); }
  // They cover the sealed records.
  const LogDigests& get_digests() const { return fork_detector_.get_digests(); }
  // Applies the rest of the log first.
  NodeState& get_state();
  // Lacks the records that the applier has queued.
  const NodeState& get_applied_state() const { return *state_; }
  BatchApplier& get_applier() { return *applier_; }
  const FailureLog& get_failure_log() const { return applier_->get_failure_log(); }
  const std::vector<PrimaryTerm>& get_terms() const { return applier_->get_terms(); }
  // Appends and applies a batch from the primary. Fails without effect if it is malformed or does
  // not continue the log. `previous_digest` is 0 if it is unknown.
  Status append_batch(ByteView batch, LogDigest previous_digest);
  void flush_log();
  void raise_persisted_lsn(Lsn lsn);
  void mark_intact(Task on_durable);
  // For the failure of a LogReader or CheckpointExport. Recycled records and a lack of descriptors
  // concern only that reader, and the storage repairs damage.
  void handle_read_failure(const Status& failure);
  // The host journal cannot be read, so the log may lack acknowledged records.
  void handle_journal_failure(const Status& failure);

 private:
  void handle_sealed_batch(ByteView batch) override;
  void handle_storage_progress() override;
  void handle_storage_failure(const Status& failure) override;
  void handle_image_progress() override { observer_.handle_image_progress(); }

  // Returns whether the disk is unhealthy for a reason other than a slow sync.
  bool is_disk_blocked() const;
  void begin_operation();
  void finish_operation(Status status);
  void clear_replaced_damage();
  Status reload(bool is_truncated);
  void start_due_checkpoint();
  void watch_background_io();

  const ClusterId cluster_id_;
  const NodeId node_id_;
  const ReplicaOptions& options_;
  Scheduler& scheduler_;
  Disk& disk_;
  Observer& observer_;
  Storage storage_;
  std::unique_ptr<NodeState> state_;
  std::optional<BatchApplier> applier_;  // Set with state_.
  ForkDetector fork_detector_;
  bool is_busy_ = false;
  bool is_importing_ = false;
  bool is_truncating_ = false;
  Status missing_reason_;
  // Set until an import has replaced the damaged data.
  Status damage_;
  // The damaged data still has its whole log.
  bool is_log_valid_ = false;
  bool is_replacing_damage_ = false;
  // Set while the directory holds the files of another node or address.
  std::string foreign_file_prefix_;
  Ballot ballot_ = 0;
  Ballot unsynced_ballot_ = 0;  // Of the promise that is being written, or 0.
  Lsn persisted_lsn_ = 0;
  std::pair<uint64_t, Lsn> log_before_import_;  // Its id and its synced LSN.
  Lsn persisted_lsn_before_import_ = 0;
  Lsn stored_persisted_lsn_ = 0;

  // The oldest flush that is not yet synced.
  struct PendingSync {
    Lsn lsn;
    TimePoint start_time;
  };
  std::optional<PendingSync> pending_sync_;
  Lsn flushed_lsn_ = 0;
  SmoothedDuration sync_latency_;
  Duration latest_sync_latency_{};
  LatencyHistogram sync_histogram_;
  Timer operation_timer_;
  Timer checkpoint_timer_;
  // The load of the image, or a checkpoint that updates wait for, has not advanced for
  // disk_stall_timeout.
  bool is_background_io_stalled_ = false;
  Timer background_io_timer_;
};

}  // namespace minitx
