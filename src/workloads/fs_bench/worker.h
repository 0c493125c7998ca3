// One client process of the benchmark.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "fs_bench/operations.h"
#include "fs_bench/workload.h"
#include "fs_journal/journal.h"

namespace minitx::fs_bench {

inline constexpr std::array kCounterNames = {"rollback_notices",        "files_rolled_back",
                                             "files_abandoned",         "update_cache_misses",
                                             "update_stale_caches",     "update_slot_collisions",
                                             "update_bitmap_collisions"};

// What set-up gives to one client.
struct ClientShare {
  const Journal* journal = nullptr;
  std::span<FileRecord> records;
  // With repetitions, so that a uniform choice over all clients follows the Zipf distribution.
  std::vector<InodeId> directories;
  // Limit on the blocks that its files hold.
  int64_t max_block_count = 0;
  std::optional<PoolShare> pool;
};

// `options` must outlive the worker.
StatusOr<std::unique_ptr<bench::Worker>> create_worker(bench::ClientContext& context,
                                                       const FsOptions& options, ClientShare share);

}  // namespace minitx::fs_bench
