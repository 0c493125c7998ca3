// Sequential, asynchronous reading of a Log, for replica catch-up and backup.
#pragma once

#include <vector>

#include "storage/log.h"

namespace minitx {

// Keeps its unread records from being recycled, within max_retained_log_bytes. The destructor,
// which may run inside the callback, suppresses the callback.
class LogReader {
 public:
  using Callback = absl::AnyInvocable<void(StatusOr<std::vector<Bytes>> batches)>;

  // Precondition: `after_lsn` is 0 or the LSN of a record of `log`.
  LogReader(Log& log, Lsn after_lsn);
  ~LogReader();

  // Delivers the next sealed batches, synced or not: about step_bytes, or none at the end of the
  // log. If get_lsn() == Log::get_sealed_lsn() inside the callback, the next
  // StorageHandler::handle_sealed_batch continues without a gap. Fails with kNotFound if the
  // records were recycled, or kCorruption; see Storage::is_repairing. Precondition: no read is in
  // progress.
  void read_batches(Callback callback);
  // The last record delivered.
  Lsn get_lsn() const { return lsn_; }
  // Whether the unread records are kept from being recycled. Initially true.
  bool is_retaining() const { return is_retaining_; }
  void set_retaining(bool is_retaining) { is_retaining_ = is_retaining; }

 private:
  void start_read();
  void read_span(const LogSpan& span);
  // Adds `batch` to `batches_`.
  Status collect_batch(ByteView batch);
  void deliver_result(const Status& status);

  Log& log_;
  Lsn lsn_;
  bool is_retaining_ = true;
  Callback callback_;
  std::vector<Bytes> batches_;
  AlignedBuffer buffer_;
  std::unique_ptr<File> file_;
  Timer timer_;
};

}  // namespace minitx
