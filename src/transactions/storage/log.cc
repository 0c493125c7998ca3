#include "storage/log.h"

#include <absl/base/optimization.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"
#include "env/network.h"
#include "storage/checksum.h"
#include "storage/log_reader.h"

namespace minitx {
namespace {

// Only a batch of one record is larger.
constexpr size_t kMaxBatchBytes = size_t{1} << 20;
// A frame buffer that has grown beyond this is freed when the log is idle.
constexpr size_t kMaxKeptFrameBytes = size_t{4} << 20;
// Bounds Log::recent_batches_, in units of step_bytes.
constexpr uint64_t kMaxRecentStepCount = 16;

// The disk has read a frame buffer since its last use, so a store must first take each cache line
// back. Requests them a few records ahead of the one of `size` bytes at `record`.
void prefetch_next_records(const char* record, size_t size) {
  constexpr size_t kDistanceBytes = 1024;
  for (size_t offset = 0; offset < std::min(size, kDistanceBytes); offset += ABSL_CACHELINE_SIZE) {
    __builtin_prefetch(record + kDistanceBytes + offset, 1);
  }
}

Status make_removal_error(const Disk& disk, const std::string& file_name) {
  return make_damage_error(disk, file_name, 0, "the file has been removed");
}

}  // namespace

Log::Log(StorageContext& context, const LogAnchor& anchor, LogScan scan, Task on_synced,
         SequenceWriter store_sequence)
    : context_(context),
      log_id_(anchor.log_id),
      first_segment_sequence_(anchor.first_segment_sequence),
      on_synced_(std::move(on_synced)),
      store_sequence_(std::move(store_sequence)),
      pool_(context, scan, [this] { start_next_write(); }),
      index_(std::move(scan.index)),
      span_cache_(std::move(scan.span_cache)),
      ballot_ends_(std::move(scan.ballot_ends)),
      last_lsn_(index_.get_end_lsn()),
      sealed_lsn_(last_lsn_),
      idle_timer_(context.scheduler),
      queue_(context) {
  segment_.sequence = first_segment_sequence_ + index_.get_segments().size() - 1;
  stored_sequence_ = segment_.sequence;
  scanned_persisted_lsn_ = scan.persisted_lsn;
  const uint64_t log_bytes = index_.count_bytes_before(UINT64_MAX);
  if (const LogSpan* span = index_.find_span_after(anchor.checkpoint_lsn)) {
    position_ = log_bytes - span->offset;
  }
  open_frame_.extend(sizeof(FrameHeader));
  pool_.prewrite_segment_if_empty(log_bytes);
}

Log::~Log() {
  MINITX_CHECK(readers_.empty(), "a LogReader outlives its log: reader_count={}", readers_.size());
}

void Log::append_record(Lsn lsn, size_t size, absl::FunctionRef<void(char*)> fill) {
  const bool is_same_ballot = get_lsn_ballot(lsn) == get_lsn_ballot(last_lsn_);
  MINITX_CHECK(
      (is_same_ballot ? lsn == last_lsn_ + 1 : lsn > last_lsn_) && size <= kMaxMessageBytes,
      "invalid record: lsn={} last_lsn={} size={}", lsn, last_lsn_, size);
  if (!is_same_ballot || open_frame_.get_size() - batch_offset_ + size > kMaxBatchBytes) {
    seal_batch();
  }
  if (batch_.record_count++ == 0) {
    batch_.previous_lsn = last_lsn_;
    batch_.first_lsn = lsn;
    batch_offset_ = open_frame_.get_size();
    open_frame_.extend(sizeof(BatchHeader));
  }
  char* record = open_frame_.extend(sizeof(uint32_t) + size);
  prefetch_next_records(record, size);
  store_fixed(record, static_cast<uint32_t>(size));
  fill(record + sizeof(uint32_t));
  last_lsn_ = lsn;
  extend_ballot_ends(ballot_ends_, lsn);
}

Status Log::append_batch(ByteView batch) {
  const StatusOr<BatchHeader> header = verify_batch(batch);
  if (!header.ok()) return header.status();
  if (header->size != batch.size()) {
    return make_error(StatusCode::kCorruption, "bytes follow a log batch: size={} input_bytes={}",
                      header->size, batch.size());
  }
  if (header->previous_lsn != last_lsn_) {
    return make_error(StatusCode::kFailedPrecondition,
                      "batch does not continue the log: previous_lsn={} last_lsn={}",
                      header->previous_lsn, last_lsn_);
  }
  seal_batch();
  open_frame_.append(batch);
  sealed_lsn_ = last_lsn_ = header->get_last_lsn();
  extend_ballot_ends(ballot_ends_, last_lsn_);
  return {};
}

void Log::seal_batch() {
  if (batch_.record_count == 0) return;
  char* batch = open_frame_.get_data() + batch_offset_;
  batch_.size = static_cast<uint32_t>(open_frame_.get_size() - batch_offset_);
  store_fixed(batch, batch_);
  set_batch_checksum(batch);
  batch_.record_count = 0;
  sealed_lsn_ = last_lsn_;
  context_.handler.handle_sealed_batch({batch, batch_.size});
}

void Log::flush() {
  seal_batch();
  if (open_frame_.get_size() > sizeof(FrameHeader)) is_write_requested_ = true;
  start_next_write();
}

void Log::prepare_submission() {
  recovered_lsn_ = last_lsn_;
  tail_.open_file();
}

void Log::submit_records() {
  requested_submission_lsn_ = sealed_lsn_;
  continue_submission();
}

void Log::continue_submission() {
  // Until the barrier, a restart opens another log.
  if (get_submitted_lsn() >= requested_submission_lsn_ || get_synced_lsn() < recovered_lsn_ ||
      sync_barrier_) {
    return;
  }
  tail_.submit_batches(list_batches_in_memory(), get_synced_lsn(), segment_.sequence);
}

void Log::confirm_synced_records() {
  if (is_damaged() || synced_end_.sequence == 0 || confirmation_file_lsn_ == get_synced_lsn()) {
    return;
  }
  const auto on_durable = [this, lsn = get_synced_lsn()] {
    confirmation_file_lsn_ = std::max(confirmation_file_lsn_, lsn);
    update_confirmed_lsn();
    on_synced_();
  };
  if (!confirmation_writer_.is_writing())
    return confirmation_writer_.store_end(synced_end_, on_durable);
  // A new confirmation file needs a free block, but the metadata is overwritten in place.
  if (!confirmation_writer_.is_blocked() || std::exchange(is_confirming_in_metadata_, true)) return;
  sequence_queue_.push([this, end = synced_end_](DiskCallback callback) {
    store_sequence_(end, std::move(callback));
  });
  sequence_queue_.push_task([this, on_durable] {
    is_confirming_in_metadata_ = false;
    on_durable();
  });
}

void Log::truncate_suffix(Lsn last_lsn, Task on_done) {
  truncation_ = Truncation{last_lsn, std::move(on_done)};
  flush();
}

void Log::check_files() {
  const std::deque<LogSegment>& segments = index_.get_segments();
  for (const LogSegment& segment : segments) {
    if (segment.sequence <= damaged_sequence_ || context_.disk.has_file(segment.file_name)) {
      continue;
    }
    return mark_damaged(segments.back().sequence, get_synced_lsn(),
                        make_removal_error(context_.disk, segment.file_name));
  }
  if (const char* name = segments.empty() || is_damaged() ? nullptr : find_removed_file_()) {
    mark_damaged(segments.back().sequence, get_synced_lsn(),
                 make_removal_error(context_.disk, name));
  }
}

void Log::verify_segments(const LogAnchor& anchor) {
  const std::deque<LogSegment>& segments = index_.get_segments();
  if (segments.empty() || is_damaged()) return;
  const uint64_t sequence = segments.back().sequence;
  const StatusOr<LogScan> scan =
      scan_log(context_.disk, anchor, {log_id_, sequence}, context_.options.step_bytes);
  Status damage = scan.status();
  if (scan.ok() && scan->index.get_end_lsn() < get_synced_lsn()) {
    damage = make_damage_error(context_.disk, segments.back().file_name, 0,
                               fmt::format("the log ends at lsn={}, but synced_lsn={}",
                                           scan->index.get_end_lsn(), get_synced_lsn()));
  }
  if (damage.code() == StatusCode::kCorruption) mark_damaged(sequence, get_synced_lsn(), damage);
}

void Log::mark_damaged(uint64_t sequence, Lsn last_lsn, const Status& damage) {
  spdlog::warn("a checkpoint replaces the log up to lsn={:#x}: {}", last_lsn, damage.message());
  damaged_sequence_ = std::max(damaged_sequence_, sequence);
  damaged_lsn_ = std::max(damaged_lsn_, last_lsn);
  start_next_write();
  context_.handler.handle_storage_progress();
}

void Log::start_next_write() {
  if (written_frame_.get_size() > 0) return;
  if (is_segment_damaged() && !pool_.is_empty()) is_write_requested_ = true;
  if (is_write_requested_) {
    if (!segment_.file_name.empty() || !pool_.is_empty()) start_write();
  } else if (truncation_ && !pool_.is_empty()) {
    // The first frame of a new segment removes the later records atomically.
    sealed_lsn_ = last_lsn_ = truncation_->last_lsn;
    damaged_lsn_ = std::min(damaged_lsn_, last_lsn_);
    truncate_ballot_ends(ballot_ends_, last_lsn_);
    recovered_lsn_ = requested_submission_lsn_ = 0;
    tail_.clear_entries();
    Task on_done = std::move(truncation_->on_done);
    truncation_.reset();
    switch_segment(last_lsn_);
    start_write();
    queue_.push_task(std::move(on_done));
  }
}

void Log::start_write() {
  seal_batch();
  is_write_requested_ = false;
  std::swap(open_frame_, written_frame_);
  open_frame_.extend(sizeof(FrameHeader));
  // Without a free segment the frame extends the current one, which is slower but does not wait.
  const bool is_full = offset_ > 0 && offset_ + written_frame_.get_size() > segment_.file_bytes;
  if (segment_.file_name.empty() || ((is_full || is_segment_damaged()) && !pool_.is_empty())) {
    switch_segment(index_.get_end_lsn());
  }
  frame_ = {.previous_checksum = offset_ == 0 ? 0 : frame_.checksum,
            .segment_sequence = segment_.sequence,
            .synced_lsn = offset_ == 0 ? segment_.previous_lsn : frame_.last_lsn,
            .last_lsn = last_lsn_};
  written_persisted_lsn_ = persisted_lsn_;
  finish_frame(written_frame_, frame_, log_id_, offset_, std::min(persisted_lsn_, last_lsn_));
  queue_.push([this](DiskCallback callback) {
    file_->write_and_sync(offset_, written_frame_.get_view(), std::move(callback));
  });
  if (sync_barrier_ && sync_barrier_->lsn <= last_lsn_) {
    queue_.push(std::move(sync_barrier_->operation));
    queue_.push_task([this] { sync_barrier_.reset(); });
  }
  queue_.push_task([this, start_time = context_.scheduler.get_time()] {
    context_.background_allowance.record_log_sync(written_frame_.get_size(),
                                                  context_.scheduler.get_time() - start_time);
    finish_write();
  });
}

void Log::switch_segment(Lsn previous_lsn) {
  is_previous_file_removed_ = file_ != nullptr && !is_segment_damaged() && file_->is_removed();
  const uint64_t sequence = segment_.sequence + 1;
  segment_ = pool_.take_segment();
  segment_.sequence = sequence;
  segment_.previous_lsn = previous_lsn;
  offset_ = 0;
  if (auto file = context_.disk.open_file(segment_.file_name, OpenMode::kExisting); file.ok()) {
    file_ = *std::move(file);
  } else {
    // A free segment may have been removed.
    queue_.push_create(segment_.file_name, file_);
    queue_.push_directory_sync();
  }
  pool_.prewrite_segment_if_empty(index_.count_bytes_before(sequence) + segment_.file_bytes);
}

void Log::finish_write() {
  if (offset_ == 0) index_.add_segment(segment_);
  index_.add_frame(frame_, offset_);
  const uint64_t frame_bytes = written_frame_.get_size();
  offset_ += frame_bytes;
  position_ += frame_bytes;
  if (frame_.batch_bytes > 0 || offset_ == frame_bytes)
    synced_end_ = {log_id_, segment_.sequence, offset_};
  context_.statistics.log_written_bytes += frame_bytes;
  ++context_.statistics.log_sync_count;
  remember_written_batches();
  written_frame_.clear(context_.options.max_reused_frame_bytes);
  if (needs_idle_frame() && !idle_timer_.is_pending()) schedule_idle_frame();
  if (std::exchange(is_previous_file_removed_, false)) {
    const std::deque<LogSegment>& segments = index_.get_segments();
    const LogSegment& previous = segments[segments.size() - 2];
    mark_damaged(previous.sequence, segment_.previous_lsn,
                 make_removal_error(context_.disk, previous.file_name));
  } else if (file_->is_removed()) {
    mark_damaged(segment_.sequence, frame_.last_lsn,
                 make_removal_error(context_.disk, segment_.file_name));
  } else if (!is_damaged() && context_.disk.poll_directory_change()) {
    check_files();
  }
  store_newest_segment();
  start_next_write();
  continue_submission();
  on_synced_();
}

void Log::store_newest_segment() {
  const uint64_t sequence = index_.get_segments().back().sequence;
  // Until the barrier, a restart opens another log.
  if (is_storing_sequence_ || sync_barrier_ || stored_sequence_ == sequence) return;
  is_storing_sequence_ = true;
  sequence_queue_.push([this, sequence](DiskCallback callback) {
    store_sequence_({log_id_, sequence}, std::move(callback));
  });
  sequence_queue_.push_task([this, sequence] {
    is_storing_sequence_ = false;
    stored_sequence_ = sequence;
    update_confirmed_lsn();
    store_newest_segment();
    on_synced_();
  });
}

void Log::update_confirmed_lsn() {
  // A file may have been removed during the write of the confirmation, which follows the log's.
  if (!is_damaged() && context_.disk.poll_directory_change()) check_files();
  if (is_damaged()) return;
  confirmed_lsn_ = confirmation_file_lsn_;
  const std::deque<LogSegment>& segments = index_.get_segments();
  for (auto segment = segments.rbegin();
       segment != segments.rend() && segment->sequence > stored_sequence_; ++segment) {
    confirmed_lsn_ = std::min(confirmed_lsn_, segment->previous_lsn);
  }
}

void Log::shrink_frame_buffers() {
  written_frame_.clear(kMaxKeptFrameBytes);
  if (open_frame_.get_size() > sizeof(FrameHeader)) return;
  open_frame_.clear(kMaxKeptFrameBytes);
  open_frame_.extend(sizeof(FrameHeader));
}

void Log::remember_written_batches() {
  if (!readers_.empty() && frame_.batch_bytes > 0) {
    recent_batches_.emplace_back(
        written_frame_.get_view().substr(sizeof(FrameHeader), frame_.batch_bytes));
    recent_bytes_ += frame_.batch_bytes;
  }
  const uint64_t limit = readers_.empty() ? 0 : kMaxRecentStepCount * context_.options.step_bytes;
  while (recent_bytes_ > limit) {
    recent_bytes_ -= recent_batches_.front().size();
    recent_batches_.pop_front();
  }
}

void Log::set_persisted_lsn(Lsn lsn) {
  persisted_lsn_ = lsn;
  if (offset_ > 0 && needs_idle_frame() && !idle_timer_.is_pending()) schedule_idle_frame();
}

bool Log::needs_idle_frame() const {
  return frame_.batch_bytes > 0 || persisted_lsn_ > written_persisted_lsn_;
}

void Log::schedule_idle_frame() {
  idle_timer_.start_after(context_.options.idle_frame_delay, [this, position = position_] {
    if (position_ != position) {
      schedule_idle_frame();
    } else if (written_frame_.get_size() == 0) {
      shrink_frame_buffers();
      if (is_damaged() || !needs_idle_frame()) return;
      is_write_requested_ = true;
      start_next_write();
    }
  });
}

std::vector<ByteView> Log::list_batches_in_memory() const {
  std::vector<ByteView> lists(recent_batches_.begin(), recent_batches_.end());
  if (written_frame_.get_size() > 0) {
    lists.push_back(written_frame_.get_view().substr(sizeof(FrameHeader), frame_.batch_bytes));
  }
  const size_t sealed_bytes = batch_.record_count > 0 ? batch_offset_ : open_frame_.get_size();
  lists.push_back(open_frame_.get_view().substr(0, sealed_bytes).substr(sizeof(FrameHeader)));
  std::erase(lists, ByteView());
  return lists;
}

Status Log::replay_records(Lsn after_lsn, RecordVisitor visitor) {
  seal_batch();
  MINITX_RETURN_IF_ERROR(replay_log_index(context_.disk, log_id_, index_, after_lsn, visitor,
                                          std::exchange(span_cache_, {})));
  for (const ByteView batches : list_batches_in_memory()) {
    MINITX_RETURN_IF_ERROR(
        visit_batch_range(batches, std::max(after_lsn, get_synced_lsn()), last_lsn_,
                          [&](ByteView batch) { return visit_records(batch, visitor); }));
  }
  return {};
}

LogAnchor Log::make_anchor(Lsn checkpoint_lsn, Lsn synced_lsn) const {
  const LogSegment* segment = index_.find_segment_after(checkpoint_lsn);
  LogAnchor anchor{log_id_, segment != nullptr ? segment->sequence : first_segment_sequence_,
                   checkpoint_lsn, synced_lsn, ballot_ends_};
  truncate_ballot_ends(anchor.ballot_ends, checkpoint_lsn);
  return anchor;
}

void Log::advance_anchor(const LogAnchor& anchor, uint64_t checkpoint_position) {
  checkpoint_position_ = checkpoint_position;
  first_segment_sequence_ = anchor.first_segment_sequence;
  // The writes during a repair have not checked them.
  check_files();
  update_confirmed_lsn();
  release_obsolete_segments();
}

void Log::release_obsolete_segments() {
  Lsn reader_lsn = ~Lsn{0};
  for (const LogReader* reader : readers_) {
    if (reader->is_retaining()) reader_lsn = std::min(reader_lsn, reader->get_lsn());
  }
  const bool is_disk_full = context_.blocked_queue_count > 0;
  const std::deque<LogSegment>& segments = index_.get_segments();
  uint64_t obsolete_bytes = index_.count_bytes_before(first_segment_sequence_);
  const auto is_retained = [&](Lsn lsn, uint64_t max_bytes) {
    max_bytes = std::min(max_bytes, context_.options.max_retained_log_bytes);
    return !is_disk_full && segments[1].previous_lsn > lsn &&
           obsolete_bytes <= std::max(max_bytes, context_.statistics.checkpoint_stored_bytes);
  };
  while (segments.size() > 1 && segments.front().sequence < first_segment_sequence_ &&
         !is_retained(retained_lsn_, max_retained_bytes_) && !is_retained(reader_lsn, UINT64_MAX)) {
    obsolete_bytes -= segments.front().file_bytes;
    LogSegment segment = index_.remove_first_segment();
    if (segment.sequence <= damaged_sequence_ || (is_disk_full && !pool_.is_empty())) {
      // The damage may be that the file is missing.
      std::ignore = context_.disk.remove_file(segment.file_name);
    } else {
      pool_.recycle_segment(std::move(segment), frame_.batch_bytes >= context_.options.step_bytes);
    }
  }
  start_next_write();
}

Lsn find_common_lsn(const std::vector<Lsn>& left_ends, const std::vector<Lsn>& right_ends) {
  // One primary writes all records of a ballot, so logs that share one agree up to it.
  for (auto left = left_ends.rbegin(); left != left_ends.rend(); ++left) {
    const auto right = std::ranges::find(right_ends, get_lsn_ballot(*left), get_lsn_ballot);
    if (right != right_ends.end()) return std::min(*left, *right);
  }
  return 0;
}

}  // namespace minitx
