// `minitx bench populate`: fills a file system with the tree of tree_shape.h.
#pragma once

#include "bench/workload.h"

namespace minitx::fs_bench {

struct PopulateOptions {
  // Only the cluster file, the clients, the seed and overwrites_data apply.
  bench::BenchOptions common = {.seed = 1};
  // The fraction of all inodes that the tree takes.
  double fill_fraction = 0;
  // Ignores fill_fraction and the seed, and restores every frame of the existing tree.
  bool repairs_tree = false;
};

// Describes this host's share of the tree.
struct PopulateReport {
  uint64_t layer_count = 0;
  uint64_t file_count = 0;
  uint64_t created_file_count = 0;
  double exchanges_per_create = 0;
  double duration_seconds = 0;
};

// Forks the clients, and prints their progress to the standard error. Repeating it after an
// interruption skips the complete shots, and a larger fill_fraction extends the tree.
StatusOr<PopulateReport> populate_tree(PopulateOptions options);

}  // namespace minitx::fs_bench
