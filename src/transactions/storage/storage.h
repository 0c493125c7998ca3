// Everything that one replica stores: metadata, redo log, image and checkpoint.
// docs/file-formats.md describes the files.
//
// Start: read_metadata, then open or format, then reload. Destroying a Storage at any time is
// equivalent to a process crash, and suppresses its callbacks.
#pragma once

#include <map>
#include <memory>

#include "base/codec.h"
#include "config/cluster_config.h"
#include "env/disk.h"
#include "storage/checkpoint_export.h"
#include "storage/journal_link.h"
#include "storage/log.h"
#include "storage/log_reader.h"
#include "storage/memory_image.h"
#include "storage/storage_handler.h"
#include "storage/storage_options.h"

namespace minitx {

inline constexpr const char* kMetadataName = "metadata";
// An optional mirrored file of the owner.
inline constexpr const char* kMembershipName = "membership";

struct ReplicaMetadata {
  ClusterId cluster_id = 0;
  NodeId node_id = 0;
  Ballot promised_ballot = 0;
  // Opaque. Empty after a restore from a backup.
  Bytes replica_state;
  MINITX_FIELDS(cluster_id, node_id, promised_ballot, replica_state)
};

// Changes no file. Fails with kNotFound if the directory is empty, or kCorruption. The ids in the
// result identify a foreign directory.
StatusOr<ReplicaMetadata> read_metadata(Disk& disk);
// Sets `persisted_lsn`, if given, to the persisted LSN that the metadata has for the result's log.
StatusOr<NewestSegment> read_newest_segment(Disk& disk, Lsn* persisted_lsn = nullptr);
// Returns the concatenated batches that only the tail file or the host journal holds, for the log
// with `log_id` and `index`. Changes no file.
StatusOr<Bytes> read_journaled_tail(Disk& disk, uint64_t log_id, const LogIndex& index);

class CheckpointImport;
class CheckpointScrubber;
class CheckpointWriter;
class ImageEvictor;
class ImageLoader;

class Storage {
 public:
  Storage(const StorageOptions& options, Disk& disk, Scheduler& scheduler, StorageHandler& handler);
  ~Storage();

  // open, format, truncate_log and begin_import are exclusive operations. Destroy every LogReader
  // and CheckpointExport first. Until the callback runs, call only save_metadata, get_metadata,
  // get_statistics, open, format or the destructor; afterwards call reload before using the image.
  // Each abandons a running checkpoint, and invalidates the reference from get_log. The callback
  // may call any method. It does not run after StorageHandler::handle_storage_failure.

  // Verifies the log, cuts a torn tail, syncs what it found, and appends the batches of the tail
  // file and of the host journal. Fails with kCorruption, naming file and offset, if synced data is
  // damaged.
  void open(StorageCallback callback);
  // Like open, with an empty log and image, whatever the directory held. `metadata` is durable
  // before any data is erased. Abandons any other exclusive operation.
  void format(const ReplicaMetadata& metadata, StorageCallback callback);
  // Durably removes the records after `last_lsn`, which is 0 or the LSN of a record. Fails with
  // kFailedPrecondition if the checkpoint depends on a later record; format or import then.
  void truncate_log(Lsn last_lsn, StorageCallback callback);
  // Replaces log and checkpoint with the pieces of a CheckpointExport. Call import_piece for each
  // piece, at once if convenient. Afterwards the log ends at CheckpointExport::get_lsn().
  //
  // The import is staged beside the old data until its log is synced up to get_consistent_lsn(),
  // which is at least `required_lsn` meanwhile. A crash, open or begin_import before that returns
  // to the old data, and truncate_log is not allowed. Of the old data, only the manifest must be
  // valid.
  void begin_import(StorageCallback callback, Lsn required_lsn = 0);
  bool is_import_staged() const { return import_commit_lsn_.has_value(); }
  // `on_written` is for flow control, and runs in call order. It does not run for the last piece
  // or after an error, which the callback of begin_import reports.
  void import_piece(ByteView piece, Task on_written);

