// The workers of a process that cannot start another thread.
#include <gtest/gtest.h>
#include <pthread.h>

#include <future>

#include "runtime/worker_pool.h"
#include "storage/page_worker.h"

namespace minitx {
namespace {

// Calls `function` while the default stack of a thread exceeds the address space.
void run_without_new_threads(absl::FunctionRef<void()> function) {
  pthread_attr_t attributes;
  size_t stack_bytes = 0;
  pthread_getattr_default_np(&attributes);
  pthread_attr_getstacksize(&attributes, &stack_bytes);
  pthread_attr_setstacksize(&attributes, size_t{1} << 60);
  pthread_setattr_default_np(&attributes);
  EXPECT_THROW(std::jthread([] {}), std::system_error);
  function();
  pthread_attr_setstacksize(&attributes, stack_bytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

TEST(ThreadLimitTest, BusyWorkerRunsTheTaskOfAThreadThatCannotStart) {
  std::promise<void> release;
  bool has_run = false;
  {
    WorkerPool pool(2);
    pool.submit_task([released = release.get_future()] { released.wait(); });
    run_without_new_threads([&] { pool.submit_task([&] { has_run = true; }); });
    release.set_value();
  }
  EXPECT_TRUE(has_run);
}

TEST(ThreadLimitTest, PageWorkerDropsATaskAndStartsWithTheNext) {
  bool has_first_task_run = false;
  std::promise<void> second_task;
  PageWorker worker(0);
  run_without_new_threads([&] { worker.submit_task([&] { has_first_task_run = true; }); });
  const std::future<void> second_result = second_task.get_future();
  worker.submit_task([&] { second_task.set_value(); });
  second_result.wait();
  EXPECT_FALSE(has_first_task_run);
}

}  // namespace
}  // namespace minitx
