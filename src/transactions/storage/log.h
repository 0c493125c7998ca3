// The redo log of one replica, with group commit. Record payloads are opaque.
#pragma once

#include <algorithm>
#include <deque>
#include <memory>
#include <vector>

#include "storage/disk_queue.h"
#include "storage/log_confirmation.h"
#include "storage/log_scan.h"
#include "storage/log_tail.h"
#include "storage/segment_pool.h"

namespace minitx {

class LogReader;

// One write is in flight at a time, and never touches a block that holds synced data.
class Log {
 public:
  // Durably stores `segment`.
  using SequenceWriter =
      absl::AnyInvocable<void(const NewestSegment& segment, DiskCallback callback)>;

  // Continues the log of `scan` in a new segment. Calls `on_synced` after each write, and
  // when get_submitted_lsn() has grown.
  // Precondition: the scanned files are durable, and the torn one is removed.
  Log(StorageContext& context, const LogAnchor& anchor, LogScan scan, Task on_synced,
      SequenceWriter store_sequence);
  ~Log();

  // Appends a record of `size` bytes, at most kMaxMessageBytes, which `fill` writes. Never fails.
  // Precondition: `lsn` is get_last_lsn() + 1 or has a later ballot.
  void append_record(Lsn lsn, size_t size, absl::FunctionRef<void(char*)> fill);
  // Appends one batch from another replica; apply it with visit_records. Appends nothing and fails
  // with kCorruption if it is malformed, or kFailedPrecondition if it does not follow
  // get_last_lsn(). StorageHandler::handle_sealed_batch is not called for it.
  Status append_batch(ByteView batch);
  // Passes the records that are not yet in a batch to StorageHandler::handle_sealed_batch.
  void seal_batch();
  // Seals, and syncs every appended record: now, or when the write in flight has finished.
  void flush();
  // Creates the file of the LogTailWriter, so that the first submit_records does not wait for that.
  void prepare_submission();
  // Makes get_submitted_lsn() reach get_sealed_lsn(), if possible before the sync. Call flush too.
  void submit_records();

  uint64_t get_log_id() const { return log_id_; }
  Lsn get_last_lsn() const { return last_lsn_; }
  // The last record of the last batch.
  Lsn get_sealed_lsn() const { return sealed_lsn_; }
  Lsn get_synced_lsn() const { return index_.get_end_lsn(); }
  // The records up to this LSN reach the disk even if the process never runs again.
  Lsn get_submitted_lsn() const { return std::max(get_synced_lsn(), tail_.get_submitted_lsn()); }
  // The confirmation file and the NewestSegment show that the records up to this LSN were synced,
  // so that their loss cannot pass as a torn tail. It does not advance while is_damaged().
  Lsn get_confirmed_lsn() const { return confirmed_lsn_; }
  // Makes get_confirmed_lsn() reach get_synced_lsn(), unless a confirmation is in flight.
  void confirm_synced_records();
  bool is_storing_newest_segment() const { return is_storing_sequence_; }
  // The records after this LSN can be read. At most the LSN of the checkpoint, unless is_damaged().
  Lsn get_start_lsn() const { return std::max(index_.get_start_lsn(), damaged_lsn_); }
  // The last LSN of each ballot that has a record, ascending, also before get_start_lsn().
  const std::vector<Lsn>& get_ballot_ends() const { return ballot_ends_; }

  // Keeps the records after `lsn` for a lagging follower, while their obsolete segments are smaller
  // than `max_bytes` or than the checkpoint. Initially the largest LSN, which keeps nothing.
  void set_retained_lsn(Lsn lsn, uint64_t max_bytes = UINT64_MAX) {
    retained_lsn_ = lsn;
    max_retained_bytes_ = max_bytes;
  }

  // The remaining methods are for the other parts of the storage engine.

  // The next frame stores `lsn`. An idle log appends an empty frame for it.
  void set_persisted_lsn(Lsn lsn);
  // The highest persisted LSN in a frame that the log had when it was opened.
  Lsn get_scanned_persisted_lsn() const { return scanned_persisted_lsn_; }
  uint64_t get_unsynced_bytes() const { return open_frame_.get_size() + written_frame_.get_size(); }
  // The end of the last frame that this object has synced and a restart needs, or an empty value.
  const NewestSegment& get_synced_end() const { return synced_end_; }
  // Grows by the size of each write.
  uint64_t get_position() const { return position_; }
  uint64_t get_checkpoint_position() const { return checkpoint_position_; }
  uint64_t get_replay_bytes() const { return position_ - checkpoint_position_; }
  // Returns the anchor of a checkpoint. Precondition: checkpoint_lsn <= synced_lsn <=
  // get_synced_lsn().
  LogAnchor make_anchor(Lsn checkpoint_lsn, Lsn synced_lsn) const;
  // Recycles the segments that the durable `anchor` does not need. Its checkpoint began at
  // `checkpoint_position`.
  void advance_anchor(const LogAnchor& anchor, uint64_t checkpoint_position);
  // Releases the segments before the anchor that are not retained. A full disk retains none.
  void release_obsolete_segments();
  // Durably removes the records after `last_lsn`. Nothing may be appended until `on_done` runs.
  void truncate_suffix(Lsn last_lsn, Task on_done);
  // Visits the records after `after_lsn`, synced or not. Blocks.
  Status replay_records(Lsn after_lsn, RecordVisitor visitor);
  // `operation` runs after the write that reaches `lsn`, which counts as synced only afterwards.
  void set_sync_barrier(Lsn lsn, DiskQueue::Operation operation) {
    sync_barrier_ = {lsn, std::move(operation)};
  }
  // `find_removed_file` returns the name of a missing file, other than a segment, that a restart
  // needs, or nullptr.
  void set_file_check(absl::AnyInvocable<const char*()> find_removed_file) {
    find_removed_file_ = std::move(find_removed_file);
  }
  // Marks the log as damaged if a restart lacks a file. Each write does so too.
  void check_files();
  // Marks the log as damaged unless a restart from `anchor` would read every synced record. Blocks.
  void verify_segments(const LogAnchor& anchor);
  // Returns whether damage has been found in a segment that a restart needs.
  bool is_damaged() const { return damaged_sequence_ >= first_segment_sequence_; }
  // Returns whether a checkpoint would now make the damaged segments obsolete.
  bool awaits_checkpoint() const {
    return is_damaged() && index_.get_segments().back().sequence > damaged_sequence_;
  }

