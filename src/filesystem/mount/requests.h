// The FUSE requests and background tasks that are running.
//
// The kernel cannot end a process before each of its requests has a reply. So a request whose
// process is being killed, or that exceeds the timeout, is abandoned: it gets an error, and starts
// no further attempt of an update. An attempt that is in flight can still commit. Until its outcome
// is known, the requests that depend on it wait. If the mount cannot tell whether a signal is
// fatal, it abandons the request after 5 s of waiting.
#pragma once

#include <absl/container/inlined_vector.h>

#include <coroutine>
#include <functional>
#include <list>
#include <memory>
#include <utility>
#include <vector>

#include "fs/mount_interface.h"
#include "mount/clock.h"
#include "mount/kernel.h"
#include "mount/node_table.h"

namespace minitx::mount {

// Each key is the generation of an inode, or a result of make_entry_key.
using UpdateKeys = absl::InlinedVector<uint64_t, 6>;
uint64_t make_entry_key(fs::InodeId directory, const std::string& name);

// Returns whether an operation has failed because a node did not answer.
inline bool is_outage(const fs::Error& error) {
  return error.number == ETIMEDOUT || error.number == EINPROGRESS;
}

class Request {
 public:
  // `id` is null for a background task.
  Request(Kernel& kernel, const Clock& clock, RequestId id, Caller caller)
      : kernel_(kernel), clock_(clock), id_(id), caller_(caller) {}

  const Caller& get_caller() const { return caller_; }
  // Like get_caller, with the capabilities. It costs a read of /proc.
  Caller identify_caller() const {
    Caller caller = caller_;
    caller.capabilities = kernel_.find_capabilities(caller.thread_id);
    return caller;
  }
  Observation make_observation(const fs::Attributes& attributes) const {
    return {attributes, arrival_time_};
  }
  bool has_reply() const { return id_ == nullptr; }
  bool is_abandoned() const { return is_abandoned_; }
  bool is_interrupted() const { return has_reply() || kernel_.is_interrupted(id_); }
  // After this call, no signal abandons the request unless it is known to be fatal.
  void ignore_interrupts() { ignores_interrupts_ = true; }
  // After this call, a handled signal abandons the request too, after 5 s of waiting.
  void accept_handled_signals() { accepts_handled_signals_ = true; }
  // Call if the system call can have an effect besides the updates of begin_update. The request is
  // then never abandoned with EINTR.
  void record_other_effect() { has_other_effect_ = true; }
  // Call if the request resolves a path; see RequestTable::set_failed_walk_handler.
  void mark_as_walk() { is_walk_ = true; }
  // After this call, the request's reads also succeed while the mount has lost its locks.
  void omit_fences() { cancellation_.omit_fences(); }
  // Returns whether an update since begin_update has committed or still can.
  bool may_have_updated() const { return get_update_state() != fs::Cancellation::State::kNoEffect; }
  // Counts `duration` as a part of the request's wait for a node.
  void shorten_timeout(Duration duration) { wait_start_time_ -= duration; }
  Duration get_wait_duration() const { return clock_.get_time() - wait_start_time_; }
  void restart_timeout() { wait_start_time_ = clock_.get_time(); }
  // `handler` is called once if the request has no reply after 500 ms.
  void set_delay_handler(std::function<void()> handler) { delay_handler_ = std::move(handler); }
  // `handler` is called once if RequestTable replies with an error although may_have_updated().
  void set_failure_handler(std::function<void()> handler) { failure_handler_ = std::move(handler); }

  // Does nothing if the request has a reply. Returns whether the kernel got this one.
  bool send_reply(const Reply& reply) {
    return !has_reply() && kernel_.send_reply(std::exchange(id_, nullptr), reply);
  }
  bool send_success() { return send_reply(StatusReply()); }

 private:
  friend class RequestTable;

  // An open or a lock grant has no keys, because its task undoes it if the reply is not delivered.
  fs::Cancellation::State get_update_state() const {
    return update_keys_.empty() ? fs::Cancellation::State::kNoEffect : cancellation_.get_state();
  }
  int get_abandonment_error_number() const {
    return may_have_updated() || has_other_effect_ ? EIO : cancellation_error_number_;
  }
  bool is_ended_by_signal(Duration wait_duration) const;
  void send_error(int error_number);

