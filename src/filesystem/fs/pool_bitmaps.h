// The bitmaps and summaries of an external pool. See pool_format.h.
#pragma once

#include <vector>

#include "fs/inodes.h"
#include "fs/pool_format.h"

namespace minitx::fs {

// Returns the first bit in [begin, end) that has `value`, or `end`.
uint64_t find_bit(const PoolBitmap& bitmap, uint64_t begin, uint64_t end, bool value);
void set_bits(PoolBitmap& bitmap, uint64_t first_bit, uint64_t count);

// Expects that the pool is open and that the bits of `run` are clear, and sets them.
void claim_pool_blocks(Transaction& transaction, PoolId pool, PoolGeometry geometry,
                       const BlockRun& run);
// The transaction must also compare and remove whatever owns the blocks.
void release_pool_blocks(Transaction& transaction, PoolGeometry geometry, const BlockRun& run);

// Like load_inode, with an error that names a pool.
Task<Inode> load_pool(Transaction& transaction, PoolId pool);
Error make_closed_pool_error(PoolId pool);
PoolGeometry get_pool_geometry(const Inode& pool);

struct PageRange {
  PoolId pool;
  uint64_t first_index = 0;
  uint64_t count = 0;
};

// Returns and expects the addresses of the first pages of `range`, at least one. The address of a
// page that is not stored is 0.
Task<std::vector<Address>> load_page_addresses(Transaction& transaction, PageRange range);
// These two functions return the address of each page of `range`. The second takes them from the
// cache, so only the tag of a page shows that its address is right.
Task<std::vector<Address>> read_page_addresses(Volume& volume, PageRange range);
Task<std::vector<Address>> guess_page_addresses(Volume& volume, PageRange range);
// Returns the first `length` bytes of each of `pages`, and none for those that are not stored. The
// result is not a snapshot.
Task<std::vector<Bytes>> read_pages(Channel& channel, const std::vector<Address>& pages,
                                    size_t length);
// Returns zeros for the summaries that are not stored.
Task<std::vector<SummaryHeader>> read_summary_headers(Channel& channel,
                                                      const std::vector<Address>& pages);

struct StoredPage {
  Address address = 0;
  Bytes bytes;
};
// Returns a page, after storing it, preferably on `node_id`, if it is missing. Fails with ENOSPC if
// the file system has no free block for that. Can fail with ESTALE if the pool is closed.
Task<StoredPage> open_page(Volume& volume, PoolId pool, uint64_t page_index, NodeId node_id);

}  // namespace minitx::fs
