#include "runtime/worker_pool.h"

#include <utility>

#include "base/errors.h"
#include "runtime/background_thread.h"

namespace minitx {

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (const auto& worker : workers_) {
    worker->condition.notify_one();
    worker->thread.join();
  }
}

void WorkerPool::submit_task(Task task, TaskPriority priority) {
  std::unique_lock lock(mutex_);
  if (priority == TaskPriority::kHigh) {
    tasks_.insert(tasks_.begin() + high_priority_task_count_++, std::move(task));
  } else {
    tasks_.push_back(std::move(task));
  }
  if (idle_workers_.empty()) {
    if (workers_.size() < max_thread_count_) start_worker();
    return;
  }
  Worker* worker = idle_workers_.back();
  idle_workers_.pop_back();
  worker->is_idle = false;
  lock.unlock();
  worker->condition.notify_one();
}

void WorkerPool::start_worker() {
  Worker& worker = *workers_.emplace_back(std::make_unique<Worker>());
  auto thread = start_background_thread("minitx-worker", [this, &worker] { run_worker(worker); });
  if (thread.ok()) {
    worker.thread = *std::move(thread);
    return;
  }
  // The running workers take the task.
  workers_.pop_back();
  MINITX_CHECK(!workers_.empty(), "{}", thread.status().message());
}

void WorkerPool::run_worker(Worker& worker) {
  std::unique_lock lock(mutex_);
  while (!tasks_.empty() || !is_stopping_) {
    if (tasks_.empty()) {
      worker.is_idle = true;
      idle_workers_.push_back(&worker);
      worker.condition.wait(lock, [&] { return !worker.is_idle || is_stopping_; });
      continue;
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    if (high_priority_task_count_ > 0) --high_priority_task_count_;
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
  }
}

OperationGroup::~OperationGroup() {
  {
    std::unique_lock lock(state_->mutex);
    state_->idle_condition.wait(lock, [this] { return state_->unfinished_count == 0; });
  }
  state_->callbacks.clear();
}

void OperationGroup::start_operation(absl::AnyInvocable<Status()> operation, Callback callback,
                                     TaskPriority priority) {
  const uint64_t operation_id = next_operation_id_++;
  state_->callbacks.emplace(operation_id, std::move(callback));
  {
    const std::lock_guard lock(state_->mutex);
    ++state_->unfinished_count;
  }
  pool_.submit_task(
      [&loop = loop_, state = state_, operation_id, operation = std::move(operation)]() mutable {
        loop.post_task([state, operation_id, status = operation()]() mutable {
          if (auto entry = state->callbacks.extract(operation_id)) {
            entry.mapped()(std::move(status));
          }
        });
        const std::lock_guard lock(state->mutex);
        if (--state->unfinished_count == 0) state->idle_condition.notify_one();
      },
      priority);
}

}  // namespace minitx
