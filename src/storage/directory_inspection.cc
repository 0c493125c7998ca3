#include "storage/directory_inspection.h"

#include <algorithm>

#include "base/errors.h"

namespace minitx {
namespace {

constexpr uint64_t kReadBytes = uint64_t{8} << 20;
constexpr size_t kPageBytes = 4096;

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

Status read_chunk(Disk& disk, File& file, std::span<const Extent> extents, Bytes& chunk) {
  std::ranges::fill(chunk, '\0');
  AlignedBuffer buffer;
  for (const Extent& extent : extents) {
    MINITX_RETURN_IF_ERROR(
        file.read_blocking(extent.file_offset, buffer.reset(extent.get_padded_size())));
    MINITX_RETURN_IF_ERROR(verify_extents(disk, {&extent, 1}, buffer.get_view(), chunk.size()));
    visit_valid_runs(buffer.get_view().substr(0, extent.size), [&](uint32_t offset, ByteView data) {
      data.copy(chunk.data() + offset, data.size());
    });
  }
  return {};
}

Status restore_checkpoint(Disk& disk, const Manifest& manifest,
                          const InspectionVisitors& visitors) {
  if (manifest.chunks.empty()) return {};
  MINITX_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, open_extent_file(disk));
  static const Bytes zero_page(kPageBytes, '\0');
  Bytes chunk(manifest.chunk_bytes, '\0');
  for (const ChunkRecord& record : manifest.chunks) {
    MINITX_RETURN_IF_ERROR(read_chunk(disk, *file, record.extents, chunk));
    const uint64_t chunk_offset = record.chunk_index * manifest.chunk_bytes;
    const ByteView data = ByteView(chunk).substr(0, manifest.image_bytes - chunk_offset);
    for (size_t begin = 0, end = 0; begin < data.size(); begin = end += kPageBytes) {
      while (end < data.size() && data.substr(end, kPageBytes) != zero_page) end += kPageBytes;
      if (end > begin)
        visitors.restore_bytes(chunk_offset + begin, data.substr(begin, end - begin));
    }
  }
  return {};
}

Status inspect_log(Disk& disk, const LogAnchor& anchor, RecordVisitor apply_record,
                   DirectoryReport& report) {
  MINITX_ASSIGN_OR_RETURN(const LogScan scan, scan_log(disk, anchor, kReadBytes));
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
  for (const char* name : {kMetadataName, kManifestName}) {
    MINITX_ASSIGN_OR_RETURN(stored, read_mirrored_value(disk, name));
    if (stored.stale_copy_index) {
      report.notes.push_back(fmt::format("{}.{} is invalid or old; the other copy is intact", name,
                                         *stored.stale_copy_index));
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
  if (visitors.restore_bytes) MINITX_RETURN_IF_ERROR(restore_checkpoint(disk, manifest, visitors));
  MINITX_RETURN_IF_ERROR(inspect_log(disk, manifest.anchor, visitors.apply_record, report));
  if (visitors.restore_bytes) return report;
  MINITX_RETURN_IF_ERROR(verify_extent_file(disk, extents, manifest.chunk_bytes));
  return report;
}

}  // namespace minitx
