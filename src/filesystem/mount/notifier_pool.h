// Threads for the notifications that can block until the mount has served other requests.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "minitx/status.h"

namespace minitx::mount {

// Only one thread may call its methods.
class NotifierPool {
 public:
  ~NotifierPool();

  // Must succeed once before start_job. Each idle thread but the last exits after a timeout.
  Status add_thread();
  // Adds a thread if none is idle. If that fails, the job waits for one.
  void start_job(std::function<void()> job);

 private:
  void run_jobs(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any has_job_;
  std::deque<std::function<void()>> jobs_;
  size_t unfinished_job_count_ = 0;
  std::map<std::thread::id, std::jthread> threads_;
  // The next thread that exits joins this one.
  std::jthread exited_thread_;
};

}  // namespace minitx::mount
