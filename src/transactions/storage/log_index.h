// The in-memory directory of the synced part of a log.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "storage/log_frame.h"

namespace minitx {

struct LogSegment {
  std::string file_name;
  uint64_t file_bytes = 0;
  uint64_t sequence = 0;
  Lsn previous_lsn = 0;  // The record before the segment.
};

// Consecutive frames of one segment: the unit in which the log is read.
struct LogSpan {
  uint64_t segment_sequence = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  Lsn previous_lsn = 0;
  Lsn last_lsn = 0;  // Later records in the frames have been truncated.
};

class LogIndex {
 public:
  // `end_lsn`: the record before the first segment, until that is added.
  LogIndex(Lsn end_lsn, uint64_t span_bytes) : end_lsn_(end_lsn), span_bytes_(span_bytes) {}

  // Removes the records after segment.previous_lsn. Sequences must be consecutive.
  void add_segment(LogSegment segment);
  // Adds a frame to the last segment. Returns its span, or nullptr if it needs none.
  const LogSpan* add_frame(const FrameHeader& header, uint64_t offset);
  LogSegment remove_first_segment();
  // Ends the last segment after its last frame, and returns its new size.
  uint64_t trim_last_segment() { return segments_.back().file_bytes = end_offset_; }

  const std::deque<LogSegment>& get_segments() const { return segments_; }
  const std::string& get_file_name(const LogSpan& span) const;
  // Returns the span with the record after `lsn`, or nullptr.
  const LogSpan* find_span_after(Lsn lsn) const;
  // Returns the last segment that starts at or before the record after `lsn`, or nullptr.
  const LogSegment* find_segment_after(Lsn lsn) const;
  Lsn get_start_lsn() const;
  Lsn get_end_lsn() const { return end_lsn_; }
  // Returns the total size of the segments before `sequence`.
  uint64_t count_bytes_before(uint64_t sequence) const;

 private:
  std::deque<LogSegment> segments_;
  std::deque<LogSpan> spans_;
  Lsn end_lsn_;
  uint64_t end_offset_ = 0;  // In the last segment.
  uint64_t span_bytes_;
};

// These functions maintain the ascending list of the last LSN of each ballot.
inline void extend_ballot_ends(std::vector<Lsn>& ballot_ends, Lsn lsn) {
  if (ballot_ends.empty() || get_lsn_ballot(ballot_ends.back()) != get_lsn_ballot(lsn)) {
    ballot_ends.push_back(lsn);
  }
  ballot_ends.back() = lsn;
}
void truncate_ballot_ends(std::vector<Lsn>& ballot_ends, Lsn last_lsn);

}  // namespace minitx