  Kernel& kernel_;
  const Clock& clock_;
  RequestId id_;
  Caller caller_;
  Clock::Time arrival_time_ = clock_.get_time();
  Clock::Time wait_start_time_ = arrival_time_;
  std::function<void()> delay_handler_;
  std::function<void()> failure_handler_;
  // Not null once RequestTable::must_keep_waiting has started its check.
  std::shared_ptr<std::optional<bool>> must_keep_waiting_;
  UpdateKeys update_keys_;
  fs::Cancellation cancellation_;
  // EINTR or EIO once the request is cancelled.
  int cancellation_error_number_ = 0;
  // The value of RequestTable::abandoned_count_ before this request was abandoned.
  uint64_t abandoned_index_ = 0;
  bool ignores_interrupts_ = false;
  bool accepts_handled_signals_ = false;
  bool has_other_effect_ = false;
  bool is_walk_ = false;
  bool is_abandoned_ = false;
};

class RequestTable {
 public:
  RequestTable(Kernel& kernel, const Clock& clock) : kernel_(kernel), clock_(clock) {}

  // Runs the task `make_task(request)`, and replies to its error. The request outlives the task.
  template <typename MakeTask>
  void start_request(RequestId id, Caller caller, MakeTask make_task) {
    const auto request = requests_.emplace(requests_.end(), kernel_, clock_, id, caller);
    fs::start_task(
        make_task(*request).attach_cancellation(request->cancellation_),
        [this, request](const fs::Result<>& result) { finish_request(request, result.error()); });
  }
  void start_background_task(Task<> task) {
    start_request(nullptr, {}, [&](Request&) { return std::move(task); });
  }
  bool is_empty() const { return requests_.empty(); }
  // Returns when a request last failed because a node did not answer.
  Clock::Time get_last_timeout_time() const { return last_timeout_time_; }

  // `handler` is called before each EIO or EINTR to a request with mark_as_walk.
  void set_failed_walk_handler(std::function<void(const Caller&)> handler) {
    failed_walk_handler_ = std::move(handler);
  }

  // `check` returns whether the caller of a request with mark_as_walk must get no timeout, as of
  // the given time or later.
  using WalkTimeoutCheck = std::function<Task<bool>(const Caller&, Clock::Time)>;
  void set_walk_timeout_check(WalkTimeoutCheck check) { walk_timeout_check_ = std::move(check); }
  // Returns the result of that check for the request's current timeout. Until it has one, this
  // starts the check and returns std::nullopt.
  std::optional<bool> must_keep_waiting(Request& request);

  // begin_update fails with the error that `check` returns.
  using UpdateCheck = std::function<std::optional<fs::Error>(const Caller&)>;
  void set_update_check(UpdateCheck check) { update_check_ = std::move(check); }

  // Call periodically.
  void abandon_requests(Duration timeout);

  // Returns whether an abandoned update of `key` may still commit.
  bool has_abandoned_update(uint64_t key) const;
  Task<> wait_for_abandoned_updates(uint64_t key);
  // Waits for the updates that are abandoned now and arrived at `min_arrival_time` or later.
  Task<> wait_for_abandoned_updates_since(Clock::Time min_arrival_time);
  // Waits until no abandoned update has one of `keys`, and records that `request` updates them.
  Task<> begin_update(Request& request, UpdateKeys keys);
  Task<> begin_update(Request& request, fs::InodeId inode) {
    return begin_update(request, UpdateKeys(1, inode.generation));
  }

 private:
  void send_error(Request& request, int error_number);
  // Restarts the timeout of a request that must keep waiting.
  bool has_timed_out(Request& request, Duration timeout);
  void abandon_request(Request& request);
  void finish_request(std::list<Request>::iterator request, const fs::Error& error);
  auto wait_for_next_outcome();

  Kernel& kernel_;
  const Clock& clock_;
  std::function<void(const Caller&)> failed_walk_handler_;
  WalkTimeoutCheck walk_timeout_check_;
  UpdateCheck update_check_;
  std::list<Request> requests_;
  std::vector<const Request*> abandoned_updates_;
  uint64_t abandoned_count_ = 0;
  Clock::Time last_timeout_time_ = Clock::Time::min();
  std::vector<std::coroutine_handle<>> waiters_;
};

}  // namespace minitx::mount
