#include "backup/parallel_jobs.h"

#include <mutex>
#include <thread>
#include <vector>

namespace minitx {
namespace {

// Enough sequential streams to saturate a disk.
constexpr size_t kThreadCount = 8;

}  // namespace

Status run_parallel_jobs(size_t job_count, absl::FunctionRef<Status(size_t)> run_job) {
  std::mutex mutex;
  size_t next_index = 0;
  Status failure;
  const auto run_jobs = [&] {
    std::unique_lock lock(mutex);
    while (failure.ok() && next_index < job_count) {
      const size_t index = next_index++;
      lock.unlock();
      Status status = run_job(index);
      lock.lock();
      if (failure.ok()) failure = std::move(status);
    }
  };
  std::vector<std::jthread> threads(std::min(kThreadCount, job_count));
  for (std::jthread& thread : threads) thread = std::jthread(run_jobs);
  threads.clear();
  return failure;
}

Status run_parallel_jobs(size_t job_count, const ProgressCallbacks& progress,
                         absl::FunctionRef<Status(size_t, const ByteCounter&)> run_job) {
  std::mutex mutex;
  const ByteCounter count_bytes = [&](uint64_t byte_count) {
    const std::scoped_lock lock(mutex);
    progress.count_bytes(byte_count);
  };
  return run_parallel_jobs(job_count, [&](size_t index) {
    Status status = run_job(index, count_bytes);
    const std::scoped_lock lock(mutex);
    if (status.ok()) progress.count_job();
    return status;
  });
}

}  // namespace minitx
