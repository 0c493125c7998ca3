#include "minitx/fs/parallel.h"

#include <algorithm>
#include <list>

#include "fs/errors.h"

namespace minitx::fs {
namespace {

struct Queue {
  size_t next_index = 0;
  size_t task_count = 0;
  Error first_error;
  size_t running_count = 0;
  std::coroutine_handle<> waiter;
};

// Suspends a worker for good, so that the waiter can destroy it.
struct WorkerEnd : std::suspend_always {
  void await_suspend(std::coroutine_handle<> /*worker*/) {
    if (--queue.running_count == 0 && queue.waiter) queue.waiter.resume();
  }

  Queue& queue;
};

Task<> drain_queue(Queue& queue, const std::function<Task<>(size_t)>& make_task) {
  while (queue.next_index < queue.task_count && queue.first_error.number == 0) {
    const Result<> result = co_await make_task(queue.next_index++).capture();
    if (queue.first_error.number == 0) queue.first_error = result.error();
  }
  WorkerEnd end = {{}, queue};
  co_await end;
  co_return kDone;
}

struct QueueAwaiter {
  bool await_ready() const { return queue.running_count == 0; }
  void await_suspend(std::coroutine_handle<> handle) { queue.waiter = handle; }
  void await_resume() const {}

  Queue& queue;
};

}  // namespace

Task<> run_in_parallel(size_t task_count, size_t max_running_count,
                       const std::function<Task<>(size_t)>& make_task) {
  if (max_running_count == 0) co_return make_errno(EINVAL, "max_running_count=0 must be positive");
  Queue queue = {.task_count = task_count};
  // Owning them lets a background task be destroyed while it waits here.
  std::list<Task<>> workers;
  for (size_t index = 0; index < std::min(task_count, max_running_count); ++index) {
    ++queue.running_count;
    workers.emplace_back(drain_queue(queue, make_task)).start();
  }
  QueueAwaiter awaiter = {queue};
  co_await awaiter;
  if (queue.first_error.number != 0) co_return queue.first_error;
  co_return kDone;
}

}  // namespace minitx::fs
