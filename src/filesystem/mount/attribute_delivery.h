// Gets a smaller size, or new permissions, of one regular file into the kernel.
//
// The kernel discards the attributes in a reply if a write or a notification of that inode ends
// while the request is in flight, and the system call goes on with the old ones. No notification
// can lower a size or set permissions. So those events are suspended from a thread's lookup or lock
// request until the kernel has processed the reply to its next getattr.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <chrono>

namespace minitx::mount {

class AttributeDelivery {
 public:
  using Clock = std::chrono::steady_clock;

  // Call when another client has reduced the size or changed the permissions.
  void record_change() { is_needed_ = true; }
  // Starts a delivery through the next getattr of the thread. Returns false if none is needed.
  bool start_delivery(pid_t thread_id);
  bool awaits_getattr(pid_t thread_id) const;
  void record_getattr_reply(pid_t thread_id);

  // Any request shows that its thread has processed its earlier replies.
  void record_request(pid_t thread_id);
  // The kernel serializes the writes of a file, so each shows that the previous one has ended.
  void record_write_request(pid_t thread_id);
  void record_write_reply(pid_t thread_id);
  bool has_unprocessed_write_reply() const { return Clock::now() < write_end_time_; }

  // While this is true, notifications and the replies to writes must wait.
  bool is_running() const { return !awaits_getattr_.empty() && Clock::now() < end_time_; }
  Clock::time_point get_end_time() const { return end_time_; }

 private:
  bool is_needed_ = false;
  // By thread id. False once the getattr has its reply.
  absl::flat_hash_map<pid_t, bool> awaits_getattr_;
  Clock::time_point end_time_;
  pid_t writer_thread_id_ = 0;
  Clock::time_point write_end_time_;
};

}  // namespace minitx::mount
