// Sizes and delays of the storage engine. The simulator makes them tiny.
#pragma once

#include <cstdint>

#include "env/scheduler.h"

namespace minitx {

// Every finite byte count is a positive multiple of kDiskBlockBytes.
struct StorageOptions {
  // New log segments grow with the log, from the minimum to the maximum size.
  uint64_t min_segment_bytes = uint64_t{256} << 10;
  uint64_t max_segment_bytes = uint64_t{16} << 20;
  // Updates wait while more log than this is unsynced.
  uint64_t max_unsynced_bytes = uint64_t{64} << 20;
  // A larger frame buffer is freed after its write, although a new one costs page faults.
  uint64_t max_reused_frame_bytes = UINT64_MAX;
  // Log before the checkpoint is kept up to this size or, if that is larger, the size of the
  // checkpoint.
  uint64_t max_retained_log_bytes = uint64_t{4} << 30;

  // The scan of the log keeps up to this much of it in memory, so that replay need not read it.
  uint64_t max_scan_cache_bytes = uint64_t{256} << 20;
  // Beyond this much memory of the writes to unloaded chunks, each such write loads its chunk. A
  // replay then waits for those loads.
  uint64_t max_deferred_write_bytes = UINT64_MAX;

  // A checkpoint is due after a log volume between these bounds, which grows with the size of the
  // previous checkpoint. The upper bound determines the restart time.
  uint64_t min_checkpoint_log_bytes = uint64_t{16} << 20;
  uint64_t max_checkpoint_log_bytes = uint64_t{128} << 20;
  // The unit in which the image is loaded and compacted: a power of two, at most 2 MiB.
  uint64_t chunk_bytes = uint64_t{2} << 20;
  // The unit of background I/O: checkpoint steps, segment prewriting, log and export reads.
  uint64_t step_bytes = uint64_t{256} << 10;

  // An idle log appends an empty frame after this delay. It proves that the last records were
  // synced, so damage to them cannot pass as a torn tail.
  Duration idle_frame_delay = 100ms;
  // The background load leaves the disk to the election and the first requests for this long.
  Duration background_load_delay = 100ms;
  // The checkpoint is verified at one chunk per interval: 10 GiB in 7 hours.
  Duration scrub_interval = 5s;
  // Interval between attempts to write to a full disk.
  Duration full_disk_retry_delay = 100ms;

  // Updates wait for the running checkpoint while the log after the previous one exceeds this.
  uint64_t get_max_replay_bytes() const { return 4 * max_checkpoint_log_bytes; }
};

}  // namespace minitx
