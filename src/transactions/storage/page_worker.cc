#include "storage/page_worker.h"

#include <chrono>
#include <system_error>

namespace minitx {

void PageWorker::submit_task(PageTask task) {
  {
    const std::lock_guard lock(mutex_);
    if (tasks_.size() < kMaxTaskCount) tasks_.push_back(std::move(task));
  }
  condition_.notify_one();
  if (thread_.joinable()) return;
  try {
    thread_ = std::jthread([this](const std::stop_token& token) { run_tasks(token); });
  } catch (const std::system_error&) {
    tasks_.clear();
  }
}

void PageWorker::cancel_tasks() {
  thread_ = {};
  tasks_.clear();
}

void PageWorker::run_tasks(const std::stop_token& token) {
  pthread_setname_np(pthread_self(), "minitx-pages");
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, token, [this] { return !tasks_.empty(); }) &&
         !token.stop_requested()) {
    PageTask task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    const auto start_time = std::chrono::steady_clock::now();
    task();
    const auto pause = pause_factor_ * (std::chrono::steady_clock::now() - start_time);
    lock.lock();
    if (pause_factor_ > 0) condition_.wait_for(lock, token, pause, [] { return false; });
  }
}

}  // namespace minitx
