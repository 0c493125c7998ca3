// Types and limits of external block pools. docs/external-pools.md describes their use.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "minitx/fs/types.h"

namespace minitx::fs {

inline constexpr uint64_t kMinPoolBlockBytes = 512;
inline constexpr uint64_t kMaxPoolBlockBytes = uint64_t{1} << 30;
inline constexpr uint64_t kMaxPoolBlockCount = uint64_t{1} << 41;
// Limit on the size of a pool, and on that of an external file.
inline constexpr uint64_t kMaxExternalBytes = uint64_t{1} << 62;
// The pool blocks that one bitmap of kBlockBytes describes. No extent is longer.
inline constexpr uint64_t kBlocksPerBitmap = 32640;
// Limits on one publish_extents: its extents, and the extents that they replace.
inline constexpr size_t kMaxPublishedExtentCount = 256;
inline constexpr size_t kMaxReplacedExtentCount = 8192;
// Limit on the result of one map_extents.
inline constexpr size_t kMaxMappedExtentCount = 4096;

struct Pool {
  PoolId id;
  std::string name;
  uint64_t size = 0;  // In bytes.
  uint64_t block_bytes = 0;
  // A remove_pool has closed the pool and not finished, so the pool allocates nothing.
  bool is_closed = false;
  // A remove_pool has begun and not yet closed the pool, so an allocation can fail with ESTALE.
  bool is_closing = false;
};

struct PoolUsage {
  // Whole blocks, published or not.
  uint64_t used_bytes = 0;
  // The file system's own space that the bitmaps and their summaries take. Each is stored from its
  // first use on.
  uint64_t bitmap_bytes = 0;
};

// `length` bytes of a file, which are at `pool_offset` in its pool.
struct Extent {
  uint64_t file_offset = 0;
  uint64_t pool_offset = 0;
  uint64_t length = 0;

  bool operator==(const Extent&) const = default;
};

// One state of a range of an external file.
struct ExtentMap {
  PoolId pool;
  uint64_t file_size = 0;
  uint64_t data_version = 0;
  // Ascending, and clipped to the range. The bytes between them are zeros.
  std::vector<Extent> extents;
  // `extents` is complete up to this file offset. It precedes both the end of the range and the end
  // of the file only if there are kMaxMappedExtentCount extents.
  uint64_t end_offset = 0;
};

// Whole blocks of a pool that only the allocating FileSystem object may write, publish or cancel.
struct ExtentAllocation {
  uint64_t id = 0;
  uint64_t pool_offset = 0;
  uint64_t length = 0;
};

// An allocation whose first `length` bytes are durable in the pool, and belong at `file_offset`.
struct WrittenExtent {
  ExtentAllocation allocation;
  uint64_t file_offset = 0;
  uint64_t length = 0;
};

// An allocation of any client.
struct UnpublishedExtent {
  uint64_t pool_offset = 0;
  uint64_t length = 0;
  // Never reused.
  uint64_t client_id = 0;
  // The last 16 bytes of the host's name without its domain.
  std::string host_name;
  uint32_t process_id = 0;
  // The client has ended or expired. An expired process can still be running.
  bool is_abandoned = false;
};

}  // namespace minitx::fs
