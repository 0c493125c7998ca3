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

// Verifies every checksum that a start of the replica would, and those of the whole checkpoint.
// Fails with kNotFound if the directory is empty, or kCorruption at the first damage. Blocks.
StatusOr<DirectoryReport> inspect_directory(Disk& disk, const InspectionVisitors& visitors);

}  // namespace minitx
