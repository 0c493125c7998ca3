#include "storage/log_scan.h"

#include <algorithm>

#include "base/errors.h"
#include "storage/log_confirmation.h"
#include "storage/log_file_reader.h"
#include "storage/storage_context.h"

namespace minitx {
namespace {

// The size of a read, in units of span_bytes.
constexpr uint64_t kReadSpanCount = 4;

// A start needs a free segment, and a full disk has no space for a new one.
bool is_prewritten_legacy_segment(const std::string& name, File& file) {
  const uint64_t size = file.get_size();
  if (!name.starts_with("log-0") || size == 0 || size % kDiskBlockBytes != 0) return false;
  AlignedBuffer buffer;
  for (uint64_t offset = 0; offset < size; offset += buffer.get_size()) {
    constexpr uint64_t kReadBytes = 1 << 20;
    if (!file.read_blocking(offset, buffer.reset(std::min(kReadBytes, size - offset))).ok() ||
        buffer.get_view().find_first_not_of('\0') != ByteView::npos) {
      return false;
    }
  }
  return true;
}

class LogScanner {
 public:
  LogScanner(Disk& disk, const LogAnchor& anchor, const NewestSegment& newest_segment,
             uint64_t span_bytes, uint64_t max_cache_bytes)
      : disk_(disk),
        anchor_(anchor),
        newest_segment_(newest_segment.log_id == anchor.log_id ? newest_segment : NewestSegment{}),
        may_have_legacy_names_(newest_segment.sequence == 0),
        scan_{.index = LogIndex(anchor.checkpoint_lsn, span_bytes),
              .ballot_ends = anchor.ballot_ends,
              .span_cache = SpanCache(max_cache_bytes)},
        reader_(kReadSpanCount * span_bytes) {}

  LogScan take_scan() { return std::move(scan_); }

  // After kCorruption, the scan has the frames before the damage.
  Status scan_directory() {
    MINITX_ASSIGN_OR_RETURN(const LogConfirmation confirmation, read_log_confirmation(disk_));
    for (const NewestSegment& end : confirmation.ends) {
      if (end.log_id == anchor_.log_id && end.get_fields() > newest_segment_.get_fields()) {
        newest_segment_ = end;
      }
    }
    MINITX_ASSIGN_OR_RETURN(scan_.file_names, list_segment_files(disk_));
    MINITX_ASSIGN_OR_RETURN(const auto file_names, disk_.list_files());
    Status first_damage;
    for (const std::string& name : file_names) {
      // The files are renamed before the first NewestSegment is stored.
      if (is_segment_name(name) || (may_have_legacy_names_ && is_legacy_segment_name(name))) {
        const Status status = classify_file(name);
        if (status.code() != StatusCode::kCorruption) MINITX_RETURN_IF_ERROR(status);
        if (first_damage.ok()) first_damage = status;
      }
    }
    const Status status = scan_segments();
    MINITX_RETURN_IF_ERROR(first_damage);
    MINITX_RETURN_IF_ERROR(status);
    return confirmation.is_damaged && confirmation.ends.empty() ? check_no_invalid_tail()
                                                                : Status();
  }

 private:
  // Without a confirmation, a torn tail cannot be told from damage to a confirmed frame.
  Status check_no_invalid_tail() {
    if (live_segments_.empty()) return {};
    const std::optional<FrameHeader> header = read_header_at(end_offset_);
    const ByteView block =
        reader_.read_from(end_offset_, kDiskBlockBytes).substr(0, kDiskBlockBytes);
    const bool is_unwritten = header ? header->segment_sequence < live_segments_.back().sequence
                                     : block.find_first_not_of('\0') == ByteView::npos;
    if (is_unwritten) return {};
    return make_damage_error(
        disk_, end_file_name_, end_offset_,
        fmt::format("invalid log frame, and {} is damaged", kConfirmationName));
  }

