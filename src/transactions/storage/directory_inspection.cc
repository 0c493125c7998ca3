#include "storage/directory_inspection.h"

#include <algorithm>

#include "base/errors.h"
#include "storage/log_confirmation.h"

namespace minitx {
namespace {

constexpr uint64_t kReadBytes = uint64_t{8} << 20;

Status inspect_log(Disk& disk, const LogAnchor& anchor, RecordVisitor apply_record,
                   DirectoryReport& report) {
  MINITX_ASSIGN_OR_RETURN(const NewestSegment newest_segment, read_newest_segment(disk));
  MINITX_ASSIGN_OR_RETURN(const LogScan scan, scan_log(disk, anchor, newest_segment, kReadBytes));
  report.last_lsn = scan.index.get_end_lsn();
  report.ballot_ends = scan.ballot_ends;
  report.segment_count = scan.index.get_segments().size();
  if (!scan.torn_file_name.empty()) {
    report.notes.push_back(fmt::format("{} starts with a torn frame", scan.torn_file_name));
  }
  MINITX_ASSIGN_OR_RETURN(const LogConfirmation confirmation, read_log_confirmation(disk));
  if (confirmation.is_damaged) {
    report.notes.push_back(fmt::format("{} is damaged: valid_copy_count={}", kConfirmationName,
                                       confirmation.ends.size()));
  }
  const auto visit_record = [&](Lsn lsn, ByteView payload) {
    ++report.record_count;
    report.record_bytes += payload.size();
    return apply_record(lsn, payload);
  };
  MINITX_RETURN_IF_ERROR(
      replay_log_index(disk, anchor.log_id, scan.index, anchor.checkpoint_lsn, visit_record));
  MINITX_ASSIGN_OR_RETURN(const Bytes tail, read_journaled_tail(disk, anchor.log_id, scan.index));
  return visit_batches(tail, [&](ByteView batch) {
    report.last_lsn = get_batch_header(batch).get_last_lsn();
    extend_ballot_ends(report.ballot_ends, report.last_lsn);
    return visit_records(batch, visit_record);
  });
}

}  // namespace

Status visit_extent_file(Disk& disk, const Manifest& manifest,
                         absl::FunctionRef<Status(uint64_t, AlignedBuffer&)> visitor) {
  std::vector<Extent> extents = manifest.list_extents();
  if (extents.empty()) return {};
  MINITX_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, open_extent_file(disk));
  std::ranges::sort(extents, {}, &Extent::file_offset);
  AlignedBuffer buffer;
  for (auto first = extents.begin(); first != extents.end();) {
    const uint64_t offset = first->file_offset;
    uint64_t size = 0;
    auto last = first;
    // A read includes the gaps between its extents, so that fragmentation costs no seeks.
    for (; last != extents.end() && last->file_offset - offset < kReadBytes; ++last) {
      size = std::max(size, last->file_offset - offset + last->get_padded_size());
    }
    MINITX_RETURN_IF_ERROR(file->read_blocking(offset, buffer.reset(size)));
    for (; first != last; ++first) {
      const ByteView contents = buffer.get_view().substr(first->file_offset - offset);
      MINITX_RETURN_IF_ERROR(verify_extents(disk, {first, 1}, contents, manifest.chunk_bytes));
    }
    MINITX_RETURN_IF_ERROR(visitor(offset, buffer));
  }
  return {};
}

StatusOr<DirectoryReport> inspect_directory(Disk& disk, const InspectionVisitors& visitors,
                                            InspectionDepth depth) {
  DirectoryReport report;
  MINITX_ASSIGN_OR_RETURN(report.metadata, read_metadata(disk));
  MirroredValue stored;
  MINITX_ASSIGN_OR_RETURN(const Manifest manifest, read_manifest(disk, stored));
  for (const char* name : {kMetadataName, kManifestName, kMembershipName}) {
    const StatusOr<MirroredValue> value = read_mirrored_value(disk, name);
    if (value.status().code() == StatusCode::kNotFound) continue;
    if (!value.ok()) return value.status();
    if (value->stale_copy_index) {
      report.notes.push_back(fmt::format("{}.{} is invalid or old; the other copy is intact", name,
                                         *value->stale_copy_index));
    }
  }
  const std::vector<Extent> extents = manifest.list_extents();
  report.image_bytes = manifest.image_bytes;
  report.checkpoint_lsn = manifest.anchor.checkpoint_lsn;
  report.consistent_lsn = manifest.consistent_lsn;
  report.snapshot_bytes = manifest.snapshot.size();
  report.extent_count = extents.size();
  report.extent_bytes = sum_padded_sizes(extents);
  if (report.checkpoint_lsn != 0) {
    MINITX_RETURN_IF_ERROR(visitors.restore_snapshot(manifest.snapshot));
  }
  MINITX_RETURN_IF_ERROR(inspect_log(disk, manifest.anchor, visitors.apply_record, report));
  if (depth == InspectionDepth::kFull) {
    MINITX_RETURN_IF_ERROR(
        visit_extent_file(disk, manifest, [](uint64_t, AlignedBuffer&) { return Status(); }));
  }
  return report;
}

}  // namespace minitx
