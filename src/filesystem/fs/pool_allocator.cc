#include "fs/pool_allocator.h"

#include <set>

#include "fs/placement.h"

namespace minitx::fs {
namespace {

// A search reads the totals of this many sections first, and four times as many in each further
// step.
constexpr uint64_t kMinSampleCount = 4;
constexpr uint64_t kMaxSampleCount = 4096;
// The probes of one search leave most of a short timeout to the update.
constexpr int kProbesPerTimeout = 8;

struct BitRun {
  uint64_t first_bit = 0;
  uint64_t count = 0;
};

// Returns the first run of `max_count` clear bits from the cursor's position on, or else from the
// start, or else the longest run.
BitRun find_clear_run(const PoolCursor& cursor, PoolGeometry geometry, uint64_t max_count) {
  const uint64_t end = geometry.get_bit_count(cursor.bitmap_index);
  BitRun longest;
  for (uint64_t bit : {cursor.position, uint64_t{0}}) {
    while (bit < end) {
      const uint64_t first_bit = find_bit(cursor.bitmap, bit, end, false);
      bit = find_bit(cursor.bitmap, first_bit, std::min(end, first_bit + max_count), true);
      if (bit - first_bit > longest.count) longest = {first_bit, bit - first_bit};
      if (longest.count == max_count) return longest;
    }
  }
  return longest;
}

// A section or a bitmap.
struct Candidate {
  uint64_t index = 0;
  uint64_t free_count = 0;
};

// Finds a bitmap that has a clear bit: the emptiest one in the emptiest of a few sections.
class BitmapSearch {
 public:
  BitmapSearch(Volume& volume, PoolId pool, PoolGeometry geometry)
      : volume_(volume), pool_(pool), geometry_(geometry) {}

  Task<std::shared_ptr<PoolCursor>> find_bitmap() {
    std::shared_ptr<PoolCursor> cursor = co_await search_sections();
    if (cursor == nullptr && has_skipped_section_) {
      skips_unavailable_nodes_ = false;
      cursor = co_await search_sections();
    }
    if (cursor != nullptr) co_return cursor;
    if (space_error_.number != 0) {
      co_return make_errno(ENOSPC, "cannot store another bitmap of pool_number={}: {}",
                           pool_.inode.number, space_error_.message);
    }
    co_return make_errno(ENOSPC, "pool is full: pool_number={} size={}", pool_.inode.number,
                         geometry_.get_size());
  }

 private:
  // Returns null if it finds no clear bit.
  Task<std::shared_ptr<PoolCursor>> search_sections() {
    const uint64_t section_count = geometry_.get_section_count();
    const uint64_t start_index = volume_.random() % section_count;
    uint64_t sample_count = kMinSampleCount;
    for (uint64_t searched_count = 0; searched_count < section_count;) {
      const uint64_t first_index = (start_index + searched_count) % section_count;
      const PageRange range = {
          pool_, first_index,
          std::min({sample_count, section_count - searched_count, section_count - first_index})};
      const std::vector<Candidate> sections = co_await list_sections(range);
      for (const Candidate& section : sections) {
        std::shared_ptr<PoolCursor> cursor = co_await search_section(section.index);
        if (cursor != nullptr) co_return cursor;
      }
      searched_count += range.count;
      sample_count = std::min(sample_count * 4, kMaxSampleCount);
    }
    co_return nullptr;
  }

  NodeId get_preferred_node(uint64_t section_index) const {
    return (pool_.inode.get_node_id() + section_index) % volume_.channel.get_node_count();
  }

  // Puts the emptiest first, and equal ones in a random order.
  void sort_candidates(std::vector<Candidate>& candidates) {
    std::ranges::shuffle(candidates, volume_.random);
    std::ranges::stable_sort(candidates, std::greater(), &Candidate::free_count);
  }

  // Returns whether the search uses each section of `range`, whose summaries have `addresses`.
  Task<std::vector<bool>> select_sections(PageRange range, const std::vector<Address>& addresses) {
    std::vector<bool> is_selected(range.count, true);
    if (!skips_unavailable_nodes_) co_return is_selected;
    const auto get_section_node = [&](size_t index) {
      return addresses[index] != 0 ? get_node_id(addresses[index])
                                   : get_preferred_node(range.first_index + index);
    };
    std::set<NodeId> distinct_ids;
    for (size_t index = 0; index < range.count; ++index)
      distinct_ids.insert(get_section_node(index));
    std::vector<NodeId> node_ids(distinct_ids.begin(), distinct_ids.end());
    const Duration timeout = std::min(kProbeTimeout, volume_.options.timeout / kProbesPerTimeout);
    node_ids = co_await list_serving_nodes(volume_, node_ids, timeout);
    for (size_t index = 0; index < range.count; ++index) {
      is_selected[index] = std::ranges::count(node_ids, get_section_node(index)) > 0;
      if (!is_selected[index]) has_skipped_section_ = true;
    }
    co_return is_selected;
  }

