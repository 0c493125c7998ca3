// Runs blocking jobs on a few threads.
#pragma once

#include <absl/functional/function_ref.h>

#include "minitx/status.h"

namespace minitx {

// Calls `run_job` for each index below `job_count`. After a failure, starts no further job and
// returns that failure.
Status run_parallel_jobs(size_t job_count, absl::FunctionRef<Status(size_t index)> run_job);

}  // namespace minitx
