// Decides which thread runs a client's event loop, and where the application's callbacks run.
//
// A blocked caller runs the loop itself if no other thread does, so its reply wakes it directly.
// The background thread covers the rest of the time. It sleeps on a second epoll instance that
// contains the loop's, so a caller can take the loop from it without waking it.
//
// Callbacks run without the mutex, one at a time: on the background thread if there is one, and
// otherwise on the thread that runs the loop.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "client/fork_guard.h"
#include "minitx/session_options.h"
#include "runtime/event_loop.h"

namespace minitx {

// Every method but lock and is_inherited requires the mutex.
class LoopDriver {
 public:
  using Lock = std::unique_lock<std::mutex>;

  struct QueuedCallback;
  // Runs under the mutex just before a callback would start. Returns true if it has taken the
  // callback instead.
  using CallbackInterceptor = std::function<bool(QueuedCallback&)>;

  // Has a task, or a callback with its argument, which would not fit in a task without an
  // allocation.
  struct QueuedCallback {
    const void* owner = nullptr;
    Task task;
    ResultCallback callback;
    TransactionResult result;
    CallbackInterceptor interceptor;  // May be null.
  };

  static constexpr const void* kEveryOwner = nullptr;

  // With `use_background_thread`, the driver lives at least until stop is called.
  static StatusOr<std::shared_ptr<LoopDriver>> create(bool use_background_thread);

  Lock lock() {
    ForkGuard::guard_thread_exit();
    return Lock(mutex_);
  }
  // True in the child of a fork, which must neither use nor destroy the driver.
  bool is_inherited() const { return fork_guard_.is_inherited(); }
  EventLoop& get_loop() { return *loop_; }
  bool has_background_thread() const { return standby_epoll_.get() >= 0; }
  bool is_in_callback() const { return callback_thread_id_ == std::this_thread::get_id(); }

  // Sends the queued messages. A callback's messages wait for the callbacks behind it.
  void flush();
  // Flushes and waits until set_flag(flag) or `timeout`. If a callback forks, it also returns in
  // the child. Precondition: !is_in_callback().
  void wait_for_flag(Lock& lock, const bool& flag, Duration timeout);
  void set_flag(bool& flag);
  // Without a background thread, nobody has read the sockets since the last wait. If that is long
  // ago, runs the loop without sleeping and without callbacks. It may release the mutex meanwhile.
  void read_pending_input();
  // Waits until a callback has run or `timeout` expires. Precondition: !is_in_callback().
  void poll(Lock& lock, Duration timeout);

  void queue_callback(const void* owner, Task callback);
  void queue_result(const void* owner, ResultCallback&& callback, TransactionResult&& result,
                    CallbackInterceptor interceptor);
  // Calls `visit_result` with each result of `owner` whose callback has not started.
  void visit_queued_results(const void* owner,
                            absl::FunctionRef<void(TransactionResult&)> visit_result);
  // Returns the id of the result whose callback is running, or 0.
  TransactionId get_running_transaction_id() const { return running_transaction_id_; }
  // Runs `task` under the mutex when the running callback returns, unless cancel_callbacks is
  // called for its owner first. Replaces an earlier task.
  void set_callback_epilogue(Task task) { callback_epilogue_ = std::move(task); }
  // Removes the queued callbacks of `owner` and waits for one that runs on another thread. The
  // caller destroys the result after it unlocks, because the destructors are the application's.
  [[nodiscard]] std::vector<QueuedCallback> cancel_callbacks(Lock& lock, const void* owner);

  // Unlocks, and ends the background thread.
  void stop(Lock lock);
  // Runs `task`, which may call wait_for_flag, now or once this thread has left its current pass.
  // Precondition: stop has been called.
  void run_outside_pass(Lock& lock, absl::AnyInvocable<void(Lock&)> task);

 private:
  struct Waiter {
    const bool* flag;
    std::condition_variable condition;
  };

  explicit LoopDriver(std::unique_ptr<EventLoop> loop);
  Status create_background_thread(std::shared_ptr<LoopDriver> self);
  void run_background_thread();
  void set_standby_enabled(bool is_enabled);
  void wake_background_thread();

  bool is_leader() const { return leader_thread_id_ == std::this_thread::get_id(); }
  void run_loop_until(const bool& flag, TimePoint deadline);
  void hand_over_loop();
  void schedule_callbacks();
  void run_callbacks();

  std::mutex mutex_;
  std::unique_ptr<EventLoop> loop_;
  ForkGuard fork_guard_{mutex_, *loop_};

  // The leader is the thread that runs passes; the followers sleep on their condition variables.
  std::thread::id leader_thread_id_;
  const bool* leader_flag_ = nullptr;
  absl::AnyInvocable<void(Lock&)> leader_epilogue_;
  std::vector<Waiter*> followers_;
  TimePoint last_pass_time_;  // Not updated by the background thread.

  std::vector<QueuedCallback> callbacks_;
  // The batch that run_callbacks has taken from callbacks_. Those before the index have started.
  std::vector<QueuedCallback> running_callbacks_;
  size_t next_running_index_ = 0;
  Timer callback_timer_;
  std::thread::id callback_thread_id_;
  const void* running_owner_ = nullptr;
  TransactionId running_transaction_id_ = 0;
  Task callback_epilogue_;
  std::condition_variable callback_finished_;
  bool has_run_callback_ = false;

  std::thread background_thread_;
  FileDescriptor standby_epoll_;
  FileDescriptor standby_event_;
  bool is_standby_enabled_ = true;
  bool is_background_thread_awake_ = false;
  bool is_stopped_ = false;
};

}  // namespace minitx
