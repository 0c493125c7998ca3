// What one FileSystem object remembers about external pools.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "fs/client_state.h"
#include "fs/pool_format.h"

namespace minitx::fs {

// The bitmap from which a client allocates. It is only a guess: nothing is reserved.
struct PoolCursor {
  uint64_t bitmap_index = 0;
  Address summary_address = 0;
  Address bitmap_address = 0;
  // This has the bits that were read, plus the bits that this client has tried to allocate since.
  PoolBitmap bitmap;
  // The bit after the last allocation.
  uint64_t position = 0;
};

struct OwnAllocation {
  StoredAllocation stored;
  PoolId pool;
  BlockRun run;
  Token token;
  // The arguments of each publication of it whose outcome is unknown; see encode_publication.
  absl::flat_hash_set<Bytes> unknown_publications;
};

struct PoolState {
  // The key of these two is the generation of the pool.
  absl::flat_hash_map<uint64_t, std::shared_ptr<PoolCursor>> cursors;
  KeyedMutex cursor_mutex;
  // By token: the allocations that the application has got, and has not published or cancelled.
  absl::flat_hash_map<uint64_t, OwnAllocation> allocations;
};

}  // namespace minitx::fs
