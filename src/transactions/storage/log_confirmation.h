// Records the synced end of a log in another file, so that the loss of its last frames cannot pass
// as a torn tail.
#pragma once

#include <vector>

#include "storage/aligned_buffer.h"
#include "storage/disk_queue.h"
#include "storage/log_scan.h"

namespace minitx {

inline constexpr const char* kConfirmationName = "log.confirmation";

struct LogConfirmation {
  std::vector<NewestSegment> ends;  // Of the valid copies. They differ after a torn write.
  bool is_damaged = false;          // No crash explains the contents of a copy.
};

// Returns an empty value if the file is missing.
StatusOr<LogConfirmation> read_log_confirmation(Disk& disk);

class LogConfirmationWriter {
 public:
  explicit LogConfirmationWriter(StorageContext& context) : queue_(context) {}

  bool is_writing() const { return block_.get_size() > 0; }
  bool is_blocked() const { return queue_.is_blocked(); }
  // Precondition: !is_writing().
  void store_end(const NewestSegment& end, Task on_durable);

 private:
  AlignedBuffer block_;
  std::unique_ptr<File> file_;
  DiskQueue queue_;
};

}  // namespace minitx
