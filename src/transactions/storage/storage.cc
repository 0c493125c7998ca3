#include "storage/storage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "storage/checkpoint_import.h"
#include "storage/checkpoint_scrubber.h"
#include "storage/checkpoint_writer.h"
#include "storage/image_evictor.h"
#include "storage/image_loader.h"

namespace minitx {
namespace {

// The size of a LogSpan, in units of step_bytes.
constexpr uint64_t kSpanStepCount = 4;
// A repair is remembered until no chunk has been found damaged for this long.
constexpr Duration kRepairLifetime = 60s;

bool is_data_file(const std::string& name) {
  return is_segment_name(name) || name == kExtentFileName;
}

Status remove_data_files(Disk& disk) {
  MINITX_ASSIGN_OR_RETURN(const auto names, disk.list_files());
  for (const std::string& name : names) {
    if (is_data_file(name)) MINITX_RETURN_IF_ERROR(disk.remove_file(name));
  }
  return {};
}

StatusOr<ReplicaMetadata> read_stored_metadata(Disk& disk, MirroredValue& stored,
                                               NewestSegment& newest_segment,
                                               Lsn* persisted_lsn = nullptr,
                                               JournalReference* journal = nullptr) {
  StatusOr<MirroredValue> value = read_mirrored_value(disk, kMetadataName);
  if (value.status().code() == StatusCode::kNotFound) {
    MINITX_ASSIGN_OR_RETURN(const auto names, disk.list_files());
    // Earlier releases number their segments from log-000001.
    const auto holds_data = [](const std::string& name) {
      return is_data_file(name) || (is_legacy_segment_name(name) && name.starts_with("log-00"));
    };
    if (std::ranges::any_of(names, holds_data)) {
      return Status(StatusCode::kCorruption, value.status().message());
    }
  }
  if (!value.ok()) return value.status();
  stored = *std::move(value);
  Decoder decoder(stored.payload);
  ReplicaMetadata metadata;
  Lsn lsn = 0;
  JournalReference reference;
  // Format version 2 and earlier end after the ReplicaMetadata.
  const auto read_optional = [&](auto& value) {
    return decoder.get_remainder().empty() || decoder.read(value);
  };
  if (!decoder.read(metadata) || !read_optional(newest_segment) || !read_optional(lsn) ||
      !read_optional(reference) || !decoder.get_remainder().empty()) {
    return make_damage_error(disk, kMetadataName, 0, "malformed replica metadata");
  }
  if (persisted_lsn != nullptr) *persisted_lsn = lsn;
  if (journal != nullptr) *journal = reference;
  return metadata;
}

}  // namespace

StatusOr<ReplicaMetadata> read_metadata(Disk& disk) {
  MirroredValue stored;
  NewestSegment newest_segment;
  return read_stored_metadata(disk, stored, newest_segment);
}

StatusOr<NewestSegment> read_newest_segment(Disk& disk, Lsn* persisted_lsn) {
  MirroredValue stored;
  NewestSegment newest_segment;
  MINITX_RETURN_IF_ERROR(
      read_stored_metadata(disk, stored, newest_segment, persisted_lsn).status());
  return newest_segment;
}

StatusOr<Bytes> read_journaled_tail(Disk& disk, uint64_t log_id, const LogIndex& index) {
  MirroredValue stored;
  NewestSegment newest_segment;
  JournalReference journal;
  MINITX_RETURN_IF_ERROR(
      read_stored_metadata(disk, stored, newest_segment, nullptr, &journal).status());
  MINITX_ASSIGN_OR_RETURN(const Bytes tail, read_log_tail(disk, log_id, index));
  if (!journal.extends_log(log_id)) return tail;
  Lsn last_lsn = index.get_end_lsn();
  for (ByteView batches = tail; !batches.empty();) {
    last_lsn = get_batch_header(take_batch(batches)).get_last_lsn();
  }
  MINITX_ASSIGN_OR_RETURN(const Bytes batches, read_journal_batches(disk, journal, last_lsn));
  return tail + batches;
}

Storage::Storage(const StorageOptions& options, Disk& disk, Scheduler& scheduler,
                 StorageHandler& handler)
    : context_{options, disk, scheduler, handler},
      metadata_timer_(scheduler),
      callback_timer_(scheduler),
      image_([this](uint32_t chunk_index) {
        if (loader_ != nullptr) loader_->request_chunk(chunk_index);
      }) {
  image_.limit_deferred_writes(options.max_deferred_write_bytes);
  context_.release_disk_space = [this] {
    if (log_ != nullptr) log_->release_obsolete_segments();
  };
}

Storage::~Storage() = default;

void Storage::begin_exclusive_operation(StorageCallback callback) {
  callback_ = std::move(callback);
  callback_timer_.cancel();
  file_check_timer_.cancel();
  persisted_lsn_ = 0;
  verification_ = Verification::kNotStarted;
  is_verifying_only_copy_ = false;
  verified_checkpoint_lsn_.reset();
  verification_queue_.reset();
  scrubber_.reset();
  writer_.reset();
  evictor_.reset();
  loader_.reset();
  import_.reset();
  import_commit_lsn_.reset();
  store_.reset();
  erased_manifest_.reset();
  recovered_file_.reset();
  queue_ = std::make_unique<DiskQueue>(context_);
}

void Storage::finish_exclusive_operation(Status status) {
  callback_timer_.defer([this, status = std::move(status)] {
    import_.reset();
    erased_manifest_.reset();
    recovered_file_.reset();
    context_.statistics.checkpoint_time = context_.scheduler.get_time();
    std::exchange(callback_, nullptr)(status);
  });
}

void Storage::open(StorageCallback callback) {
  begin_exclusive_operation(std::move(callback));
  log_.reset();
  if (metadata_file_ == nullptr) {
    MirroredValue stored;
    JournalReference journal;
    StatusOr<ReplicaMetadata> metadata = read_stored_metadata(
        context_.disk, stored, newest_segment_, &stored_persisted_lsn_, &journal);
    if (!metadata.ok()) return finish_exclusive_operation(metadata.status());
    metadata_ = *std::move(metadata);
    if (Status status = journal_link_.restore(journal); !status.ok()) {
      return finish_exclusive_operation(std::move(status));
    }
    metadata_file_ = std::make_unique<MirroredFile>(context_, kMetadataName, stored);
  }
  open_checkpoint([this] {
    wait_for_metadata();
    trim_extent_file();
    queue_->push_task([this] { open_log(); });
  });
}

void Storage::open_checkpoint(Task on_open) {
  MirroredValue stored;
  StatusOr<Manifest> manifest = read_manifest(context_.disk, stored);
  if (!manifest.ok()) return finish_exclusive_operation(manifest.status());
  store_ = std::make_unique<CheckpointStore>(context_, stored, *std::move(manifest));
  store_->wait_until_durable(std::move(on_open));
}

void Storage::trim_extent_file() {
  queue_->push([this](DiskCallback callback) {
    auto file = open_extent_file(context_.disk);
    const uint64_t size = store_->get_allocator().get_end_offset();
    if (!file.ok() || (*file)->get_size() <= size) return callback({});
    recovered_file_ = *std::move(file);
    recovered_file_->truncate(size, std::move(callback));
  });
}

void Storage::open_log() {
  StatusOr<LogScan> scan =
      scan_log(context_.disk, store_->get_manifest().anchor, newest_segment_,
               kSpanStepCount * context_.options.step_bytes, context_.options.max_scan_cache_bytes);
  if (!scan.ok()) return finish_exclusive_operation(scan.status());
  if (!scan->legacy_file_names.empty()) {
    for (const std::string& name : scan->legacy_file_names) {
      queue_->push([this, name](DiskCallback callback) {
        callback(context_.disk.rename_file(name, name + std::string(kSegmentNameSuffix)));
      });
    }
    queue_->push_directory_sync();
    return queue_->push_task([this] { open_log(); });
  }
  StatusOr<Bytes> tail =
      read_log_tail(context_.disk, store_->get_manifest().anchor.log_id, scan->index);
  if (!tail.ok()) return finish_exclusive_operation(tail.status());
  std::vector<std::string> removed_names = scan->unreadable_file_names;
  if (!scan->torn_file_name.empty()) removed_names.push_back(scan->torn_file_name);
  for (const std::string& name : removed_names) {
    queue_->push(
        [this, name](DiskCallback callback) { callback(context_.disk.remove_file(name)); });
    queue_->push_directory_sync();
  }
  if (!scan->index.get_segments().empty()) {
    queue_->push_open(scan->index.get_segments().back().file_name, recovered_file_);
    // Each start begins a new segment, so repeated crashes would add one each to a full log.
    if (scan->index.count_bytes_before(UINT64_MAX) > context_.options.get_max_replay_bytes()) {
      queue_->push([this, size = scan->index.trim_last_segment()](DiskCallback callback) {
        recovered_file_->truncate(size, std::move(callback));
      });
    }
    // After a process crash, the last frame can be readable without being durable.
    queue_->push_sync(recovered_file_);
    queue_->push([this,
                  sequence = scan->index.get_segments().back().sequence](DiskCallback callback) {
      store_newest_segment({store_->get_manifest().anchor.log_id, sequence}, std::move(callback));
    });
  }
  queue_->push_task([this, scan = *std::move(scan), tail = *std::move(tail)]() mutable {
    create_log(std::move(scan));
    Status status = append_recovered_batches(tail);
    status.ok() ? recover_journal() : finish_exclusive_operation(std::move(status));
  });
}

void Storage::recover_journal() {
  update_journal_link();
  if (!journal_link_.extends_log(log_->get_log_id())) return finish_exclusive_operation({});
  const auto result = std::make_shared<Status>();
  queue_->push([this, result](DiskCallback callback) {
    journal_link_.recover([result, callback = std::move(callback)](const Status& status) mutable {
      *result = status;
      callback(status.code() == StatusCode::kCorruption ? Status() : status);
    });
  });
  queue_->push_task([this, result] {
    Status status = result->ok() ? append_journal_batches() : *result;
    if (!is_rule_enabled(SafetyRule::kJournalDamage)) status = {};
    if (status.ok()) journal_link_.release(log_->get_last_lsn());
    finish_exclusive_operation(std::move(status));
  });
}

Status Storage::append_journal_batches() {
  if (!is_rule_enabled(SafetyRule::kJournalRecovery)) return {};
  MINITX_ASSIGN_OR_RETURN(const Bytes batches, journal_link_.take_batches(log_->get_last_lsn()));
  return append_recovered_batches(batches);
}

Status Storage::append_recovered_batches(ByteView batches) {
  MINITX_RETURN_IF_ERROR(
      visit_batches(batches, [this](ByteView batch) { return log_->append_batch(batch); }));
  log_->flush();
  return {};
}

void Storage::update_journal_link() {
  if (is_import_staged()) return;
  journal_link_.handle_log_progress(log_->get_log_id(), log_->get_synced_lsn());
}

void Storage::create_log(LogScan scan) {
  log_ = std::make_unique<Log>(
      context_, store_->get_manifest().anchor, std::move(scan),
      [this] {
        update_journal_link();
        if (writer_ != nullptr) writer_->commit_if_persisted(0);
        if (!callback_) context_.handler.handle_storage_progress();
      },
      [this](const NewestSegment& segment, DiskCallback callback) {
        store_newest_segment(segment, std::move(callback));
      });
}

void Storage::store_newest_segment(const NewestSegment& segment, DiskCallback callback) {
  if (newest_segment_.log_id != segment.log_id || newest_segment_.sequence != segment.sequence ||
      newest_segment_.synced_bytes < segment.synced_bytes) {
    if (newest_segment_.log_id != segment.log_id) stored_persisted_lsn_ = 0;
    newest_segment_ = segment;
    store_metadata();
  }
  metadata_file_->wait_until_durable([callback = std::move(callback)]() mutable { callback({}); });
}

void Storage::wait_for_metadata() {
  queue_->push([this](DiskCallback callback) {
    metadata_file_->wait_until_durable(
        [callback = std::move(callback)]() mutable { callback({}); });
  });
}

void Storage::format(const ReplicaMetadata& metadata, StorageCallback callback) {
  begin_exclusive_operation(std::move(callback));
  log_.reset();
  if (metadata_file_ == nullptr) {
    const StatusOr<MirroredValue> stored = read_value_to_overwrite(context_.disk, kMetadataName);
    if (!stored.ok()) return finish_exclusive_operation(stored.status());
    metadata_file_ = std::make_unique<MirroredFile>(context_, kMetadataName, *stored);
  }
  metadata_ = metadata;
  // A directory without valid metadata gets it last, so an interrupted format does not count.
  if (metadata_file_->has_value()) {
    store_metadata();
    wait_for_metadata();
  }
  queue_->push_task([this] {
    erase_data([this] {
      if (!metadata_file_->has_value()) store_metadata();
      wait_for_metadata();
      open_log();
    });
  });
}

void Storage::erase_data(Task on_erased) {
  const StatusOr<MirroredValue> stored = read_value_to_overwrite(context_.disk, kManifestName);
  if (!stored.ok()) return finish_exclusive_operation(stored.status());
  erased_manifest_ = std::make_unique<MirroredFile>(context_, kManifestName, *stored);
  // The new log id invalidates every existing frame.
  erased_manifest_->store(encode_manifest({.anchor = {context_.scheduler.generate_random()},
                                           .chunk_bytes = context_.options.chunk_bytes}));
  erased_manifest_->wait_until_durable([this, on_erased = std::move(on_erased)]() mutable {
    const Status status = remove_data_files(context_.disk);
    if (!status.ok()) return finish_exclusive_operation(status);
    // Opening the checkpoint syncs the directory.
    open_checkpoint(std::move(on_erased));
  });
}

void Storage::truncate_log(Lsn last_lsn, StorageCallback callback) {
  MINITX_CHECK(last_lsn <= log_->get_last_lsn(), "truncation after the end: last_lsn={} end_lsn={}",
               last_lsn, log_->get_last_lsn());
  MINITX_CHECK(!is_import_staged(), "truncation of a staged import: last_lsn={}", last_lsn);
  begin_exclusive_operation(std::move(callback));
  open_checkpoint([this, last_lsn] {
    const Manifest& manifest = store_->get_manifest();
    if (last_lsn < manifest.consistent_lsn) {
      return finish_exclusive_operation(
          make_error(StatusCode::kFailedPrecondition,
                     "the checkpoint depends on truncated records: last_lsn={} consistent_lsn={}",
                     last_lsn, manifest.consistent_lsn));
    }
    log_->advance_anchor(manifest.anchor, log_->get_checkpoint_position());
    log_->truncate_suffix(last_lsn, [this] {
      // While the stored metadata refers to a journal, a restart could append the records again.
      wait_for_metadata();
      queue_->push_task([this] { finish_exclusive_operation({}); });
    });
  });
}

void Storage::begin_import(StorageCallback callback, Lsn required_lsn) {
  begin_exclusive_operation(std::move(callback));
  log_.reset();
  image_.reset({.chunk_bytes = context_.options.chunk_bytes});
  import_ =
      std::make_unique<CheckpointImport>(context_, [this, required_lsn](const Status& status) {
        if (!status.ok()) return finish_exclusive_operation(status);
        open_imported_log(required_lsn);
      });
  wait_for_metadata();
  queue_->push_task([this] { open_checkpoint([this] { import_->start(*store_); }); });
}

void Storage::open_imported_log(Lsn required_lsn) {
  const StatusOr<std::vector<std::string>> old_names = list_segment_files(context_.disk);
  if (!old_names.ok()) return finish_exclusive_operation(old_names.status());
  const Manifest& manifest = store_->get_manifest();
  create_log({.index = LogIndex(get_checkpoint_lsn(), kSpanStepCount * context_.options.step_bytes),
              .ballot_ends = manifest.anchor.ballot_ends,
              .file_names = *old_names});
  const Lsn commit_lsn = std::max(manifest.consistent_lsn, required_lsn);
  import_commit_lsn_ = commit_lsn;
  if (commit_lsn <= get_checkpoint_lsn()) {
    return commit_import(*old_names,
                         [this](Status status) { finish_exclusive_operation(std::move(status)); });
  }
  log_->set_sync_barrier(commit_lsn, [this, names = *old_names](DiskCallback callback) {
    commit_import(names, std::move(callback));
  });
  finish_exclusive_operation({});
}

void Storage::commit_import(std::vector<std::string> old_segment_names, DiskCallback callback) {
  store_->commit_staged_manifest(
      [this, names = std::move(old_segment_names), callback = std::move(callback)]() mutable {
        import_commit_lsn_.reset();
        update_journal_link();
        // A file that remains is a free segment after the next start.
        for (const std::string& name : names) std::ignore = context_.disk.remove_file(name);
        callback({});
      });
}

void Storage::import_piece(ByteView piece, Task on_written) {
  if (import_ != nullptr) import_->add_piece(piece, std::move(on_written));
}

Status Storage::reload(absl::FunctionRef<Status(ByteView)> restore_snapshot,
                       RecordVisitor apply_record) {
  MINITX_CHECK(!is_checkpoint_running(), "reload during a checkpoint: lsn={}",
               get_checkpoint_lsn());
  const Manifest& manifest = store_->get_manifest();
  std::unique_ptr<File> extent_file;
  if (!manifest.chunks.empty()) {
    MINITX_ASSIGN_OR_RETURN(extent_file, open_extent_file(context_.disk));
  }
  loader_.reset();
  loader_ = std::make_unique<ImageLoader>(context_, manifest, image_, std::move(extent_file));
  evictor_ = std::make_unique<ImageEvictor>(context_, manifest, image_);
  writer_ = std::make_unique<CheckpointWriter>(context_, *store_, image_, *log_, [this] {
    start_eviction();
    context_.handler.handle_storage_progress();
  });
  scrubber_ = std::make_unique<CheckpointScrubber>(
      context_, *store_,
      [this](uint32_t chunk_index, const Status& damage) { repair_chunk(chunk_index, damage); });
  log_->set_file_check([this] { return find_removed_file(); });
  schedule_file_check();
  if (get_checkpoint_lsn() != 0) MINITX_RETURN_IF_ERROR(restore_snapshot(manifest.snapshot));
  loader_->begin_blocking_loads();
  const Status status = log_->replay_records(get_checkpoint_lsn(), [&](Lsn lsn, ByteView payload) {
    Status result = apply_record(lsn, payload);
    if (image_.has_too_many_deferred_writes()) loader_->load_requested_chunks();
    return result;
  });
  loader_->end_blocking_loads();
  MINITX_RETURN_IF_ERROR(status);
  // The delay of the background load starts now, and not at the start of this long event.
  context_.scheduler.read_clock();
  if (!image_.is_on_disk()) loader_->start_background_load();
  return {};
}

void Storage::set_image_on_disk(bool is_on_disk) {
  if (is_on_disk == image_.is_on_disk()) return;
  image_.set_on_disk(is_on_disk);
  if (loader_ == nullptr) return;
  if (is_on_disk) {
    loader_->stop_background_load();
    start_eviction();
  } else {
    evictor_->cancel_pass();
    loader_->start_background_load();
  }
}

const char* Storage::find_removed_file() const {
  if (metadata_file_->has_removed_copy()) return kMetadataName;
  if (store_->has_removed_manifest_copy()) return kManifestName;
  const bool has_extents =
      store_->get_manifest().chunks.empty() || context_.disk.has_file(kExtentFileName);
  return has_extents ? nullptr : kExtentFileName;
}

void Storage::schedule_file_check() {
  file_check_timer_.start_after(context_.options.scrub_interval, [this] {
    schedule_file_check();
    journal_link_.update_name();
    if (context_.blocked_queue_count > 0) return;
    log_->check_files();
    const Lsn lsn = std::min(persisted_lsn_, log_->get_synced_lsn());
    const bool has_new_lsn = lsn > stored_persisted_lsn_ &&
                             newest_segment_.log_id == store_->get_manifest().anchor.log_id;
    if (has_new_lsn) {
      stored_persisted_lsn_ = lsn;
      const NewestSegment& end = log_->get_synced_end();
      if (end.sequence == newest_segment_.sequence) newest_segment_ = end;
    }
    if (has_new_lsn || metadata_file_->has_removed_copy()) store_metadata();
    if (!store_->has_removed_manifest_copy()) return;
    writer_->request_checkpoint(has_failed_repair());
    context_.handler.handle_storage_progress();
  });
}

bool Storage::is_extent_file_too_short() const {
  uint64_t end_offset = 0;
  for (const Extent& extent : store_->get_manifest().list_extents()) {
    end_offset = std::max(end_offset, extent.file_offset + extent.size);
  }
  const auto file = open_extent_file(context_.disk);
  return file.ok() && (*file)->get_size() < end_offset;
}

bool Storage::verify_files(bool is_only_copy) {
  // A restart discards a staged import.
  if (is_import_staged()) return true;
  is_verifying_only_copy_ = is_only_copy;
  if (verification_ == Verification::kNotStarted) {
    verification_ = Verification::kRunning;
    verification_queue_ = std::make_unique<DiskQueue>(context_);
    verification_queue_->push([this](DiskCallback callback) {
      metadata_file_->verify_copies([callback = std::move(callback)]() mutable { callback({}); });
    });
    verification_queue_->push([this](DiskCallback callback) {
      store_->verify_manifest_copies([callback = std::move(callback)]() mutable { callback({}); });
    });
    verification_queue_->push_task([this] {
      log_->verify_segments(store_->get_manifest().anchor);
      // The owner's timeout may have expired meanwhile, and must see this as progress.
      context_.statistics.scrubbed_bytes += log_->get_replay_bytes() + kDiskBlockBytes;
      context_.scheduler.read_clock();
      verification_ = Verification::kFinished;
      context_.handler.handle_storage_progress();
    });
  }
  if (verification_ != Verification::kFinished) return false;
  log_->check_files();
  // A checkpoint that was running at an earlier call may have written its extents before the
  // damage.
  if (std::exchange(verified_checkpoint_lsn_, get_checkpoint_lsn()) != get_checkpoint_lsn() &&
      (is_only_copy || is_extent_file_too_short())) {
    scrubber_->start_full_pass();
  }
  return true;
}

bool Storage::awaits_verification() const {
  // Until its manifest is durable, a restart may need the checkpoint before the verified one.
  return !is_import_staged() &&
         (verified_checkpoint_lsn_ != get_checkpoint_lsn() || writer_->is_committing());
}

void Storage::start_eviction() {
  if (image_.is_on_disk() && !writer_->is_running()) evictor_->start_pass();
}

void Storage::repair_chunk(uint32_t chunk_index, const Status& damage) {
  ++context_.statistics.damaged_chunk_count;
  if (!image_.is_chunk_loaded(chunk_index)) return context_.handler.handle_storage_failure(damage);
  spdlog::warn("the next checkpoint rewrites a chunk from memory: chunk_index={}: {}", chunk_index,
               damage.message());
  const TimePoint now = context_.scheduler.get_time();
  if (now >= repair_expiry_time_) repair_counts_.clear();
  repair_expiry_time_ = now + kRepairLifetime;
  // The running checkpoint may precede the repair, and the next one includes it.
  const uint64_t checkpoint_count = context_.statistics.checkpoint_count;
  if (checkpoint_count >=
      repair_counts_.try_emplace(chunk_index, checkpoint_count).first->second + 2) {
    failed_repair_expiry_time_ = repair_expiry_time_;
  }
  image_.mark_damaged(chunk_index);
  writer_->request_checkpoint(has_failed_repair());
  context_.handler.handle_storage_progress();
}

void Storage::save_metadata(const ReplicaMetadata& metadata, Task on_durable) {
  metadata_ = metadata;
  store_metadata();
  metadata_file_->wait_until_durable([this, on_durable = std::move(on_durable)]() mutable {
    metadata_callbacks_.push_back(std::move(on_durable));
    metadata_timer_.defer([this] { run_metadata_callback(); });
  });
}

void Storage::run_metadata_callback() {
  Task callback = std::move(metadata_callbacks_.front());
  metadata_callbacks_.pop_front();
  if (!metadata_callbacks_.empty()) metadata_timer_.defer([this] { run_metadata_callback(); });
  callback();
}

Status Storage::get_write_status() const {
  if (context_.blocked_queue_count > 0) return context_.full_disk_status;
  const StorageOptions& options = context_.options;
  if (log_ != nullptr && log_->get_unsynced_bytes() > options.max_unsynced_bytes) {
    return make_error(StatusCode::kUnavailable, "log syncs lag: unsynced_bytes={} limit={}",
                      log_->get_unsynced_bytes(), options.max_unsynced_bytes);
  }
  if (writer_ != nullptr && writer_->is_blocking_updates()) {
    return make_error(StatusCode::kUnavailable, "the checkpoint lags: replay_bytes={} limit={}",
                      log_->get_replay_bytes(), options.get_max_replay_bytes());
  }
  return {};
}

StorageStatistics Storage::get_statistics() const {
  StorageStatistics statistics = context_.statistics;
  if (log_ != nullptr) statistics.replay_log_bytes = log_->get_replay_bytes();
  return statistics;
}

bool Storage::is_checkpoint_due() const {
  return writer_ != nullptr && writer_->is_due() && !evictor_->is_running();
}

bool Storage::is_replay_too_long() const {
  return writer_ != nullptr && writer_->is_replay_too_long();
}

bool Storage::is_checkpoint_running() const { return writer_ != nullptr && writer_->is_running(); }

void Storage::begin_checkpoint(Bytes snapshot) {
  evictor_->cancel_pass();
  // This checkpoint must not refer to the extents of a removed file.
  if (const Status status = open_extent_file(context_.disk).status();
      status.code() == StatusCode::kCorruption) {
    log_->check_files();
    for (const ChunkRecord& chunk : store_->get_manifest().chunks) {
      repair_chunk(chunk.chunk_index, status);
    }
  }
  writer_->begin_checkpoint(std::move(snapshot));
}

Lsn Storage::get_stored_persisted_lsn() const {
  const Manifest& manifest = store_->get_manifest();
  const bool is_same_log = newest_segment_.log_id == manifest.anchor.log_id;
  return std::max({manifest.persisted_lsn, is_same_log ? stored_persisted_lsn_ : 0,
                   log_ != nullptr ? log_->get_scanned_persisted_lsn() : 0});
}

void Storage::set_persisted_lsn(Lsn lsn) {
  persisted_lsn_ = lsn;
  if (log_ != nullptr) log_->set_persisted_lsn(lsn);
  if (writer_ != nullptr) writer_->commit_if_persisted(lsn);
}

Lsn Storage::get_checkpoint_lsn() const { return store_->get_manifest().anchor.checkpoint_lsn; }

Lsn Storage::get_consistent_lsn() const {
  return import_commit_lsn_.value_or(store_->get_manifest().consistent_lsn);
}

std::unique_ptr<CheckpointExport> Storage::export_checkpoint() {
  return std::make_unique<CheckpointExport>(context_, *store_,
                                            [this] { scrubber_->start_full_pass(); });
}

bool Storage::is_repairing() const {
  return writer_ != nullptr && (writer_->is_repairing() || scrubber_->is_in_full_pass() ||
                                (is_verifying_only_copy_ && awaits_verification()));
}

void Storage::expedite_repair() { writer_->expedite_repair(); }

}  // namespace minitx