  Status scan_segments() {
    std::ranges::sort(live_segments_, {}, &LogSegment::sequence);
    for (size_t index = 0; index < live_segments_.size(); ++index) {
      MINITX_RETURN_IF_ERROR(check_segment_start(live_segments_[index], index));
      MINITX_RETURN_IF_ERROR(scan_segment(live_segments_[index]));
    }
    if (reader_.has_unreadable_block(end_offset_, end_frame_bytes_)) {
      return make_damage_error(disk_, end_file_name_, end_offset_, "unreadable log frame");
    }
    if (!live_segments_.empty()) MINITX_RETURN_IF_ERROR(check_no_later_frame(end_file_name_));
    if (scan_.index.get_end_lsn() < anchor_.synced_lsn) return report_hole(anchor_.synced_lsn);
    const uint64_t next_sequence =
        anchor_.first_segment_sequence + scan_.index.get_segments().size();
    if (next_sequence <= newest_segment_.sequence) {
      return make_damage_error(
          disk_, scan_.torn_file_name.empty() ? invalid_file_name_ : scan_.torn_file_name, 0,
          fmt::format("a log segment is missing or starts with an invalid frame: sequence={}",
                      next_sequence));
    }
    if (!live_segments_.empty() && live_segments_.back().sequence == newest_segment_.sequence &&
        end_offset_ < newest_segment_.synced_bytes) {
      return make_damage_error(disk_, end_file_name_, end_offset_,
                               fmt::format("invalid log frame, but the segment has synced_bytes={}",
                                           newest_segment_.synced_bytes));
    }
    return {};
  }

  Status classify_file(const std::string& name) {
    MINITX_ASSIGN_OR_RETURN(const auto file, disk_.open_file(name, OpenMode::kExisting));
    AlignedBuffer block;
    if (const Status status = file->read_blocking(0, block.reset(kDiskBlockBytes)); !status.ok()) {
      // Otherwise, the sequences show whether the segment is needed.
      if (newest_segment_.sequence == 0) return convert_read_error(status);
      block.clear();
    }
    const std::optional<FrameHeader> header =
        decode_frame_header(block.get_view(), anchor_.log_id, 0);
    LogSegment segment{name, round_up_to_block(file->get_size())};
    if (!is_segment_name(name) && (header || is_prewritten_legacy_segment(name, *file))) {
      scan_.legacy_file_names.push_back(name);
    }
    if (header && header->segment_sequence >= anchor_.first_segment_sequence) {
      segment.sequence = header->segment_sequence;
      segment.previous_lsn = header->synced_lsn;
      live_segments_.push_back(std::move(segment));
      return {};
    }
    if (block.get_size() == 0) {
      scan_.unreadable_file_names.push_back(name);
    } else if (header || is_segment_name(name)) {
      scan_.free_segments.push_back(std::move(segment));
    }
    if (header) return {};
    if (block.get_size() == 0 || block.get_view().find_first_not_of('\0') != ByteView::npos) {
      invalid_file_name_ = name;
    }
    MINITX_RETURN_IF_ERROR(reader_.open_file(disk_, name));
    return check_no_later_frame(name);
  }

  Status check_segment_start(const LogSegment& segment, size_t index) const {
    const uint64_t expected_sequence = anchor_.first_segment_sequence + index;
    if (segment.sequence != expected_sequence) {
      return make_damage_error(disk_, segment.file_name, 0,
                               fmt::format("a log segment is missing: sequence={} expected={}",
                                           segment.sequence, expected_sequence));
    }
    if (!scan_.torn_file_name.empty() || segment.previous_lsn > scan_.index.get_end_lsn()) {
      return report_hole(segment.previous_lsn);
    }
    return {};
  }

