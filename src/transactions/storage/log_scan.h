// Read-only recovery of a log from its segment files.
#pragma once

#include "base/codec.h"
#include "storage/log_index.h"
#include "storage/span_cache.h"

namespace minitx {

inline constexpr std::string_view kSegmentNamePrefix = "log-";
inline constexpr std::string_view kSegmentNameSuffix = ".segment";

// The names of format version 2 and earlier. A user's "log-20270108" has this form too, so such a
// file is a segment only if it holds a frame of the log.
inline bool is_legacy_segment_name(std::string_view name) {
  return name.starts_with(kSegmentNamePrefix) && name.size() >= kSegmentNamePrefix.size() + 6 &&
         name.find_first_not_of("0123456789", kSegmentNamePrefix.size()) == std::string_view::npos;
}

// Storage reuses and removes these files.
inline bool is_segment_name(std::string_view name) {
  return name.ends_with(kSegmentNameSuffix) &&
         is_legacy_segment_name(name.substr(0, name.size() - kSegmentNameSuffix.size()));
}

// The part of the checkpoint manifest that locates the log.
struct LogAnchor {
  uint64_t log_id = 0;
  // The segments before this one are free.
  uint64_t first_segment_sequence = 1;
  // Replay starts after this record.
  Lsn checkpoint_lsn = 0;
  // A log that ends before this record is damaged.
  Lsn synced_lsn = 0;
  // The last LSN of each ballot, up to checkpoint_lsn.
  std::vector<Lsn> ballot_ends;
  MINITX_FIELDS(log_id, first_segment_sequence, checkpoint_lsn, synced_lsn, ballot_ends)
};

// Stored outside the log after the first frame of that segment. Nothing else would show that the
// last segments are missing. It says nothing about a log with another id.
struct NewestSegment {
  uint64_t log_id = 0;
  uint64_t sequence = 0;
  // The frames of the segment before this offset were synced.
  uint64_t synced_bytes = 0;
  MINITX_FIELDS(log_id, sequence, synced_bytes)
};

struct LogScan {
  LogIndex index;
  std::vector<Lsn> ballot_ends;
  // The highest persisted LSN that a frame has.
  Lsn persisted_lsn = 0;
  // Files that can be recycled. Only file_name and file_bytes are set.
  std::vector<LogSegment> free_segments;
  // A file whose first frame is torn, or empty. It must be removed before its sequence is reused.
  std::string torn_file_name;
  // The segments whose first block is unreadable. They must be removed likewise, since a later scan
  // might read a frame there.
  std::vector<std::string> unreadable_file_names;
  // Lacks the frames that end at or before the checkpoint.
  SpanCache span_cache;
  // The names of all segments in the directory, including those of other logs.
  std::vector<std::string> file_names;
  // The names of the segments of this log that lack kSegmentNameSuffix.
  std::vector<std::string> legacy_file_names;
};

StatusOr<std::vector<std::string>> list_segment_files(Disk& disk);

// Verifies every frame. An invalid frame ends the log, unless a later frame, an argument or the
// confirmation file shows that it was synced: then the scan fails with kCorruption, naming file and
// offset.
StatusOr<LogScan> scan_log(Disk& disk, const LogAnchor& anchor, const NewestSegment& newest_segment,
                           uint64_t span_bytes, uint64_t max_cache_bytes = 0);

// Like scan_log, but returns the log before the first damage, and sets `damage` to that error.
StatusOr<LogScan> scan_log_prefix(Disk& disk, const LogAnchor& anchor,
                                  const NewestSegment& newest_segment, uint64_t span_bytes,
                                  Status& damage);

// Verifies `contents`, read from `span` of `file_name`, and passes `visitor` the batches with
// exactly the span's records after `after_lsn`.
Status visit_span_batches(const Disk& disk, const std::string& file_name, uint64_t log_id,
                          const LogSpan& span, ByteView contents, Lsn after_lsn,
                          absl::FunctionRef<Status(ByteView batch)> visitor);

// Passes `visitor` batches with exactly the records of the verified `batches` that are in
// (after_lsn, last_lsn].
Status visit_batch_range(ByteView batches, Lsn after_lsn, Lsn last_lsn,
                         absl::FunctionRef<Status(ByteView batch)> visitor);

// Reads the records of `index` after `after_lsn`, which is not before the checkpoint. Blocks.
Status replay_log_index(Disk& disk, uint64_t log_id, const LogIndex& index, Lsn after_lsn,
                        RecordVisitor visitor, const SpanCache& span_cache = {});

}  // namespace minitx
