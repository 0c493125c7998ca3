// The set of external pools. pool_catalog.cc also defines the FileSystem methods that change it.
#pragma once

#include <vector>

#include "fs/pool_format.h"
#include "fs/transaction.h"

namespace minitx::fs {

// The result is sorted by name.
Task<std::vector<Pool>> read_pools(Volume& volume);
// Reads the pool only if it is not cached.
Task<PoolGeometry> find_pool_geometry(Volume& volume, PoolId pool);
// Turns a new regular file into an empty external one, and expects that `pool` exists.
Task<> attach_pool(Transaction& transaction, PoolId pool, Inode& inode);

std::optional<Error> check_pool_size(uint64_t size, uint64_t block_bytes);
// Precondition: check_pool_size accepts the arguments.
PoolGeometry make_pool_geometry(uint64_t size, uint64_t block_bytes);

}  // namespace minitx::fs