  // Adds the frames before the first invalid one.
  Status scan_segment(const LogSegment& segment) {
    MINITX_RETURN_IF_ERROR(reader_.open_file(disk_, segment.file_name));
    end_file_name_ = segment.file_name;
    end_offset_ = 0;
    FrameHeader previous{.last_lsn = segment.previous_lsn};
    while (true) {
      const auto header = read_header_at(end_offset_);
      end_frame_bytes_ = kDiskBlockBytes;
      if (!header || header->segment_sequence != segment.sequence ||
          header->previous_checksum != previous.checksum ||
          header->synced_lsn != previous.last_lsn) {
        break;
      }
      const uint64_t batch_bytes = std::min(header->batch_bytes, reader_.get_file_bytes());
      end_frame_bytes_ = sizeof(FrameHeader) + batch_bytes;
      const ByteView frame = reader_.read_from(end_offset_, round_up_to_block(end_frame_bytes_));
      const auto batches = decode_frame_batches(frame, *header);
      if (!batches.ok()) break;
      if (end_offset_ == 0) add_segment(segment);
      scan_.persisted_lsn = std::max(scan_.persisted_lsn, decode_persisted_lsn(frame, *header));
      add_frame(*header, *batches);
      previous = *header;
    }
    if (end_offset_ == 0) scan_.torn_file_name = segment.file_name;
    return {};
  }

  void add_segment(const LogSegment& segment) {
    scan_.index.add_segment(segment);
    truncate_ballot_ends(scan_.ballot_ends, std::max(segment.previous_lsn, anchor_.checkpoint_lsn));
  }

  void add_frame(const FrameHeader& header, ByteView batches) {
    if (const LogSpan* span = scan_.index.add_frame(header, end_offset_)) {
      const bool is_replayed = header.last_lsn > anchor_.checkpoint_lsn;
      scan_.span_cache.add_frame(*span, end_offset_, is_replayed ? batches : ByteView());
    }
    end_offset_ += header.get_frame_bytes();
    while (!batches.empty()) {
      const Lsn lsn = get_batch_header(take_batch(batches)).get_last_lsn();
      if (lsn > anchor_.checkpoint_lsn) extend_ballot_ends(scan_.ballot_ends, lsn);
    }
  }

  // Fails if the file of `reader_` has a live frame after the invalid one at `end_offset_`.
  Status check_no_later_frame(const std::string& name) {
    for (uint64_t offset = end_offset_ + kDiskBlockBytes; offset < reader_.get_file_bytes();
         offset += kDiskBlockBytes) {
      const auto header = read_header_at(offset);
      if (header && header->segment_sequence >= anchor_.first_segment_sequence) {
        return make_damage_error(
            disk_, name, end_offset_,
            fmt::format("invalid log frame, but the frame at later_offset={} has synced_lsn={}",
                        offset, header->synced_lsn));
      }
    }
    return {};
  }

  std::optional<FrameHeader> read_header_at(uint64_t offset) {
    return decode_frame_header(reader_.read_from(offset, kDiskBlockBytes), anchor_.log_id, offset);
  }

  Status report_hole(Lsn synced_lsn) const {
    return make_damage_error(disk_, end_file_name_, end_offset_,
                             fmt::format("the log ends at lsn={}, but synced_lsn={}",
                                         scan_.index.get_end_lsn(), synced_lsn));
  }

