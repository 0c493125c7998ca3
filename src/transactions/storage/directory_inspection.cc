#include "storage/directory_inspection.h"

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

constexpr uint64_t kReadBytes = uint64_t{8} << 20;

// Reads the file in order, so that fragmentation costs no seeks.
Status verify_extent_file(Disk& disk, std::vector<Extent> extents, uint64_t chunk_bytes) {
  if (extents.empty()) return {};
  MINITX_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, open_extent_file(disk));
  std::ranges::sort(extents, {}, &Extent::file_offset);
  AlignedBuffer buffer;
  uint64_t buffer_offset = 0;
  for (const Extent& extent : extents) {
    if (extent.file_offset + extent.size > buffer_offset + buffer.get_size()) {
      buffer_offset = extent.file_offset;
      MINITX_RETURN_IF_ERROR(file->read_blocking(buffer_offset, buffer.reset(kReadBytes)));
    }
    const ByteView contents = buffer.get_view().substr(extent.file_offset - buffer_offset);
    MINITX_RETURN_IF_ERROR(verify_extents(disk, {&extent, 1}, contents, chunk_bytes));
  }
  return {};
}

Status inspect_log(Disk& disk, const LogAnchor& anchor, RecordVisitor apply_record,
                   DirectoryReport& report) {
  MINITX_ASSIGN_OR_RETURN(const NewestSegment newest_segment, read_newest_segment(disk));
  MINITX_ASSIGN_OR_RETURN(const LogScan scan, scan_log(disk, anchor, newest_segment, kReadBytes));
  report.last_lsn = scan.index.get_end_lsn();
  report.segment_count = scan.index.get_segments().size();
  if (!scan.torn_file_name.empty()) {
    report.notes.push_back(fmt::format("{} starts with a torn frame", scan.torn_file_name));
  }
  return replay_log_index(disk, anchor.log_id, scan.index, anchor.checkpoint_lsn,
                          [&](Lsn lsn, ByteView payload) {
                            ++report.record_count;
                            report.record_bytes += payload.size();
                            return apply_record(lsn, payload);
                          });
}

}  // namespace

StatusOr<DirectoryReport> inspect_directory(Disk& disk, const InspectionVisitors& visitors) {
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
  MINITX_RETURN_IF_ERROR(verify_extent_file(disk, extents, manifest.chunk_bytes));
  return report;
}

}  // namespace minitx
