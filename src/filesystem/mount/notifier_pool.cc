#include "mount/notifier_pool.h"

#include <chrono>
#include <system_error>

#include "base/errors.h"

namespace minitx::mount {
namespace {

constexpr std::chrono::seconds kIdleTimeout(1);

}  // namespace

NotifierPool::~NotifierPool() {
  // The threads are joined after the mutex is released.
  decltype(threads_) threads;
  const std::scoped_lock lock(mutex_);
  threads.swap(threads_);
}

Status NotifierPool::add_thread() {
  const std::scoped_lock lock(mutex_);
  try {
    std::jthread thread([this](const std::stop_token& stop_token) { run_jobs(stop_token); });
    threads_[thread.get_id()].swap(thread);
  } catch (const std::system_error& error) {
    return make_error(StatusCode::kIoError, "cannot start a thread: {}", error.what());
  }
  return {};
}

void NotifierPool::start_job(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const bool needs_thread = ++unfinished_job_count_ > threads_.size();
  lock.unlock();
  if (needs_thread) std::ignore = add_thread();
  has_job_.notify_one();
}

void NotifierPool::run_jobs(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (true) {
    if (!has_job_.wait_for(lock, stop_token, kIdleTimeout, [this] { return !jobs_.empty(); })) {
      if (stop_token.stop_requested()) return;
      if (threads_.size() <= 1) continue;
      exited_thread_ = std::move(threads_.extract(std::this_thread::get_id()).mapped());
      return;
    }
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    lock.lock();
    --unfinished_job_count_;
  }
}

}  // namespace minitx::mount