 private:
  friend class LogReader;

  struct Truncation {
    Lsn last_lsn = 0;
    Task on_done;
  };

  struct SyncBarrier {
    Lsn lsn;
    DiskQueue::Operation operation;
  };

  // The records of segment `sequence` cannot be read up to `last_lsn`.
  void mark_damaged(uint64_t sequence, Lsn last_lsn, const Status& damage);
  bool is_segment_damaged() const { return is_damaged() && segment_.sequence == damaged_sequence_; }
  void start_next_write();
  void start_write();
  void continue_submission();
  void switch_segment(Lsn previous_lsn);
  void finish_write();
  void store_newest_segment();
  void update_confirmed_lsn();
  void shrink_frame_buffers();
  void remember_written_batches();
  bool needs_idle_frame() const;
  void schedule_idle_frame();
  // Returns the concatenations of sealed batches that are in memory, in log order.
  std::vector<ByteView> list_batches_in_memory() const;

  StorageContext& context_;
  const uint64_t log_id_;
  uint64_t first_segment_sequence_;
  Task on_synced_;
  absl::AnyInvocable<const char*()> find_removed_file_ = [] { return nullptr; };
  SequenceWriter store_sequence_;
  SegmentPool pool_;
  LogIndex index_;
  // Until the first replay.
  SpanCache span_cache_;
  std::vector<Lsn> ballot_ends_;
  Lsn last_lsn_;
  Lsn sealed_lsn_;
  Lsn confirmed_lsn_ = 0;
  // The last record that the confirmation file covers, or the metadata in its place.
  Lsn confirmation_file_lsn_ = 0;
  NewestSegment synced_end_;
  // Of the durable NewestSegment.
  uint64_t stored_sequence_ = 0;
  bool is_storing_sequence_ = false;
  bool is_confirming_in_metadata_ = false;
  uint64_t position_ = 0;
  uint64_t checkpoint_position_ = 0;

  // Collects the next frame. The batch at `batch_offset_` is open if `batch_.record_count` > 0.
  AlignedBuffer open_frame_;
  size_t batch_offset_ = 0;
  BatchHeader batch_;
  bool is_write_requested_ = false;
  std::optional<Truncation> truncation_;
  std::optional<SyncBarrier> sync_barrier_;
  // Of the last span that is known to be damaged, or 0.
  uint64_t damaged_sequence_ = 0;
  Lsn damaged_lsn_ = 0;

  // The frame in flight, if it is not empty, at `offset_` of `segment_`.
  AlignedBuffer written_frame_;
  FrameHeader frame_;
  LogSegment segment_;
  uint64_t offset_ = 0;
  std::unique_ptr<File> file_;
  bool is_previous_file_removed_ = false;

  Lsn scanned_persisted_lsn_ = 0;
  Lsn persisted_lsn_ = 0;
  // The value of persisted_lsn_ at the start of the last write.
  Lsn written_persisted_lsn_ = 0;
  Lsn retained_lsn_ = ~Lsn{0};
  uint64_t max_retained_bytes_ = 0;
  std::vector<const LogReader*> readers_;
  // The latest synced batches, kept while there is a reader so that it can reach a growing end.
  std::deque<Bytes> recent_batches_;
  uint64_t recent_bytes_ = 0;

  Timer idle_timer_;
  DiskQueue queue_;
  DiskQueue sequence_queue_{context_};
  LogConfirmationWriter confirmation_writer_{context_};

  // The tail file can hold the only copy of the records up to this LSN, from an earlier process.
  Lsn recovered_lsn_ = 0;
  Lsn requested_submission_lsn_ = 0;
  LogTailWriter tail_{context_, log_id_, [this] {
                        continue_submission();
                        on_synced_();
                      }};
};

// Returns the last LSN that two logs of one node share, given their Log::get_ballot_ends(), or 0.
Lsn find_common_lsn(const std::vector<Lsn>& left_ends, const std::vector<Lsn>& right_ends);

}  // namespace minitx
