// `minitx bench fs --scenario job-start`: the first seconds of a render job.
//
// All clients start within one second, without a connection or a cache. They resolve the same deep
// path, and create files in a few new directories, which have to grow. Some clients list those
// directories meanwhile.
#pragma once

#include "fs_bench/workload.h"

namespace minitx::fs_bench {

std::unique_ptr<bench::Workload> create_job_start_workload(FsOptions options);

}  // namespace minitx::fs_bench
