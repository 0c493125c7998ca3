#include "mount/notifier_pool.h"

#include <system_error>

#include "base/errors.h"

namespace minitx::mount {

Status NotifierPool::add_thread() {
  try {
    threads_.emplace_back([this](const std::stop_token& stop_token) { run_jobs(stop_token); });
  } catch (const std::system_error& error) {
    return make_error(StatusCode::kIoError, "cannot start a thread: {}", error.what());
  }
  return {};
}

void NotifierPool::start_job(std::function<void()> job) {
  const std::scoped_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (++unfinished_job_count_ > threads_.size()) std::ignore = add_thread();
  has_job_.notify_one();
}

void NotifierPool::run_jobs(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (has_job_.wait(lock, stop_token, [this] { return !jobs_.empty(); })) {
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    lock.lock();
    --unfinished_job_count_;
  }
}

}  // namespace minitx::mount