  // Resets the image to the checkpoint, calls `restore_snapshot` unless there is no checkpoint,
  // then calls `apply_record` for each later record, ballot starts included. Blocks. The image then
  // loads on demand and, unless it is on disk, in the background.
  Status reload(absl::FunctionRef<Status(ByteView snapshot)> restore_snapshot,
                RecordVisitor apply_record);

  // The value last passed to save_metadata or format, durable or not.
  const ReplicaMetadata& get_metadata() const { return metadata_; }
  // Atomically replaces the metadata. Calls may overlap; their callbacks run in order, once that
  // value or a later one is durable. Errors go to StorageHandler::handle_storage_failure.
  void save_metadata(const ReplicaMetadata& metadata, Task on_durable);

  const std::string& get_directory() const { return context_.disk.get_directory(); }
  Log& get_log() { return *log_; }
  JournalLink& get_journal_link() { return journal_link_; }
  // The same object for the lifetime of the Storage.
  Image& get_image() { return image_; }
  // An image on disk keeps in memory only what has changed since the checkpoint. A loaded range can
  // then become unloaded in any later event, so only Image::write is of use. Initially false. May
  // be called at any time.
  void set_image_on_disk(bool is_on_disk);
  // See MemoryImage::reserve_size. May be called at any time.
  void reserve_image(uint64_t size) { image_.reserve_size(size); }
  bool is_image_on_disk() const { return image_.is_on_disk(); }
  // kUnavailable: syncs or checkpoints lag, so updates should wait. kResourceExhausted: the disk is
  // full; writes are retried and nothing is lost.
  Status get_write_status() const;
  StorageStatistics get_statistics() const;

  // Cheap; poll it in handle_storage_progress. False while a checkpoint or an eviction runs.
  bool is_checkpoint_due() const;
  bool is_checkpoint_running() const;
  // Returns whether the log after the checkpoint, or the total of its writes, exceeds its limit.
  bool is_replay_too_long() const;
  // Starts a paced checkpoint. `snapshot` and the image must reflect exactly the records up to
  // get_log().get_last_lsn(), and the image every appended record whenever control is in the event
  // loop. Precondition: !is_checkpoint_running().
  void begin_checkpoint(Bytes snapshot);
  // Declares that no record up to `lsn` can be truncated. A checkpoint completes, and the log
  // before it is recycled, only once this LSN and the synced LSN cover all that it contains.
  void set_persisted_lsn(Lsn lsn);
  // The LSN of the checkpoint's snapshot; 0 if there is no checkpoint.
  Lsn get_checkpoint_lsn() const;
  // The checkpoint is fuzzy: the image is consistent only once the log has reached this LSN. It
  // exceeds the last LSN only after an import.
  Lsn get_consistent_lsn() const;
  // The highest value of set_persisted_lsn in the manifest, in the metadata, which gets it once per
  // scrub_interval, or in a frame that the log had when it was opened.
  Lsn get_stored_persisted_lsn() const;
  // Meaningless if there is no checkpoint.
  ByteView get_snapshot() const { return store_->get_manifest().snapshot; }
  // Also works without a checkpoint: the export then has LSN 0.
  std::unique_ptr<CheckpointExport> export_checkpoint();

  // Returns whether damage that a CheckpointExport, a LogReader or the scrubber has found is being
  // repaired from memory, by a checkpoint, or whether verify_files may still find damage in the
  // only copy. Start no export meanwhile.
  bool is_repairing() const;
  // Returns whether a chunk has recently been damaged again after its repair.
  bool has_failed_repair() const {
    return context_.scheduler.get_time() < failed_repair_expiry_time_;
  }
  // Lets the next checkpoint of a repair complete although its records are not persisted, for an
  // owner that cannot get them persisted first. truncate_log may then fail.
  void expedite_repair();
  // For a graceful stop. Reads back what a restart needs, and starts the repair of any damage. The
  // extents are read only if `is_only_copy`, or if their file is too short. Returns whether that
  // has ended or is_repairing(); otherwise, call it again after the next storage progress. Blocks.
  bool verify_files(bool is_only_copy);
  // Returns whether verify_files has a step left that it has not started.
  bool awaits_verification() const;

