// A second copy of the unsynced end of a log, for the replies that leave before the log's sync.
//
// The log starts a write only after the previous one has ended, so its unsynced records depend on
// the process. A record is submitted once the kernel has it in this file, together with a request
// to sync it. It then reaches the disk even if the process is stopped or killed.
#pragma once

#include <map>
#include <memory>
#include <span>

#include "storage/aligned_buffer.h"
#include "storage/log_index.h"
#include "storage/storage_context.h"

namespace minitx {

inline constexpr const char* kLogTailName = "log.tail";

// Returns the concatenated batches of the file that continue the log with `log_id` and `index`. An
// invalid entry ends them: no durable result depends on the file. Changes no file. Blocks.
StatusOr<Bytes> read_log_tail(Disk& disk, uint64_t log_id, const LogIndex& index);

class LogTailWriter {
 public:
  // Calls `on_progress` after the file is opened, and after each write.
  LogTailWriter(StorageContext& context, uint64_t log_id, Task on_progress)
      : context_(context), log_id_(log_id), on_progress_(std::move(on_progress)) {}

  // Durably creates the file, unless it is open or being opened.
  void open_file();
  // Starts to submit the batches of `batch_lists` that are neither synced nor submitted, unless
  // an operation is in flight. Those that find no space wait for the log's own sync.
  // `segment_sequence` is that of the log's latest write.
  void submit_batches(std::span<const ByteView> batch_lists, Lsn synced_lsn,
                      uint64_t segment_sequence);
  // Each record up to this LSN is submitted, or synced in the log.
  Lsn get_submitted_lsn() const { return submitted_lsn_; }
  // Forgets every entry, also the one in flight.
  void clear_entries();

 private:
  struct Entry {
    uint64_t end_offset;
    Lsn last_lsn;
  };

  // Returns the lowest offset of `size` bytes that no entry occupies.
  uint64_t find_free_offset(uint64_t size) const;
  void finish_write(uint64_t offset, const Status& status);

  StorageContext& context_;
  const uint64_t log_id_;
  Task on_progress_;
  std::map<uint64_t, Entry> entries_;  // By offset.
  Lsn submitted_lsn_ = 0;
  bool is_busy_ = false;
  bool has_failed_ = false;  // The file must be replaced.
  AlignedBuffer buffer_;
  std::unique_ptr<File> file_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace minitx
