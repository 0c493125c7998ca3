// Bounded concurrency for tasks.
#pragma once

#include <cstddef>
#include <functional>

#include "minitx/fs/task.h"

namespace minitx::fs {

// Runs make_task(0) to make_task(task_count - 1), at most `max_running_count` at a time. After a
// failure it starts no further task, waits for the running ones, and returns the first error.
Task<> run_in_parallel(size_t task_count, size_t max_running_count,
                       const std::function<Task<>(size_t)>& make_task);

}  // namespace minitx::fs