 private:
  // Destroys every component but the log and the metadata file.
  void begin_exclusive_operation(StorageCallback callback);
  void finish_exclusive_operation(Status status);
  // The next five report a failure through finish_exclusive_operation.
  void open_checkpoint(Task on_open);
  void open_log();
  void recover_journal();
  void open_imported_log(Lsn required_lsn);
  void erase_data(Task on_erased);
  void create_log(LogScan scan);
  Status append_journal_batches();
  Status append_recovered_batches(ByteView batches);
  void update_journal_link();
  void commit_import(std::vector<std::string> old_segment_names, DiskCallback callback);
  // Frees the space that an abandoned import or checkpoint has added to the extent file.
  void trim_extent_file();
  // Makes `queue_` wait until the metadata is durable.
  void wait_for_metadata();
  void store_metadata() {
    metadata_file_->store(
        encode(metadata_, newest_segment_, stored_persisted_lsn_, journal_link_.get_reference()));
  }
  void store_newest_segment(const NewestSegment& segment, DiskCallback callback);
  void run_metadata_callback();
  // Rewrites from memory, once per scrub_interval, what has been removed from the directory.
  const char* find_removed_file() const;
  void schedule_file_check();
  bool is_extent_file_too_short() const;
  void start_eviction();
  void repair_chunk(uint32_t chunk_index, const Status& damage);

  StorageContext context_;
  ReplicaMetadata metadata_;
  NewestSegment newest_segment_;
  // Of the log of `newest_segment_`.
  Lsn stored_persisted_lsn_ = 0;
  // Since the last exclusive operation.
  Lsn persisted_lsn_ = 0;
  std::unique_ptr<MirroredFile> metadata_file_;
  // The callbacks of save_metadata whose values are durable.
  std::deque<Task> metadata_callbacks_;
  Timer metadata_timer_;
  // By chunk index: the number of checkpoints when its repair was first requested.
  std::map<uint32_t, uint64_t> repair_counts_;
  TimePoint repair_expiry_time_ = TimePoint::min();
  TimePoint failed_repair_expiry_time_ = TimePoint::min();
  JournalLink journal_link_{
      context_, [this](Task on_durable) { save_metadata(metadata_, std::move(on_durable)); }};

  // The state of the exclusive operation.
  StorageCallback callback_;
  std::unique_ptr<File> recovered_file_;
  std::unique_ptr<MirroredFile> erased_manifest_;
  std::unique_ptr<DiskQueue> queue_;
  Timer callback_timer_;

  MemoryImage image_;
  std::unique_ptr<CheckpointStore> store_;
  std::unique_ptr<Log> log_;
  std::unique_ptr<CheckpointImport> import_;
  // Set while an import is staged.
  std::optional<Lsn> import_commit_lsn_;
  std::unique_ptr<ImageLoader> loader_;
  std::unique_ptr<ImageEvictor> evictor_;
  std::unique_ptr<CheckpointWriter> writer_;
  std::unique_ptr<CheckpointScrubber> scrubber_;
  Timer file_check_timer_{context_.scheduler};
  // The progress of verify_files since the last exclusive operation.
  enum class Verification : uint8_t { kNotStarted, kRunning, kFinished };
  Verification verification_ = Verification::kNotStarted;
  bool is_verifying_only_copy_ = false;
  std::optional<Lsn> verified_checkpoint_lsn_;
  std::unique_ptr<DiskQueue> verification_queue_;
};

}  // namespace minitx
