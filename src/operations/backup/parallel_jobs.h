// Runs blocking jobs on a few threads.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "minitx/status.h"

namespace minitx {

// Calls `run_job` for each index below `job_count`. After a failure, starts no further job and
// returns that failure.
Status run_parallel_jobs(size_t job_count, absl::FunctionRef<Status(size_t index)> run_job);

using ByteCounter = std::function<void(uint64_t byte_count)>;

struct ProgressCallbacks {
  std::function<void()> count_job;
  ByteCounter count_bytes;
};

// Likewise, and reports each finished job and its bytes to `progress`, one call at a time.
Status run_parallel_jobs(size_t job_count, const ProgressCallbacks& progress,
                         absl::FunctionRef<Status(size_t index, const ByteCounter&)> run_job);

}  // namespace minitx
