// Chooses free blocks of an external pool.
//
// A client takes consecutive runs from its copy of one bitmap, so its allocations are adjacent and
// need no read. When that bitmap has no run of the requested length, or the copy turns out to be
// stale, the client moves to the emptiest bitmap of a few random sections.
#pragma once

#include "fs/pool_bitmaps.h"

namespace minitx::fs {

struct ChosenBlocks {
  BlockRun run;
  std::shared_ptr<PoolCursor> cursor;
};

// Claims between 1 and `max_count` adjacent blocks in `transaction`. Fails with ENOSPC if every
// bitmap was full when it was read.
Task<ChosenBlocks> choose_pool_blocks(Transaction& transaction, PoolId pool, PoolGeometry geometry,
                                      uint64_t max_count);
// Reports that the transaction that claimed `chosen` did not commit.
void discard_cursor(Volume& volume, PoolId pool, const ChosenBlocks& chosen);

}  // namespace minitx::fs
