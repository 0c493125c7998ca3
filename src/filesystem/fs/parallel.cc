#include "minitx/fs/parallel.h"

#include <algorithm>
#include <vector>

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

Task<> drain_queue(Queue& queue, const std::function<Task<>(size_t)>& make_task) {
  while (queue.next_index < queue.task_count && queue.first_error.number == 0) {
    co_await make_task(queue.next_index++);
  }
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
  for (size_t index = 0; index < std::min(task_count, max_running_count); ++index) {
    ++queue.running_count;
    start_task(drain_queue(queue, make_task), [&queue](const Result<>& result) {
      if (queue.first_error.number == 0) queue.first_error = result.error();
      if (--queue.running_count == 0 && queue.waiter) queue.waiter.resume();
    });
  }
  QueueAwaiter awaiter = {queue};
  co_await awaiter;
  if (queue.first_error.number != 0) co_return queue.first_error;
  co_return kDone;
}

}  // namespace minitx::fs
