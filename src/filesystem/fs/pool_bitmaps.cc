#include "fs/pool_bitmaps.h"

#include "fs/block_map.h"
#include "fs/bulk_read.h"

namespace minitx::fs {
namespace {

// The bytes of a bitmap that cover a run.
struct RunMask {
  Field field;
  Bytes mask;

  ByteView get_zeros() const { return get_zero_block().substr(0, mask.size()); }
};

RunMask make_run_mask(const BlockRun& run) {
  const uint64_t first_bit = run.first_block % kBlocksPerBitmap;
  const uint64_t last_bit = first_bit + run.block_count - 1;
  Bytes mask(last_bit / 8 - first_bit / 8 + 1, '\xff');
  mask.front() = static_cast<char>(mask.front() & 0xff << first_bit % 8);
  mask.back() = static_cast<char>(mask.back() & 0xff >> (7 - last_bit % 8));
  return {{run.bitmap, static_cast<uint32_t>(offsetof(PoolBitmap, words) + first_bit / 8)},
          std::move(mask)};
}

void add_to_used_counts(Transaction& transaction, PoolGeometry geometry, const BlockRun& run,
                        int64_t delta) {
  const uint64_t index = run.first_block / kBlocksPerBitmap % geometry.get_bitmaps_per_section();
  transaction.add_uncached(run.summary + offsetof(SummaryHeader, used_count), delta);
  transaction.add_uncached(
      run.summary + offsetof(PoolSummary, used_counts) + index * sizeof(uint64_t), delta);
}

Task<std::vector<Address>> find_page_addresses(Transaction& transaction, PageRange range,
                                               BlockMap::Access access) {
  const Inode inode = co_await load_pool(transaction, range.pool);
  BlockMap map(transaction, range.pool.inode, inode);
  const PointerRun run = co_await map.find_run(range.first_index, range.count, access);
  co_return std::vector<Address>(run.pointers.begin(), run.pointers.end());
}

Task<std::vector<Address>> commit_page_addresses(Transaction& transaction, PageRange range,
                                                 BlockMap::Access access) {
  std::vector<Address> addresses = co_await find_page_addresses(transaction, range, access);
  if (access != BlockMap::Access::kPeek) co_await transaction.commit();
  co_return addresses;
}

Task<std::vector<Address>> collect_page_addresses(Volume& volume, PageRange range,
                                                  BlockMap::Access access) {
  std::vector<Address> addresses;
  while (range.count > 0) {
    const auto stage = [=](Transaction& transaction) {
      return commit_page_addresses(transaction, range, access);
    };
    const std::vector<Address> part = co_await run_transaction(volume, stage);
    addresses.insert(addresses.end(), part.begin(), part.end());
    range.first_index += part.size();
    range.count -= part.size();
  }
  co_return addresses;
}

// Returns the address of the page, which may have existed.
Task<Address> store_page(Transaction& transaction, PoolId pool, uint64_t page_index,
                         NodeId node_id) {
  const Inode inode = co_await load_pool(transaction, pool);
  transaction.expect(MINITX_INODE_FIELD(pool.inode, permissions), view_bytes(inode.permissions));
  if (inode.permissions != kOpenPoolPermissions) co_return make_closed_pool_error(pool);
  BlockMap map(transaction, pool.inode, inode);
  const PointerRun run = co_await map.find_run(page_index, 1, BlockMap::Access::kExtend);
  Address address = run.pointers[0];
  if (address == 0) {
    address = co_await map.add_block(run.field, node_id);
    const PoolBitmap page = {.tag = make_page_tag(pool, page_index)};
    transaction.write_uncached(address, view_bytes(page));
    map.write_block_count();
  }
  transaction.require_durable_result();
  co_await transaction.commit();
  co_return address;
}

}  // namespace

uint64_t find_bit(const PoolBitmap& bitmap, uint64_t begin, uint64_t end, bool value) {
  for (uint64_t bit = begin; bit < end; bit = (bit / 64 + 1) * 64) {
    const uint64_t word = bitmap.words[bit / 64];
    const uint64_t matches = (value ? word : ~word) >> bit % 64;
    if (matches != 0) return std::min(end, bit + std::countr_zero(matches));
  }
  return end;
}

void set_bits(PoolBitmap& bitmap, uint64_t first_bit, uint64_t count) {
  while (count > 0) {
    const uint64_t step_count = std::min(count, 64 - first_bit % 64);
    bitmap.words[first_bit / 64] |= ~uint64_t{0} >> (64 - step_count) << first_bit % 64;
    first_bit += step_count;
    count -= step_count;
  }
}

void claim_pool_blocks(Transaction& transaction, PoolId pool, PoolGeometry geometry,
                       const BlockRun& run) {
  const uint64_t bitmap_index = run.first_block / kBlocksPerBitmap;
  const uint64_t section_index = bitmap_index / geometry.get_bitmaps_per_section();
  transaction.expect_identity({run.summary}, view_bytes(make_page_tag(pool, section_index)));
  transaction.expect_identity(
      {run.bitmap}, view_bytes(make_page_tag(pool, geometry.get_bitmap_page(bitmap_index))));
  const RunMask bits = make_run_mask(run);
  transaction.expect_pool_bits(bits.field, bits.get_zeros(), bits.mask);
  transaction.write_uncached(bits.field.get_address(), bits.mask, bits.mask);
  add_to_used_counts(transaction, geometry, run, static_cast<int64_t>(run.block_count));
}

void release_pool_blocks(Transaction& transaction, PoolGeometry geometry, const BlockRun& run) {
  if (run.block_count == 0) return;
  const RunMask bits = make_run_mask(run);
  transaction.write_uncached(bits.field.get_address(), bits.get_zeros(), bits.mask);
  add_to_used_counts(transaction, geometry, run, -static_cast<int64_t>(run.block_count));
}

Task<Inode> load_pool(Transaction& transaction, PoolId pool) {
  const Result<Inode> inode = co_await load_inode(transaction, pool.inode).capture();
  if (inode.error().number == ESTALE) co_return make_closed_pool_error(pool);
  if (!inode.ok()) co_return inode.error();
  if (inode->is_unlinked()) co_return make_closed_pool_error(pool);
  co_return *inode;
}

Error make_closed_pool_error(PoolId pool) {
  return make_errno(ESTALE, "pool is closed or removed: pool_number={}", pool.inode.number);
}

PoolGeometry get_pool_geometry(const Inode& pool) {
  return std::bit_cast<PoolGeometry>(pool.device);
}

Task<std::vector<Address>> load_page_addresses(Transaction& transaction, PageRange range) {
  return find_page_addresses(transaction, range, BlockMap::Access::kRead);
}

Task<std::vector<Address>> read_page_addresses(Volume& volume, PageRange range) {
  return collect_page_addresses(volume, range, BlockMap::Access::kRead);
}

Task<std::vector<Address>> guess_page_addresses(Volume& volume, PageRange range) {
  return collect_page_addresses(volume, range, BlockMap::Access::kPeek);
}

Task<std::vector<Bytes>> read_pages(Channel& channel, const std::vector<Address>& pages,
                                    size_t length) {
  std::vector<Range> ranges;
  for (const Address page : pages) {
    if (page != 0) ranges.push_back({page, length});
  }
  std::vector<Bytes> stored = co_await read_ranges(channel, ranges);
  std::vector<Bytes> contents;
  contents.reserve(pages.size());
  auto next_stored = stored.begin();
  for (const Address page : pages)
    contents.push_back(page != 0 ? std::move(*next_stored++) : Bytes());
  co_return contents;
}

Task<std::vector<SummaryHeader>> read_summary_headers(Channel& channel,
                                                      const std::vector<Address>& pages) {
  const std::vector<Bytes> contents = co_await read_pages(channel, pages, sizeof(SummaryHeader));
  std::vector<SummaryHeader> headers;
  headers.reserve(contents.size());
  for (const Bytes& bytes : contents) {
    headers.push_back(bytes.empty() ? SummaryHeader() : parse_bytes<SummaryHeader>(bytes));
  }
  co_return headers;
}

Task<StoredPage> open_page(Volume& volume, PoolId pool, uint64_t page_index, NodeId node_id) {
  const uint64_t tag = make_page_tag(pool, page_index);
  const Deadline deadline = volume.channel.make_deadline();
  const PageRange range = {pool, page_index, 1};
  const std::vector<Address> guessed = co_await guess_page_addresses(volume, range);
  StoredPage page = {guessed[0]};
  if (page.address != 0)
    page.bytes = co_await volume.channel.read(page.address, kBlockBytes, deadline);
  if (page.bytes.starts_with(view_bytes(tag))) co_return page;
  const auto stage = [=](Transaction& transaction) {
    return store_page(transaction, pool, page_index, node_id);
  };
  page.address = co_await run_transaction(volume, stage);
  page.bytes = co_await volume.channel.read(page.address, kBlockBytes, deadline);
  if (page.bytes.starts_with(view_bytes(tag))) co_return page;
  // This fails if the pool was closed since.
  co_await run_transaction(volume, stage);
  co_return make_errno(EIO, "invalid page: pool_number={} page_index={}", pool.inode.number,
                       page_index);
}

}  // namespace minitx::fs
