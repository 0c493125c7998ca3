// What the file system records about its populated tree, in /bench/farm:
//
//   seed        A symbolic link to the seed.
//   filled/     One file for each host that has finished its share of a tree.
//   running/    One file for each host of a run that has not restored the frames that it changed.
#pragma once

#include "bench/workload.h"
#include "fs_bench/populated/tree_shape.h"

namespace minitx::fs_bench {

// Returns /bench/farm, which it creates if necessary. Fails if its tree has another seed.
Task<InodeId> create_farm(fs::FileSystem& file_system, uint64_t seed);
Task<> record_filled_share(fs::FileSystem& file_system, uint32_t shot_count,
                           const bench::BenchOptions& options);
// Returns the largest tree of which every share is filled.
Task<TreeShape> find_filled_tree(fs::FileSystem& file_system);

// `run_key` is the same on all hosts of a run. Fails if another run has not ended.
Task<> record_run_start(fs::FileSystem& file_system, uint64_t run_key, uint32_t first_client_index);
Task<> record_run_end(fs::FileSystem& file_system, uint64_t run_key, uint32_t first_client_index);
// Ends every run.
Task<> record_repair(fs::FileSystem& file_system);

}  // namespace minitx::fs_bench
