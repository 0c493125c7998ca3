// Threads for blocking calls, which the event loop must not make itself.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "minitx/status.h"
#include "runtime/event_loop.h"

namespace minitx {

enum class TaskPriority : uint8_t { kNormal, kHigh };

// Starts threads on demand, and ends all but one after `idle_timeout` without a task, since every
// thread takes one of the machine's process ids. The threads block every signal. Callers bound the
// number of queued tasks.
class WorkerPool {
 public:
  explicit WorkerPool(size_t max_thread_count, Duration idle_timeout = 500ms)
      : max_thread_count_(max_thread_count), idle_timeout_(idle_timeout) {}
  // Waits for every submitted task.
  ~WorkerPool();

  // Tasks of one priority start in call order. If not even one thread can start, the task runs
  // inside this call.
  void submit_task(Task task, TaskPriority priority = TaskPriority::kNormal);

 private:
  struct Worker {
    std::condition_variable condition;
    bool is_idle = false;
    bool is_running = false;
    std::thread thread;
  };

  void start_worker();
  void run_worker(Worker& worker);
  // Returns false if the worker must exit.
  bool wait_for_task(Worker& worker, std::unique_lock<std::mutex>& lock);

  const size_t max_thread_count_;
  const Duration idle_timeout_;
  std::mutex mutex_;
  std::deque<Task> tasks_;
  ptrdiff_t high_priority_task_count_ = 0;  // A prefix of tasks_.
  std::vector<std::unique_ptr<Worker>> workers_;
  size_t thread_count_ = 0;  // Of the running workers.
  // A stack, so that consecutive tasks run on the thread whose caches are warm.
  std::vector<Worker*> idle_workers_;
  bool is_stopping_ = false;
};

// Runs blocking operations on a pool and their callbacks on the loop. The destructor, which may run
// inside a callback, waits for the operations and suppresses their callbacks.
class OperationGroup {
 public:
  using Callback = absl::AnyInvocable<void(Status)>;

  OperationGroup(EventLoop& loop, WorkerPool& pool) : loop_(loop), pool_(pool) {}
  ~OperationGroup();

  void start_operation(absl::AnyInvocable<Status()> operation, Callback callback,
                       TaskPriority priority = TaskPriority::kNormal);

 private:
  struct SharedState {
    std::mutex mutex;
    std::condition_variable idle_condition;
    size_t unfinished_count = 0;
    absl::flat_hash_map<uint64_t, Callback> callbacks;  // Only the loop accesses these.
  };

  EventLoop& loop_;
  WorkerPool& pool_;
  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  uint64_t next_operation_id_ = 0;
};

}  // namespace minitx
