// Synced direct writes through io_uring, which saves the wake-ups of a worker thread.
// See journal/disk-io.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <liburing.h>

#include <memory>

#include "runtime/event_loop.h"

namespace minitx {

class WriteRing final : private EventLoop::Watcher {
 public:
  // Receives the number of bytes written, or a negated errno value.
  using Callback = absl::AnyInvocable<void(int result)>;

  // The ring serves the files of one directory. It keeps `directory_descriptor`, and so its lock,
  // until its last write has ended, even if the process is killed before that.
  // Fails where io_uring is prohibited, as under the default seccomp profile of Docker.
  static StatusOr<std::unique_ptr<WriteRing>> create(EventLoop& loop, int directory_descriptor);
  ~WriteRing() override;

  // Keeps `directory_descriptor` in place of the previous one. Returns whether that has succeeded.
  bool replace_directory(int directory_descriptor) {
    return io_uring_register_files_update(&ring_, 0, &directory_descriptor, 1) == 1;
  }
  bool has_capacity() const { return requests_.size() < kMaxRequestCount; }
  // Never waits for the disk. Precondition: has_capacity().
  void write_and_sync(int descriptor, uint64_t offset, ByteView data, Callback callback);
  // Waits for the writes to `descriptor` and suppresses their callbacks.
  void abandon_writes(int descriptor);
  // Defers the callbacks of the writes that have ended.
  void reap_completions();

 private:
  static constexpr size_t kMaxRequestCount = 64;

  struct Request {
    int descriptor;
    Callback callback;
    Scheduler::TimerId callback_timer_id = 0;  // Set once the write has ended.
  };

  WriteRing(EventLoop& loop, const io_uring& ring, bool may_submit_inline)
      : loop_(loop), ring_(ring), may_submit_inline_(may_submit_inline) {}
  void handle_events(uint32_t /*events*/) override { reap_completions(); }
  void submit_entries(unsigned min_completion_count);

  EventLoop& loop_;
  io_uring ring_;
  const bool may_submit_inline_;
  absl::flat_hash_map<uint64_t, Request> requests_;
  uint64_t next_request_id_ = 0;
};

}  // namespace minitx
