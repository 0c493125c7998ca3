#include "storage/segment_pool.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

// A new segment has this fraction of the size of the log, so an idle replica uses little disk.
constexpr uint64_t kGrowthDivisor = 4;
// Prewriting pauses only while it advances this many times as fast as the log.
constexpr uint64_t kPrewriteSpeedFactor = 2;

// Returns 0 if `file_name` has no number.
uint64_t parse_file_number(std::string_view file_name) {
  uint32_t number = 0;
  file_name.remove_suffix(kSegmentNameSuffix.size());
  const std::string digits(file_name.substr(kSegmentNamePrefix.size()));
  return absl::SimpleAtoi(digits, &number) ? number : 0;
}

}  // namespace

SegmentPool::SegmentPool(StorageContext& context, const LogScan& scan, Task on_added)
    : context_(context),
      on_added_(std::move(on_added)),
      transfer_(context, [this](Duration write_time) { return get_pause(write_time); }),
      queue_(context),
      remover_(context) {
  for (const LogSegment& segment : scan.free_segments) recycle_segment(segment, false);
  for (const std::string& file_name : scan.file_names) {
    next_file_number_ = std::max(next_file_number_, parse_file_number(file_name) + 1);
  }
}

LogSegment SegmentPool::take_segment() {
  take_position_ = context_.statistics.log_written_bytes;
  const auto largest = std::ranges::max_element(segments_, {}, &LogSegment::file_bytes);
  LogSegment segment = std::move(*largest);
  segments_.erase(largest);
  return segment;
}

void SegmentPool::recycle_segment(LogSegment segment, bool has_large_frames) {
  const bool is_oversized =
      !has_large_frames && segment.file_bytes > 2 * context_.options.max_segment_bytes;
  uint64_t free_bytes = segment.file_bytes;
  for (const LogSegment& other : segments_) free_bytes += other.file_bytes;
  if (!is_oversized && free_bytes <= 2 * context_.options.max_checkpoint_log_bytes) {
    segments_.push_back(std::move(segment));
  } else {
    remover_.add_segment(std::move(segment));
  }
}

Duration SegmentPool::get_pause(Duration write_time) const {
  if (!take_position_) return 0ms;
  const uint64_t log_bytes = context_.statistics.log_written_bytes - *take_position_;
  return new_file_->get_size() < kPrewriteSpeedFactor * log_bytes
             ? 0ms
             : get_background_pause(write_time);
}

void SegmentPool::prewrite_segment_if_empty(uint64_t log_bytes) {
  if (is_prewriting_ || !is_empty()) return;
  if (std::optional<LogSegment> segment = remover_.take_waiting_segment()) {
    return segments_.push_back(*std::move(segment));
  }
  is_prewriting_ = true;
  const StorageOptions& options = context_.options;
  LogSegment segment{
      fmt::format("{}{:06}{}", kSegmentNamePrefix, next_file_number_++, kSegmentNameSuffix),
      std::clamp(round_up_to_block(log_bytes / kGrowthDivisor), options.min_segment_bytes,
                 options.max_segment_bytes)};
  std::ranges::fill(zeros_.reset(std::min(options.step_bytes, segment.file_bytes)), '\0');
  queue_.push_create(segment.file_name, new_file_);
  for (uint64_t offset = 0; offset < segment.file_bytes; offset += zeros_.get_size()) {
    const ByteView zeros = zeros_.get_view().substr(0, segment.file_bytes - offset);
    queue_.push([this, offset, zeros](DiskCallback callback) {
      transfer_.write(*new_file_, offset, zeros, std::move(callback));
    });
  }
  queue_.push_sync(new_file_);
  queue_.push_directory_sync();
  queue_.push_task([this, segment = std::move(segment)] {
    new_file_.reset();
    zeros_.clear(0);
    is_prewriting_ = false;
    segments_.push_back(segment);
    on_added_();
  });
}

}  // namespace minitx
