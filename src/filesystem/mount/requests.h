// The FUSE requests and background tasks that are running. Only the thread that polls the client
// uses them.
//
// The kernel cannot end a process before each of its requests has a reply. So the request of a
// killed process is abandoned: it gets EINTR, and its task continues until the outcome is known.
// A request that exceeds the timeout is abandoned with EIO.
// A signal that the process survives ends only the wait for a lock, as on a local file system.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <fuse_lowlevel.h>

#include <chrono>
#include <coroutine>
#include <functional>
#include <list>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "minitx/fs/task.h"

namespace minitx::mount {

using fs::Task;
// They identify inodes. A node id does not: it changes when the kernel forgets the inode.
using Generations = absl::InlinedVector<uint64_t, 2>;

class Request {
 public:
  // `handle` is null for a background task.
  explicit Request(fuse_req_t handle)
      : handle_(handle), caller_(handle != nullptr ? *fuse_req_ctx(handle) : fuse_ctx{}) {}

  // Its `pid` is a thread id.
  const fuse_ctx& get_caller() const { return caller_; }
  bool is_abandoned() const { return is_abandoned_; }
  // Returns whether the caller got a signal.
  bool is_interrupted() const { return handle_ == nullptr || fuse_req_interrupted(handle_) != 0; }
  // Declares that the caller can repeat the call after EINTR. See RequestTable::is_caller_killed.
  void allow_interruption() { allows_interruption_ = true; }
  // Lets the update begin even after the request is abandoned. Other updates of the node and
  // unlocks wait for it from then on.
  void require_update(uint64_t generation) { required_generation_ = generation; }
  // Declares that the update removes or moves a name of the inode.
  void add_named_inode(uint64_t generation) { named_generations_.push_back(generation); }
  // From now on, the request is abandoned only if its caller is killed.
  void suspend_timeout() { is_timeout_suspended_ = true; }
  // See RequestTable::record_progress.
  void set_file(fuse_ino_t node_id) { file_node_id_ = node_id; }
  // For a request that may release a lock. See RequestTable::record_update_progress.
  void set_lock_grant_time(std::chrono::steady_clock::time_point time) { lock_grant_time_ = time; }
  // For a request that has waited in a queue.
  void set_arrival_time(std::chrono::steady_clock::time_point time) { arrival_time_ = time; }
  // Restarts the timeout.
  void record_progress(
      std::chrono::steady_clock::time_point time = std::chrono::steady_clock::now()) {
    progress_time_ = time;
  }

  // Calls one of the fuse_reply functions, unless the request has a reply already. Returns whether
  // the kernel got this reply.
  template <typename Function, typename... Arguments>
  bool send_reply(Function function, Arguments... arguments) {
    return handle_ != nullptr && function(std::exchange(handle_, nullptr), arguments...) == 0;
  }
  // The caller has to send the reply. Returns null if the request has one already.
  fuse_req_t take_handle() { return std::exchange(handle_, nullptr); }
  bool send_success() { return send_reply(fuse_reply_err, 0); }
  void send_error(int error_number) {
    if (handle_ != nullptr && error_handler_) error_handler_(*this, error_number);
    send_reply(fuse_reply_err, error_number);
  }
  // `handler` may send another reply in place of an error.
  void set_error_handler(std::function<void(Request&, int)> handler) {
    error_handler_ = std::move(handler);
  }
  // `handler` is called once if the request has no reply after 500 ms.
  void set_delay_handler(std::function<void()> handler) { delay_handler_ = std::move(handler); }

 private:
  friend class RequestTable;

  fuse_req_t handle_;
  fuse_ctx caller_;
  std::function<void(Request&, int)> error_handler_;
  std::function<void()> delay_handler_;
  Generations updated_generations_;
  Generations named_generations_;
  fuse_ino_t file_node_id_ = 0;
  uint64_t required_generation_ = 0;
  std::chrono::steady_clock::time_point arrival_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point progress_time_ = arrival_time_;
  std::optional<std::chrono::steady_clock::time_point> lock_grant_time_;
  // RequestTable::abandoned_count_ before it was abandoned.
  uint64_t abandoned_index_ = 0;
  bool allows_interruption_ = false;
  bool is_timeout_suspended_ = false;
  bool has_waited_ = false;
  bool is_abandoned_ = false;
};

class RequestTable {
 public:
  // Runs the task `make_task(request)`, and replies to its error. The request outlives the task.
  template <typename MakeTask>
  void start_request(fuse_req_t handle, MakeTask make_task) {
    const auto request = requests_.emplace(requests_.end(), handle);
    fs::start_task(make_task(*request), [this, request](const fs::Result<>& result) {
      finish_request(request, result.error());
    });
  }
  void start_background_task(Task<> task) {
    start_request(nullptr, [&](Request&) { return std::move(task); });
  }
  bool is_empty() const { return requests_.empty(); }

  // Restarts the timeouts of the requests that may be waiting for an invalidation of the file.
  void record_progress(fuse_ino_t node_id);
  // Restarts the timeouts of the requests that release a lock under which `update` arrived.
  void record_update_progress(const Request& update);
  // Call periodically.
  void abandon_requests(Duration timeout);
  void abandon_request(Request& request, int error_number);

  // Waits until no abandoned request updates one of `generations`, so that its update cannot
  // overwrite a later one, and records that `request` updates them. Fails if `request` is abandoned
  // meanwhile.
  Task<> begin_update(Request& request, Generations generations);
  // Waits until no abandoned update removes or moves a name of the inode. Returns whether one did.
  Task<bool> wait_for_name_changes(uint64_t generation);
  // Waits for the updates that are abandoned now, but for no later ones. Omits those that arrived
  // before `min_arrival_time`.
  Task<> wait_for_abandoned_updates(std::chrono::steady_clock::time_point min_arrival_time);

 private:
  // For a caller in another PID namespace, any signal counts once the request has waited for 5 s,
  // if it allows an interruption.
  static bool is_caller_killed(const Request& request);
  void finish_request(std::list<Request>::iterator request, const fs::Error& error);
  auto wait_for_next_abandoned_update();

  // The kernel bounds their number by the number of blocked threads plus max_background.
  std::list<Request> requests_;
  // The abandoned requests that have begun an update.
  std::vector<const Request*> abandoned_updates_;
  // The abandoned requests whose required update has not begun, and their nodes.
  absl::flat_hash_set<const Request*> pending_updates_;
  std::multiset<uint64_t> pending_update_generations_;
  uint64_t abandoned_count_ = 0;
  std::vector<std::coroutine_handle<>> waiters_;
};

}  // namespace minitx::mount