  Disk& disk_;
  const LogAnchor& anchor_;
  NewestSegment newest_segment_;
  const bool may_have_legacy_names_;
  LogScan scan_;
  std::vector<LogSegment> live_segments_;
  LogFileReader reader_;
  // The last file that starts with neither a frame header nor zeros.
  std::string invalid_file_name_ = std::string(kSegmentNamePrefix) + "*";
  // The position after the last valid frame.
  std::string end_file_name_ = std::string(kSegmentNamePrefix) + "*";
  uint64_t end_offset_ = 0;
  // The size of the invalid frame there, as far as it is known.
  uint64_t end_frame_bytes_ = 0;
};

}  // namespace

StatusOr<std::vector<std::string>> list_segment_files(Disk& disk) {
  MINITX_ASSIGN_OR_RETURN(std::vector<std::string> names, disk.list_files());
  std::erase_if(names, [](const std::string& name) { return !is_segment_name(name); });
  return names;
}

StatusOr<LogScan> scan_log(Disk& disk, const LogAnchor& anchor, const NewestSegment& newest_segment,
                           uint64_t span_bytes, uint64_t max_cache_bytes) {
  LogScanner scanner(disk, anchor, newest_segment, span_bytes, max_cache_bytes);
  MINITX_RETURN_IF_ERROR(scanner.scan_directory());
  return scanner.take_scan();
}

StatusOr<LogScan> scan_log_prefix(Disk& disk, const LogAnchor& anchor,
                                  const NewestSegment& newest_segment, uint64_t span_bytes,
                                  Status& damage) {
  LogScanner scanner(disk, anchor, newest_segment, span_bytes, /*max_cache_bytes=*/0);
  damage = scanner.scan_directory();
  if (damage.code() != StatusCode::kCorruption) MINITX_RETURN_IF_ERROR(damage);
  return scanner.take_scan();
}

Status visit_batch_range(ByteView batches, Lsn after_lsn, Lsn last_lsn,
                         absl::FunctionRef<Status(ByteView)> visitor) {
  while (!batches.empty()) {
    const ByteView batch = take_batch(batches);
    const BatchHeader header = get_batch_header(batch);
    if (header.get_last_lsn() <= after_lsn) continue;
    if (header.first_lsn > last_lsn) break;
    if (header.first_lsn > after_lsn && header.get_last_lsn() <= last_lsn) {
      MINITX_RETURN_IF_ERROR(visitor(batch));
    } else if (const Bytes slice = slice_batch(batch, after_lsn, last_lsn); !slice.empty()) {
      MINITX_RETURN_IF_ERROR(visitor(slice));
    }
  }
  return {};
}

Status visit_span_batches(const Disk& disk, const std::string& file_name, uint64_t log_id,
                          const LogSpan& span, ByteView contents, Lsn after_lsn,
                          absl::FunctionRef<Status(ByteView)> visitor) {
  for (uint64_t offset = span.offset; offset < span.offset + span.size;) {
    const ByteView frame = contents.substr(offset - span.offset);
    const std::optional<FrameHeader> header = decode_frame_header(frame, log_id, offset);
    if (!header || header->segment_sequence != span.segment_sequence) {
      return make_damage_error(disk, file_name, offset, "invalid log frame header");
    }
    const StatusOr<ByteView> batches = decode_frame_batches(frame, *header);
    if (!batches.ok()) {
      return make_damage_error(disk, file_name, offset, batches.status().message());
    }
    MINITX_RETURN_IF_ERROR(visit_batch_range(*batches, after_lsn, span.last_lsn, visitor));
    offset += header->get_frame_bytes();
  }
  return {};
}

Status replay_log_index(Disk& disk, uint64_t log_id, const LogIndex& index, Lsn after_lsn,
                        RecordVisitor visitor, const SpanCache& span_cache) {
  const auto visit_batch = [&](ByteView batch) { return visit_records(batch, visitor); };
  AlignedBuffer buffer;
  while (const LogSpan* span = index.find_span_after(after_lsn)) {
    if (const auto cached = span_cache.find_batches(*span)) {
      MINITX_RETURN_IF_ERROR(visit_batch_range(*cached, after_lsn, span->last_lsn, visit_batch));
    } else {
      const std::string& file_name = index.get_file_name(*span);
      MINITX_ASSIGN_OR_RETURN(const auto file, disk.open_file(file_name, OpenMode::kExisting));
      MINITX_RETURN_IF_ERROR(
          convert_read_error(file->read_blocking(span->offset, buffer.reset(span->size))));
      MINITX_RETURN_IF_ERROR(visit_span_batches(disk, file_name, log_id, *span, buffer.get_view(),
                                                after_lsn, visit_batch));
    }
    after_lsn = span->last_lsn;
  }
  return {};
}

}  // namespace minitx
