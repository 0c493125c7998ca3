// Removes surplus log segments one at a time, in steps with pauses. On a file system that discards
// freed blocks, log syncs would otherwise wait about 0.4 ms for each MiB that is removed at once.
#pragma once

#include <optional>

#include "storage/disk_queue.h"
#include "storage/log_index.h"

namespace minitx {

// A crash leaves free segments of any size.
class SegmentRemover {
 public:
  explicit SegmentRemover(StorageContext& context);

  void add_segment(LogSegment segment);
  // Returns the smallest segment whose removal has not begun. A log that takes these before it
  // creates a file needs no more disk space because removal is slow.
  std::optional<LogSegment> take_waiting_segment();

 private:
  void start_next_removal();
  void truncate_file();

  StorageContext& context_;
  // In ascending order of size.
  std::deque<LogSegment> waiting_segments_;
  // Empty unless a removal is in progress.
  std::string file_name_;
  std::unique_ptr<File> file_;
  Timer timer_;
  DiskQueue queue_;
};

}  // namespace minitx
