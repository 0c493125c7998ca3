// The external pool of the benchmark. It describes no disk, and all runs with its sizes share it.
#pragma once

#include "fs_bench/operations.h"
#include "fs_bench/workload.h"

namespace minitx::fs_bench {

// Creates the pool if it is missing, and frees what the killed clients of earlier runs had
// allocated. Divides a third of its free blocks among `file_count` files.
Task<PoolShare> prepare_pool(fs::FileSystem& file_system, const FsOptions& options,
                             uint64_t file_count);

}  // namespace minitx::fs_bench
