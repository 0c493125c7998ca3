#include "storage/checkpoint_writer.h"

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"

namespace minitx {
namespace {

// The log volume between checkpoints, relative to the size of the last one.
constexpr uint64_t kLogToCheckpointRatio = 4;

constexpr size_t kStepExtentCount = 8;
// The lag level rises with each 1/kLagLevelDivisor of due_bytes_, and doubles the rounds. The
// checkpoint thus settles at the smallest rounds that keep up with the log.
constexpr uint64_t kLagLevelDivisor = 32;
// At this level, steps are kUrgentFactor times larger and are written at once.
constexpr uint64_t kUrgentLagLevel = 4;
constexpr size_t kUrgentFactor = 8;
constexpr Duration kLoadPollInterval = 1ms;

}  // namespace

CheckpointWriter::CheckpointWriter(StorageContext& context, CheckpointStore& store,
                                   MemoryImage& image, Log& log, Task on_finished)
    : context_(context),
      store_(store),
      image_(image),
      log_(log),
      on_finished_(std::move(on_finished)),
      policy_(store.get_manifest().chunk_bytes, context.options.step_bytes),
      transfer_(context, [this](Duration write_time) { return get_pause(write_time); }),
      timer_(context.scheduler),
      queue_(context) {
  set_due_bytes(context.statistics.checkpoint_stored_bytes / kCompactionPeriod);
}

void CheckpointWriter::set_due_bytes(uint64_t checkpoint_bytes) {
  due_bytes_ = std::clamp(kLogToCheckpointRatio * checkpoint_bytes,
                          context_.options.min_checkpoint_log_bytes,
                          context_.options.max_checkpoint_log_bytes);
}

bool CheckpointWriter::is_due() const {
  const Manifest& manifest = store_.get_manifest();
  // A record can be far smaller than its writes, which determine the time and memory of a replay.
  const bool is_log_full =
      (log_.get_replay_bytes() >= due_bytes_ ||
       image_.get_written_bytes() >= context_.options.max_checkpoint_log_bytes) &&
      log_.get_last_lsn() > manifest.anchor.checkpoint_lsn;
  return !is_running() && (is_log_full || is_requested_ || log_.awaits_checkpoint()) &&
         log_.get_last_lsn() >= manifest.consistent_lsn;
}

void CheckpointWriter::begin_checkpoint(Bytes snapshot) {
  MINITX_CHECK(!is_running(), "a checkpoint is running: lsn={}", manifest_.anchor.checkpoint_lsn);
  phase_ = Phase::kCopying;
  is_request_running_ = std::exchange(is_requested_, false);
  log_.seal_batch();
  manifest_ = {.anchor = {.checkpoint_lsn = log_.get_last_lsn()},
               .snapshot = std::move(snapshot),
               .image_bytes = image_.get_size(),
               .chunk_bytes = store_.get_manifest().chunk_bytes};
  begin_position_ = log_.get_position();
  begin_written_bytes_ = context_.statistics.checkpoint_written_bytes;
  earlier_written_bytes_ = image_.get_written_bytes();
  chunk_indexes_ = image_.take_changed_chunks();
  // The damage may be that the file has been replaced.
  if (file_ == nullptr || file_->is_removed() || is_request_running_) {
    queue_.push_create(kExtentFileName, file_);
    queue_.push_directory_sync();
  }
  queue_.push_task([this] { timer_.defer([this] { run_step(); }); });
}

void CheckpointWriter::run_step() {
  const uint64_t lag_bytes = std::max<int64_t>(get_lag_bytes(), 0);
  const uint64_t lag_level =
      is_repair_expedited_ && is_repair_urgent()
          ? kUrgentLagLevel
          : std::min(lag_bytes * kLagLevelDivisor / due_bytes_, kUrgentLagLevel);
  const bool is_urgent = lag_level == kUrgentLagLevel;
  const size_t factor = is_urgent ? kUrgentFactor : 1;
  context_.checkpoint_round_size = uint64_t{1} << lag_level;
  transfer_.set_round_size(is_urgent ? kUrgentFactor * kStepExtentCount
                                     : context_.checkpoint_round_size);
  const auto has_more_lines = [&] {
    return page_index_ != 0 || updates_.size() < chunk_indexes_.size();
  };
  step_extents_.clear();
  step_buffer_.clear();
  while (has_more_lines() && step_extents_.size() < factor * kStepExtentCount &&
         step_buffer_.get_size() < factor * context_.options.step_bytes && copy_next_extent()) {
  }
  if (step_extents_.empty()) {
    if (!has_more_lines()) return finish_copying();
    return timer_.start_after(kLoadPollInterval, [this] { run_step(); });
  }
  context_.statistics.checkpoint_written_bytes += step_buffer_.get_size();
  queue_.push([this](DiskCallback callback) {
    transfer_.write_extents(*file_, step_extents_, step_buffer_.get_view(), std::move(callback));
  });
  queue_.push_task([this] { timer_.defer([this] { run_step(); }); });
}

int64_t CheckpointWriter::get_lag_bytes() const {
  // The log then stops growing, which must not pass for being on schedule.
  if (is_blocking_updates()) return static_cast<int64_t>(due_bytes_);
  // The schedule is to finish when the log has grown by half of due_bytes_.
  const uint64_t scheduled_bytes = due_bytes_ / 2 * updates_.size() / (chunk_indexes_.size() + 1);
  // Writes make a checkpoint due only at max_checkpoint_log_bytes.
  const auto scaled_written_bytes = static_cast<uint64_t>(
      static_cast<double>(image_.get_written_bytes()) * static_cast<double>(due_bytes_) /
      static_cast<double>(context_.options.max_checkpoint_log_bytes));
  return static_cast<int64_t>(
      std::max(log_.get_position() - begin_position_, scaled_written_bytes) - scheduled_bytes);
}

Duration CheckpointWriter::get_pause(Duration write_time) const {
  return get_lag_bytes() > 0 || is_repair_urgent() ? 0ms : get_background_pause(write_time);
}

bool CheckpointWriter::begin_next_chunk() {
  const uint32_t chunk_index = chunk_indexes_[updates_.size()];
  const auto load_chunk = [&] { return image_.load_range(chunk_index * manifest_.chunk_bytes, 1); };
  if (!image_.can_copy_deferred_writes(chunk_index) && !load_chunk()) return false;
  const ChunkUsage usage = image_.measure_chunk(chunk_index);
  std::span<const Extent> extents = store_.get_manifest().find_extents(chunk_index);
  is_compaction_chosen_ = is_compaction_chosen_ || policy_.choose_compaction(extents, usage);
  if (is_compaction_chosen_ && !load_chunk()) return false;
  if (!std::exchange(is_compaction_chosen_, false)) {
    copy_mode_ = CopyMode::kChangedLines;
  } else if (policy_.can_merge_deltas(extents, usage)) {
    copy_mode_ = CopyMode::kLinesSinceBase;
    extents = get_base_extents(extents, context_.options.step_bytes);
  } else {
    copy_mode_ = CopyMode::kNonzeroLines;
    extents = {};
  }
  if (usage.is_dense) image_.use_huge_page(chunk_index);
  const bool is_dense = image_.is_chunk_loaded(chunk_index)
                            ? usage.is_dense
                            : store_.get_manifest().find_chunk(chunk_index)->is_dense;
  updates_.push_back({chunk_index, is_dense, extents.size()});
  updates_.back().extents.reserve(extents.size() + 1);
  updates_.back().extents.assign(extents.begin(), extents.end());
  return true;
}

bool CheckpointWriter::copy_next_extent() {
  if (page_index_ == 0 && !begin_next_chunk()) return false;
  ChunkUpdate& update = updates_.back();
  const size_t start_offset = step_buffer_.get_size();
  if (image_.is_chunk_loaded(update.chunk_index)) {
    page_index_ = image_.copy_lines(update.chunk_index, page_index_, copy_mode_,
                                    context_.options.step_bytes, step_buffer_);
  } else {
    image_.copy_deferred_writes(update.chunk_index, step_buffer_);
  }
  if (step_buffer_.get_size() > start_offset) {
    step_extents_.push_back(store_.allocate_extent(step_buffer_.get_view().substr(start_offset)));
    update.extents.push_back(step_extents_.back());
    update.added_bytes += step_extents_.back().get_padded_size();
    step_buffer_.pad_to_block();
  }
  return true;
}

void CheckpointWriter::finish_copying() {
  step_buffer_.clear(0);
  manifest_.consistent_lsn =
      is_rule_enabled(SafetyRule::kPersistLogBeforeCheckpoint)
          ? std::max(log_.get_last_lsn(), store_.get_manifest().consistent_lsn)
          : manifest_.anchor.checkpoint_lsn;
  log_.flush();
  queue_.push_sync(file_);
  queue_.push_task([this] {
    phase_ = Phase::kWaitingForLog;
    commit_if_persisted(persisted_lsn_);
  });
}

void CheckpointWriter::commit_if_persisted(Lsn persisted_lsn) {
  persisted_lsn_ = std::max(persisted_lsn_, persisted_lsn);
  const Lsn required_lsn = manifest_.consistent_lsn;
  if (phase_ != Phase::kWaitingForLog || log_.get_synced_lsn() < required_lsn) return;
  if (persisted_lsn_ < required_lsn && !is_repair_expedited_ &&
      is_rule_enabled(SafetyRule::kPersistLogBeforeCheckpoint)) {
    return;
  }
  commit_manifest();
}

void CheckpointWriter::expedite_repair() {
  is_repair_expedited_ = is_repairing();
  commit_if_persisted(persisted_lsn_);
}

void CheckpointWriter::commit_manifest() {
  phase_ = Phase::kCommitting;
  manifest_.persisted_lsn = std::max(store_.get_manifest().persisted_lsn,
                                     std::min(persisted_lsn_, manifest_.consistent_lsn));
  manifest_.anchor = log_.make_anchor(manifest_.anchor.checkpoint_lsn, manifest_.consistent_lsn);
  for (const ChunkUpdate& update : updates_) {
    if (image_.is_chunk_loaded(update.chunk_index)) continue;
    image_.release_copied_writes(update.chunk_index);
    context_.statistics.unloaded_bytes += update.added_bytes;
  }
  store_.commit_manifest(std::exchange(manifest_, {}), std::exchange(updates_, {}),
                         [this] { finish_checkpoint(); });
}

void CheckpointWriter::finish_checkpoint() {
  phase_ = Phase::kIdle;
  is_request_running_ = is_repair_expedited_ = false;
  earlier_written_bytes_ = 0;
  StorageStatistics& statistics = context_.statistics;
  set_due_bytes(statistics.checkpoint_written_bytes - begin_written_bytes_);
  ++statistics.checkpoint_count;
  statistics.checkpoint_time = context_.scheduler.get_time();
  log_.advance_anchor(store_.get_manifest().anchor, begin_position_);
  on_finished_();
}

}  // namespace minitx
