#include "storage/log_index.h"

#include <algorithm>

namespace minitx {

void LogIndex::add_segment(LogSegment segment) {
  end_lsn_ = segment.previous_lsn;
  while (!spans_.empty() && spans_.back().previous_lsn >= end_lsn_) spans_.pop_back();
  if (!spans_.empty()) spans_.back().last_lsn = end_lsn_;
  segments_.push_back(std::move(segment));
}

const LogSpan* LogIndex::add_frame(const FrameHeader& header, uint64_t offset) {
  const uint64_t size = header.get_frame_bytes();
  end_offset_ = offset + size;
  segments_.back().file_bytes = std::max(segments_.back().file_bytes, end_offset_);
  end_lsn_ = header.last_lsn;
  if (!spans_.empty() && spans_.back().segment_sequence == header.segment_sequence &&
      spans_.back().size < span_bytes_) {
    spans_.back().size += size;
    spans_.back().last_lsn = end_lsn_;
  } else if (header.batch_bytes > 0) {
    spans_.push_back({header.segment_sequence, offset, size, header.synced_lsn, end_lsn_});
  } else {
    return nullptr;
  }
  return &spans_.back();
}

LogSegment LogIndex::remove_first_segment() {
  LogSegment segment = std::move(segments_.front());
  segments_.pop_front();
  while (!spans_.empty() && spans_.front().segment_sequence == segment.sequence) spans_.pop_front();
  return segment;
}

const std::string& LogIndex::get_file_name(const LogSpan& span) const {
  return segments_[span.segment_sequence - segments_.front().sequence].file_name;
}

const LogSpan* LogIndex::find_span_after(Lsn lsn) const {
  const auto span = std::ranges::upper_bound(spans_, lsn, {}, &LogSpan::last_lsn);
  return span == spans_.end() || span->previous_lsn > lsn ? nullptr : &*span;
}

const LogSegment* LogIndex::find_segment_after(Lsn lsn) const {
  const auto segment = std::find_if(segments_.rbegin(), segments_.rend(),
                                    [&](const auto& other) { return other.previous_lsn <= lsn; });
  return segment == segments_.rend() ? nullptr : &*segment;
}

Lsn LogIndex::get_start_lsn() const {
  return spans_.empty() ? end_lsn_ : spans_.front().previous_lsn;
}

uint64_t LogIndex::count_bytes_before(uint64_t sequence) const {
  uint64_t total_bytes = 0;
  for (const LogSegment& segment : segments_) {
    if (segment.sequence < sequence) total_bytes += segment.file_bytes;
  }
  return total_bytes;
}

void truncate_ballot_ends(std::vector<Lsn>& ballot_ends, Lsn last_lsn) {
  std::erase_if(ballot_ends, [&](Lsn end_lsn) { return end_lsn > last_lsn; });
  if (last_lsn != 0) extend_ballot_ends(ballot_ends, last_lsn);
}

}  // namespace minitx
