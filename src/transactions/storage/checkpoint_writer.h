// Writes fuzzy, incremental checkpoints in small steps between the events of the commit path.
//
// A checkpoint adds one extent with the changed lines to each changed chunk, and compacts a few
// chunks whose extents have accumulated. Only compaction needs a chunk to be loaded.
#pragma once

#include "storage/checkpoint_store.h"
#include "storage/compaction_policy.h"
#include "storage/log.h"
#include "storage/memory_image.h"
#include "storage/paced_transfer.h"

namespace minitx {

// Storage documents the public methods.
class CheckpointWriter {
 public:
  // Calls `on_finished` after each checkpoint.
  CheckpointWriter(StorageContext& context, CheckpointStore& store, MemoryImage& image, Log& log,
                   Task on_finished);

  bool is_due() const;
  // Makes a checkpoint due for a damaged chunk, however short the log is.
  // After a failed repair it keeps its pauses, since such repairs can repeat without end.
  void request_checkpoint(bool has_failed_repair) {
    is_requested_ = true;
    has_failed_repair_ = has_failed_repair;
  }
  bool is_repairing() const { return is_requested_ || is_request_running_ || log_.is_damaged(); }
  void expedite_repair();
  bool is_running() const { return phase_ != Phase::kIdle; }
  bool is_committing() const { return phase_ == Phase::kCommitting; }
  // Returns whether updates must wait for the running checkpoint, to bound the time of a restart.
  bool is_blocking_updates() const { return is_running() && is_replay_too_long(); }
  bool is_replay_too_long() const {
    return std::max(log_.get_replay_bytes(), earlier_written_bytes_ + image_.get_written_bytes()) >
           context_.options.get_max_replay_bytes();
  }
  void begin_checkpoint(Bytes snapshot);
  // Call it whenever `persisted_lsn` or the synced LSN advances.
  void commit_if_persisted(Lsn persisted_lsn);

 private:
  enum class Phase : uint8_t { kIdle, kCopying, kWaitingForLog, kCommitting };

  void run_step();
  // These functions return false if the next chunk has to be loaded first.
  bool copy_next_extent();
  bool begin_next_chunk();
  // Returns by how many bytes the log is ahead of the schedule of the checkpoint.
  int64_t get_lag_bytes() const;
  // Until a repair ends, memory may hold the only intact copy.
  bool is_repair_urgent() const {
    return is_repairing() && (!has_failed_repair_ || log_.is_damaged());
  }
  Duration get_pause(Duration write_time) const;
  void finish_copying();
  void commit_manifest();
  void finish_checkpoint();
  void set_due_bytes(uint64_t checkpoint_bytes);

  StorageContext& context_;
  CheckpointStore& store_;
  MemoryImage& image_;
  Log& log_;
  Task on_finished_;
  Phase phase_ = Phase::kIdle;
  bool is_requested_ = false;
  bool is_request_running_ = false;
  bool is_repair_expedited_ = false;
  bool has_failed_repair_ = false;
  Lsn persisted_lsn_ = 0;
  // The log volume after which a checkpoint is due.
  uint64_t due_bytes_ = 0;
  // Log::get_position and checkpoint_written_bytes at the start of the running checkpoint.
  uint64_t begin_position_ = 0;
  uint64_t begin_written_bytes_ = 0;
  // MemoryImage::get_written_bytes before the start of the running checkpoint, or 0.
  uint64_t earlier_written_bytes_ = 0;
  CompactionPolicy policy_;

  Manifest manifest_;
  // The chunks to copy. The last update is incomplete if `page_index_` is not 0.
  std::vector<uint32_t> chunk_indexes_;
  std::vector<ChunkUpdate> updates_;
  uint32_t page_index_ = 0;
  CopyMode copy_mode_ = CopyMode::kChangedLines;
  // The next chunk has been chosen for compaction.
  bool is_compaction_chosen_ = false;

  std::vector<Extent> step_extents_;
  AlignedBuffer step_buffer_;
  PacedTransfer transfer_;
  std::unique_ptr<File> file_;
  Timer timer_;
  DiskQueue queue_;
};

}  // namespace minitx
