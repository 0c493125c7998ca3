// What the components of one Storage share.
#pragma once

#include <string>

#include "env/disk.h"
#include "storage/storage_handler.h"
#include "storage/storage_options.h"
#include "storage/sync_window.h"

namespace minitx {

struct StorageStatistics {
  uint64_t replay_log_bytes = 0;  // On disk after the checkpoint.
  uint64_t log_written_bytes = 0;
  uint64_t log_sync_count = 0;
  uint64_t checkpoint_count = 0;
  uint64_t checkpoint_written_bytes = 0;
  uint64_t checkpoint_stored_bytes = 0;
  uint64_t checkpoint_read_bytes = 0;  // By loads of chunks.
  uint64_t unloaded_bytes = 0;         // A part of checkpoint_stored_bytes.
  uint64_t loading_chunk_count = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t damaged_chunk_count = 0;  // Found by any read of the checkpoint.
  TimePoint checkpoint_time;         // The time of the latest completion, or of open.
};

struct StorageContext {
  const StorageOptions options;
  Disk& disk;
  Scheduler& scheduler;
  StorageHandler& handler;
  StorageStatistics statistics;
  // Number of DiskQueues that wait for disk space, and the error that the latest one received.
  int blocked_queue_count = 0;
  Status full_disk_status;
  // Called before each repetition of such an operation.
  Task release_disk_space = [] {};
  // For PacedTransfer::set_round_size. It grows while the checkpoint is behind its schedule.
  uint64_t checkpoint_round_size = 1;
  BackgroundAllowance background_allowance;
};

// Returns a kCorruption status that names the file and the offset.
Status make_damage_error(const Disk& disk, const std::string& file_name, uint64_t offset,
                         const std::string& reason);
// Returns the result of a read, with kCorruption in place of kIoError: a disk reports a bad sector,
// and a file system with checksums any damaged block, as an I/O error.
Status convert_read_error(const Status& status);

}  // namespace minitx
