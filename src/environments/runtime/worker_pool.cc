#include "runtime/worker_pool.h"

#include <algorithm>
#include <utility>

#include "runtime/background_thread.h"

namespace minitx {

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (const auto& worker : workers_) {
    worker->condition.notify_one();
    if (worker->thread.joinable()) worker->thread.join();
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
    if (thread_count_ < max_thread_count_) start_worker();
    if (thread_count_ > 0) return;
    // The process has no free process id. The queue holds only this task.
    task = std::move(tasks_.front());
    tasks_.clear();
    high_priority_task_count_ = 0;
    lock.unlock();
    return task();
  }
  Worker* worker = idle_workers_.back();
  idle_workers_.pop_back();
  worker->is_idle = false;
  lock.unlock();
  worker->condition.notify_one();
}

void WorkerPool::start_worker() {
  // No Worker is destroyed, because submit_task notifies it without the lock.
  const auto unused = std::ranges::find(workers_, false, &Worker::is_running);
  Worker& worker =
      unused != workers_.end() ? **unused : *workers_.emplace_back(std::make_unique<Worker>());
  if (worker.thread.joinable()) worker.thread.join();
  auto thread = start_background_thread("minitx-worker", [this, &worker] { run_worker(worker); });
  if (!thread.ok()) return;
  worker.thread = *std::move(thread);
  worker.is_running = true;
  ++thread_count_;
}

void WorkerPool::run_worker(Worker& worker) {
  std::unique_lock lock(mutex_);
  while (!tasks_.empty() || !is_stopping_) {
    if (tasks_.empty()) {
      if (wait_for_task(worker, lock)) continue;
      std::erase(idle_workers_, &worker);
      worker.is_running = false;
      --thread_count_;
      return;
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    if (high_priority_task_count_ > 0) --high_priority_task_count_;
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
  }
}

bool WorkerPool::wait_for_task(Worker& worker, std::unique_lock<std::mutex>& lock) {
  worker.is_idle = true;
  idle_workers_.push_back(&worker);
  const auto is_woken = [&] { return !worker.is_idle || is_stopping_; };
  if (thread_count_ > 1 && worker.condition.wait_for(lock, idle_timeout_, is_woken)) return true;
  if (thread_count_ > 1) return false;
  worker.condition.wait(lock, is_woken);
  return true;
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
