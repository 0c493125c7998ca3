// The free segment files of a log. A sync to a prewritten file changes no file system metadata, so
// the pool recycles old segments and prewrites a new one whenever it is empty.
#pragma once

#include "storage/disk_queue.h"
#include "storage/log_scan.h"
#include "storage/paced_transfer.h"
#include "storage/segment_remover.h"

namespace minitx {

class SegmentPool {
 public:
  // Takes the free segments of `scan`. Calls `on_added` after it has prewritten a segment.
  SegmentPool(StorageContext& context, const LogScan& scan, Task on_added);

  bool is_empty() const { return segments_.empty(); }
  // Returns the largest segment. Precondition: !is_empty().
  LogSegment take_segment();
  // Removes the file instead if the pool has enough. Unless `has_large_frames`, as in a bulk load,
  // it also removes one that frames have extended far, because a restart reads segments whole.
  void recycle_segment(LogSegment segment, bool has_large_frames);
  // If the pool is empty, takes back a segment that awaits its removal, or starts to prewrite one
  // whose size grows with `log_bytes`.
  void prewrite_segment_if_empty(uint64_t log_bytes);

 private:
  Duration get_pause(Duration write_time) const;

  StorageContext& context_;
  Task on_added_;
  std::vector<LogSegment> segments_;
  uint64_t next_file_number_ = 1;
  bool is_prewriting_ = false;
  // log_written_bytes when the latest segment was taken. Before the first, the log waits for one.
  std::optional<uint64_t> take_position_;
  AlignedBuffer zeros_;
  PacedTransfer transfer_;
  std::unique_ptr<File> new_file_;
  DiskQueue queue_;
  SegmentRemover remover_;
};

}  // namespace minitx