  // Returns the selected sections of `range` that are not known to be full.
  Task<std::vector<Candidate>> list_sections(PageRange range) {
    std::vector<Address> addresses = co_await guess_page_addresses(volume_, range);
    const std::vector<bool> is_selected = co_await select_sections(range, addresses);
    for (size_t index = 0; index < range.count; ++index) {
      if (!is_selected[index]) addresses[index] = 0;
    }
    const std::vector<SummaryHeader> headers =
        co_await read_summary_headers(volume_.channel, addresses);
    std::vector<Candidate> sections;
    for (size_t index = 0; index < range.count; ++index) {
      const uint64_t section_index = range.first_index + index;
      const uint64_t block_count = geometry_.get_section_block_count(section_index);
      const bool is_stored = headers[index].tag == make_page_tag(pool_, section_index);
      const uint64_t used_count = is_stored ? headers[index].used_count : 0;
      if (is_selected[index] && used_count < block_count)
        sections.push_back({section_index, block_count - used_count});
    }
    sort_candidates(sections);
    co_return sections;
  }

  // Returns std::nullopt if the page is missing, and the file system has no space for it.
  Task<std::optional<StoredPage>> try_open_page(uint64_t page_index, NodeId node_id) {
    // Each attempt to store a page would search all nodes again.
    if (space_error_.number != 0) {
      const PageRange range = {pool_, page_index, 1};
      const std::vector<Address> addresses = co_await read_page_addresses(volume_, range);
      if (addresses[0] == 0) co_return std::nullopt;
    }
    Result<StoredPage> page = co_await open_page(volume_, pool_, page_index, node_id).capture();
    if (page.ok()) co_return *std::move(page);
    if (page.error().number != ENOSPC) co_return page.error();
    space_error_ = page.error();
    co_return std::nullopt;
  }

  // Returns null if it finds no clear bit.
  Task<std::shared_ptr<PoolCursor>> search_section(uint64_t section_index) {
    const std::optional<StoredPage> summary =
        co_await try_open_page(section_index, get_preferred_node(section_index));
    if (!summary) co_return nullptr;
    const std::vector<Candidate> bitmaps = list_bitmaps(section_index, summary->bytes);
    for (const Candidate& bitmap : bitmaps) {
      const std::optional<StoredPage> page = co_await try_open_page(
          geometry_.get_bitmap_page(bitmap.index), get_node_id(summary->address));
      if (!page) continue;
      auto cursor = std::make_shared<PoolCursor>(PoolCursor{
          bitmap.index, summary->address, page->address, parse_bytes<PoolBitmap>(page->bytes)});
      if (find_clear_run(*cursor, geometry_, 1).count == 0) continue;
      // Clients that share a bitmap must not all take its first clear bits.
      const uint64_t bit_count = geometry_.get_bit_count(bitmap.index);
      if (bitmap.free_count < bit_count) cursor->position = volume_.random() % bit_count;
      co_return cursor;
    }
    co_return nullptr;
  }

  // Returns the bitmaps of a section that are not full.
  std::vector<Candidate> list_bitmaps(uint64_t section_index, ByteView summary_bytes) {
    const auto summary = parse_bytes<PoolSummary>(summary_bytes);
    const uint64_t first_index = geometry_.get_first_bitmap(section_index);
    const uint64_t end_index = geometry_.get_first_bitmap(section_index + 1);
    std::vector<Candidate> bitmaps;
    for (uint64_t index = first_index; index < end_index; ++index) {
      const uint64_t bit_count = geometry_.get_bit_count(index);
      const uint64_t used_count = summary.used_counts[index - first_index];
      if (used_count < bit_count) bitmaps.push_back({index, bit_count - used_count});
    }
    sort_candidates(bitmaps);
    return bitmaps;
  }

  Volume& volume_;
  PoolId pool_;
  PoolGeometry geometry_;
  bool skips_unavailable_nodes_ = true;
  bool has_skipped_section_ = false;
  // This is set once the file system had no block for a page.
  Error space_error_;
};

}  // namespace

Task<ChosenBlocks> choose_pool_blocks(Transaction& transaction, PoolId pool, PoolGeometry geometry,
                                      uint64_t max_count) {
  Volume& volume = transaction.get_volume();
  const uint64_t key = pool.inode.generation;
  // Concurrent allocations share the result of one search.
  const KeyedMutex::Guard guard = co_await volume.pools.cursor_mutex.acquire(key);
  std::shared_ptr<PoolCursor> cursor = volume.pools.cursors[key];
  BitRun bits = cursor != nullptr ? find_clear_run(*cursor, geometry, max_count) : BitRun();
  if (bits.count < max_count) {
    // The searches of queued allocations must not each wait for an unavailable node in turn.
    if (Deadline::clock::now() >= transaction.get_deadline()) {
      co_return make_errno(ETIMEDOUT, "timeout in the search for free blocks: pool_number={}",
                           pool.inode.number);
    }
    volume.pools.cursors.erase(key);
    BitmapSearch search(volume, pool, geometry);
    cursor = co_await search.find_bitmap();
    volume.pools.cursors[key] = cursor;
    bits = find_clear_run(*cursor, geometry, max_count);
  }
  set_bits(cursor->bitmap, bits.first_bit, bits.count);
  cursor->position = bits.first_bit + bits.count;
  const BlockRun run = {cursor->summary_address, cursor->bitmap_address,
                        cursor->bitmap_index * kBlocksPerBitmap + bits.first_bit, bits.count};
  claim_pool_blocks(transaction, pool, geometry, run);
  co_return ChosenBlocks{run, std::move(cursor)};
}

void discard_cursor(Volume& volume, PoolId pool, const ChosenBlocks& chosen) {
  const auto entry = volume.pools.cursors.find(pool.inode.generation);
  if (entry != volume.pools.cursors.end() && entry->second == chosen.cursor) {
    volume.pools.cursors.erase(entry);
  }
}

}  // namespace minitx::fs
