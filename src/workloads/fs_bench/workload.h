// `minitx bench fs`: the metadata traffic of a render farm. docs/benchmarks.md describes it.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "bench/workload.h"

namespace minitx::fs_bench {

enum class Scenario : uint8_t {
  kMixed,
  // Only create and unlink, on node 0: in one directory, or in one for each client.
  kSharedDirectory,
  kSeparateDirectories,
  kJobStart,   // See job_start.h.
  kPopulated,  // See populated/populated_workload.h.
};

struct FsOptions {
  Scenario scenario = Scenario::kMixed;
  // The weights of updates on one node, on two, and on three or more.
  std::array<double, 3> node_mix = {70, 24, 6};
  double reads_per_update = 0;
  double zipf_exponent = 0.8;
  uint32_t directories_per_node = 16;
  // Each directory reserves this many times its expected number of entries.
  double reserve_factor = 8;
  // 0: chosen from the number of clients and the free space.
  uint32_t files_per_client = 0;
  // Never removes a file, so the directories grow. Not for kMixed.
  bool creates_only = false;
  // Unless this is 0, the regular files of kMixed are external ones, in a pool of this size.
  uint64_t pool_size = 0;
  uint64_t pool_block_bytes = 64 << 10;
  // Keeps the acknowledged states in this file, for `minitx fs check --journal`.
  std::string journal_path;
};

std::unique_ptr<bench::Workload> create_workload(FsOptions options);

}  // namespace minitx::fs_bench
