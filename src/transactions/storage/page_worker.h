// A thread for the page operations that would stall the event loop.
#pragma once

#include <absl/functional/any_invocable.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

namespace minitx {

// The tasks only affect speed, so the destructor drops those that have not started.
class PageWorker {
 public:
  using PageTask = absl::AnyInvocable<void()>;

  // After each task the thread sleeps `pause_factor` times as long as the task took.
  explicit PageWorker(int pause_factor) : pause_factor_(pause_factor) {}

  // Starts the thread if necessary. Drops `task` if that fails, or if kMaxTaskCount tasks are
  // waiting.
  void submit_task(PageTask task);
  // Drops the waiting tasks, and waits for the running one.
  void cancel_tasks();

 private:
  // One for each huge page of 128 GiB.
  static constexpr size_t kMaxTaskCount = 65536;

  void run_tasks(const std::stop_token& token);

  const int pause_factor_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<PageTask> tasks_;
  std::jthread thread_;
};

}  // namespace minitx
