#include "fs_bench/pool.h"

#include <set>

#include "fs/errors.h"

namespace minitx::fs_bench {
namespace {

// 16 MiB with the default block size. One publication takes that many extents of one block.
constexpr uint64_t kMaxBlocksPerFile = fs::kMaxPublishedExtentCount;
constexpr uint64_t kFreeSpaceDivisor = 3;

Task<> free_abandoned_extents(fs::FileSystem& file_system, fs::PoolId pool) {
  const std::vector<fs::UnpublishedExtent> extents =
      co_await file_system.list_unpublished_extents(pool);
  std::set<uint64_t> client_ids;
  for (const fs::UnpublishedExtent& extent : extents) {
    if (extent.is_abandoned) client_ids.insert(extent.client_id);
  }
  for (const uint64_t client_id : client_ids) {
    co_await file_system.free_abandoned_extents(pool, client_id);
  }
  co_return fs::kDone;
}

}  // namespace

Task<PoolShare> prepare_pool(fs::FileSystem& file_system, const FsOptions& options,
                             uint64_t file_count) {
  const std::string name =
      fmt::format("minitx-bench-{}-{}", options.pool_size, options.pool_block_bytes);
  const fs::Result<fs::Pool> created =
      co_await file_system.create_pool(name, options.pool_size, options.pool_block_bytes).capture();
  if (!created.ok() && created.error().number != EEXIST) co_return created.error();
  const fs::Pool pool = co_await file_system.find_pool(name);
  co_await free_abandoned_extents(file_system, pool.id);
  const fs::PoolUsage usage = co_await file_system.get_pool_usage(pool.id);
  const uint64_t free_block_count = (pool.size - usage.used_bytes) / pool.block_bytes;
  const uint64_t blocks_per_file = free_block_count / kFreeSpaceDivisor / file_count;
  if (blocks_per_file == 0) {
    co_return fs::make_errno(ENOSPC, "too few free pool blocks: free_block_count={} min_count={}",
                             free_block_count, kFreeSpaceDivisor * file_count);
  }
  co_return PoolShare{pool.id, static_cast<uint32_t>(pool.block_bytes),
                      static_cast<uint32_t>(std::min(blocks_per_file, kMaxBlocksPerFile))};
}

}  // namespace minitx::fs_bench
