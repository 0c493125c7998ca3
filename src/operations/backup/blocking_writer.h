// Writes the files of one directory for an offline tool. Unlike a server, such a tool fails on a
// full disk instead of waiting for space.
#pragma once

#include <functional>

#include "backup/parallel_jobs.h"
#include "storage/mirrored_file.h"

namespace minitx {

// Runs the events of a scheduler until `is_done` returns true.
using WaitFunction = std::function<void(absl::FunctionRef<bool()> is_done)>;

class EventLoop;
WaitFunction make_wait_function(EventLoop& loop);

// After an error, only the destructor may be called.
class BlockingWriter final : private FailureOnlyStorageHandler {
 public:
  // `scheduler` and `disk` must outlive the writer. `count_bytes` gets the size of each buffer.
  BlockingWriter(Scheduler& scheduler, Disk& disk, WaitFunction wait_until,
                 ByteCounter count_bytes = nullptr)
      : context_{{}, disk, scheduler, *this},
        wait_until_(std::move(wait_until)),
        count_bytes_(std::move(count_bytes)) {}

  // These functions write one file at a time, from its start.
  void begin_file(const std::string& name);
  // Waits for the previous write, and starts to append `buffer`, which holds whole blocks. The
  // caller gets an empty buffer back, and fills it meanwhile.
  Status append_buffer(AlignedBuffer& buffer);
  uint64_t get_file_offset() const { return file_offset_; }
  void set_file_offset(uint64_t offset) { file_offset_ = offset; }
  // Makes the file and its name durable.
  Status finish_file();

  // Durably stores the first value of a MirroredFile.
  Status store_mirrored_value(const std::string& name, Bytes payload);
  // Durably removes every file.
  Status remove_files();

 private:
  void handle_storage_failure(const Status& failure) override { failure_ = failure; }
  Status drain_queue();
  Status wait_until_done();

  StorageContext context_;
  WaitFunction wait_until_;
  ByteCounter count_bytes_;
  Status failure_;
  bool is_done_ = false;
  uint64_t file_offset_ = 0;
  AlignedBuffer buffer_;
  std::unique_ptr<File> file_;
  DiskQueue queue_{context_};
  std::optional<MirroredFile> mirrored_file_;
};

}  // namespace minitx
