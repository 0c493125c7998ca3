#include "storage/segment_remover.h"

#include <algorithm>

#include "storage/aligned_buffer.h"
#include "storage/paced_transfer.h"

namespace minitx {

SegmentRemover::SegmentRemover(StorageContext& context)
    : context_(context), timer_(context.scheduler), queue_(context) {}

void SegmentRemover::add_segment(LogSegment segment) {
  const auto position =
      std::ranges::upper_bound(waiting_segments_, segment.file_bytes, {}, &LogSegment::file_bytes);
  waiting_segments_.insert(position, std::move(segment));
  if (file_name_.empty()) timer_.defer([this] { start_next_removal(); });
}

std::optional<LogSegment> SegmentRemover::take_waiting_segment() {
  if (waiting_segments_.empty()) return std::nullopt;
  LogSegment segment = std::move(waiting_segments_.front());
  waiting_segments_.pop_front();
  return segment;
}

void SegmentRemover::start_next_removal() {
  file_name_.clear();
  if (waiting_segments_.empty()) return;
  file_name_ = std::move(waiting_segments_.back().file_name);
  waiting_segments_.pop_back();
  // The file may be missing.
  queue_.push_create(file_name_, file_);
  queue_.push_task([this] { truncate_file(); });
}

void SegmentRemover::truncate_file() {
  // On a full disk, the space is needed at once.
  if (file_->get_size() == 0 || context_.blocked_queue_count > 0) {
    file_.reset();
    queue_.push([this](DiskCallback callback) {
      const Status status = context_.disk.remove_file(file_name_);
      callback(status.code() == StatusCode::kNotFound ? Status() : status);
    });
    return queue_.push_task([this] { start_next_removal(); });
  }
  const uint64_t old_size = round_up_to_block(file_->get_size());
  const uint64_t new_size = old_size - std::min(old_size, context_.options.step_bytes);
  queue_.push(
      [this, new_size](DiskCallback callback) { file_->truncate(new_size, std::move(callback)); });
  queue_.push_task([this, start_time = context_.scheduler.get_time()] {
    timer_.start_after(get_background_pause(context_.scheduler.get_time() - start_time),
                       [this] { truncate_file(); });
  });
}

}  // namespace minitx
