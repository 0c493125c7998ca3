// Polls the open files for the updates that send no notice (see notice_service.h), such as those
// whose client has timed out or died. No writer waits for these polls: they only bound how long the
// kernel stays behind.
#pragma once

#include "mount/context.h"
#include "mount/kernel_cache.h"

namespace minitx::mount {

class FilePoller {
 public:
  FilePoller(Context& context, KernelCache& cache) : context_(context), cache_(cache) {}

  // For a handle that is polled already, this also discards the result of a running poll.
  void start_polling(HandleId handle_id, const NodePointer& node);
  void stop_polling(HandleId handle_id) { files_.erase(handle_id); }
  // Call periodically.
  void poll_files();

 private:
  struct File {
    NodePointer node;
    // The Attributes::data_version of the last poll, and the time at which it was first seen.
    uint64_t data_version = 0;
    Clock::Time change_time;
    Clock::Time next_poll_time;
  };

  Task<> poll_file(NodePointer node, std::weak_ptr<File> polled_file);

  Context& context_;
  KernelCache& cache_;
  absl::flat_hash_map<HandleId, std::shared_ptr<File>> files_;
};

}  // namespace minitx::mount
