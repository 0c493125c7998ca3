// Read-only verification of a data directory.
#pragma once

#include "storage/storage.h"

namespace minitx {

struct DirectoryReport {
  ReplicaMetadata metadata;
  uint64_t image_bytes = 0;
  Lsn checkpoint_lsn = 0;
  Lsn consistent_lsn = 0;
  uint64_t snapshot_bytes = 0;
  uint64_t extent_count = 0;
  uint64_t extent_bytes = 0;
  Lsn last_lsn = 0;
  // The last LSN of each ballot.
  std::vector<Lsn> ballot_ends;
  uint64_t segment_count = 0;
  uint64_t record_count = 0;  // After the checkpoint.
  uint64_t record_bytes = 0;
  // Conditions that the next start repairs without loss.
  std::vector<std::string> notes;
};

struct InspectionVisitors {
  // As in Storage::reload.
  absl::FunctionRef<Status(ByteView snapshot)> restore_snapshot;
  RecordVisitor apply_record;
};

enum class InspectionDepth : uint8_t { kWithoutExtents, kFull };

// Verifies every checksum that a start of the replica would, and with kFull those of the whole
// checkpoint. Fails with kNotFound if the directory is empty, or kCorruption at the first damage.
// Blocks.
StatusOr<DirectoryReport> inspect_directory(Disk& disk, const InspectionVisitors& visitors,
                                            InspectionDepth depth = InspectionDepth::kFull);

// Reads the extents of `manifest` in file order, and passes `visitor` each verified piece of
// the file. The visitor may take the buffer. Blocks.
Status visit_extent_file(Disk& disk, const Manifest& manifest,
                         absl::FunctionRef<Status(uint64_t file_offset, AlignedBuffer&)> visitor);

}  // namespace minitx
