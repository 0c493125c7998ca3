// `minitx bench fs --scenario populated`: the mixed load over the tree of `minitx bench populate`.
#pragma once

#include "fs_bench/workload.h"

namespace minitx::fs_bench {

inline constexpr double kPopulatedReadsPerUpdate = 4;

std::unique_ptr<bench::Workload> create_populated_workload(FsOptions options);

}  // namespace minitx::fs_bench
