// The number of threads of a worker pool.
#include "runtime/worker_pool.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <latch>

namespace minitx {
namespace {

constexpr ptrdiff_t kThreadCount = 8;

// Returns the ids of the threads on which kThreadCount tasks have run at the same time.
std::vector<pid_t> run_concurrent_tasks(WorkerPool& pool) {
  std::vector<pid_t> thread_ids(kThreadCount);
  const auto started_tasks = std::make_shared<std::latch>(kThreadCount);
  for (pid_t& thread_id : thread_ids) {
    pool.submit_task([&thread_id, started_tasks] {
      thread_id = gettid();
      started_tasks->arrive_and_wait();
    });
  }
  started_tasks->wait();
  return thread_ids;
}

ptrdiff_t count_existing_threads(const std::vector<pid_t>& thread_ids) {
  return std::ranges::count_if(thread_ids, [](pid_t thread_id) {
    return std::filesystem::exists("/proc/self/task/" + std::to_string(thread_id));
  });
}

TEST(WorkerPoolTest, IdleThreadsExitExceptOneAndStartAgain) {
  WorkerPool pool(kThreadCount, /*idle_timeout=*/1ms);
  for (int round = 0; round < 3; ++round) {
    const std::vector<pid_t> thread_ids = run_concurrent_tasks(pool);
    const auto deadline = std::chrono::steady_clock::now() + 60s;
    while (count_existing_threads(thread_ids) > 1 && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
    ASSERT_EQ(count_existing_threads(thread_ids), 1);
  }
}

}  // namespace
}  // namespace minitx
