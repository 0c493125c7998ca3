// The part of check_file_system that covers external files, allocations and the bitmaps of pools.
#include "fs/bulk_read.h"
#include "fs/check_scan.h"
#include "fs/extent_tree.h"
#include "fs/pool_bitmaps.h"
#include "fs/pool_catalog.h"

namespace minitx::fs {
namespace {

constexpr size_t kNodesPerPass = 512;

// A node of an extent tree that is still to be read.
struct PendingNode {
  ScannedInode* owner;
  ExtentEntry entry;
  uint64_t max_end_offset;
};

class ExtentScanner {
 public:
  ExtentScanner(Volume& volume, Scan& scan) : volume_(volume), scan_(scan) {}

  void add_entries(ScannedInode& owner, const std::vector<ExtentEntry>& entries,
                   uint64_t max_end_offset) {
    const ExtentRoot root = get_extent_root(owner.inode);
    if (!are_valid_entries(volume_, entries, root.geometry) ||
        (!entries.empty() && entries.back().get_end_offset() > max_end_offset)) {
      return report_invalid_tree(owner, "malformed entries, or an extent beyond the size");
    }
    for (size_t index = 0; index < entries.size(); ++index) {
      const ExtentEntry& entry = entries[index];
      if (!entry.is_child()) {
        const BlockRun run = get_block_run(entry, root.geometry);
        owner.found_pool_block_count += run.block_count;
        ++scan_.report.extent_count;
        scan_.pool_uses.add_record({root.pool, root.geometry, run, owner.id.number});
        continue;
      }
      ++owner.found_block_count;
      ++scan_.report.block_count;
      mark_used(volume_, scan_, Table::kBlocks, entry.address, 1, owner.id);
      // A node that points to itself would otherwise be read forever.
      if (!followed_nodes_.insert(entry.address).second) continue;
      const bool is_last = index + 1 == entries.size();
      pending_nodes_.push_back(
          {&owner, entry, is_last ? max_end_offset : entries[index + 1].file_offset});
    }
  }

  bool has_pending_nodes() const { return !pending_nodes_.empty(); }

  Task<> read_pending_nodes() {
    const auto begin = pending_nodes_.end() - std::min(pending_nodes_.size(), kNodesPerPass);
    const std::vector<PendingNode> nodes(begin, pending_nodes_.end());
    pending_nodes_.erase(begin, pending_nodes_.end());
    std::vector<Range> ranges;
    ranges.reserve(nodes.size());
    for (const PendingNode& node : nodes) ranges.push_back({node.entry.address, kBlockBytes});
    const std::vector<Bytes> contents = co_await read_ranges(volume_.channel, ranges);
    for (size_t index = 0; index < nodes.size(); ++index) add_node(nodes[index], contents[index]);
    co_return kDone;
  }

 private:
  void add_node(const PendingNode& pending, ByteView bytes) {
    const auto node = parse_bytes<ExtentNode>(bytes);
    const std::vector<ExtentEntry> entries = list_used_entries(node.entries);
    if (node.version != pending.entry.child_version || entries.empty() ||
        entries[0].file_offset != pending.entry.file_offset) {
      return report_invalid_tree(*pending.owner, "a node differs from its parent's entry");
    }
    add_entries(*pending.owner, entries, pending.max_end_offset);
  }

  void report_invalid_tree(const ScannedInode& owner, std::string_view reason) {
    scan_.report_problem(ProblemKind::kInvalidExtent, "inode_number={}: {}", owner.id.number,
                         reason);
  }

  Volume& volume_;
  Scan& scan_;
  std::vector<PendingNode> pending_nodes_;
  absl::flat_hash_set<Address> followed_nodes_;
};

void report_invalid_use(Scan& scan, const PoolUse& use) {
  scan.report_problem(ProblemKind::kInvalidExtent,
                      "inode_number={} has blocks that its pool does not have: pool_number={} "
                      "first_block={} block_count={}",
                      use.owner_number, use.pool.inode.number, use.run.first_block,
                      use.run.block_count);
}

// One bitmap of a pool. The addresses of pages that are not stored are 0.
struct BitmapLocation {
  uint64_t index = 0;
  Address summary = 0;
  Address bitmap = 0;
};

// Consumes the uses of one bitmap, and returns the bitmap that they imply.
PoolBitmap collect_uses(Scan& scan, const Pool& pool, const BitmapLocation& location) {
  const PoolGeometry geometry = make_pool_geometry(pool.size, pool.block_bytes);
  const auto end_key = std::tuple(pool.id.inode.number, (location.index + 1) * kBlocksPerBitmap);
  PoolBitmap expected;
  while (const auto use = scan.pool_uses.pop_record_if(
             [&](const PoolUse& next) { return next.get_sort_key() < end_key; })) {
    const bool matches_pool = use->is_allocation()
                                  ? use->pool.inode.number == pool.id.inode.number
                                  : use->pool == pool.id && use->run.bitmap == location.bitmap &&
                                        use->run.summary == location.summary &&
                                        view_bytes(use->geometry) == view_bytes(geometry);
    if (!matches_pool || !is_valid_run(use->run, geometry)) {
      report_invalid_use(scan, *use);
      continue;
    }
    const uint64_t first_bit = use->run.first_block % kBlocksPerBitmap;
    const uint64_t end_bit = first_bit + use->run.block_count;
    if (find_bit(expected, first_bit, end_bit, true) != end_bit) {
      scan.report_problem(ProblemKind::kSharedSpace,
                          "inode_number={} has blocks that are in use: pool=\"{}\" pool_offset={}",
                          use->owner_number, pool.name, use->run.first_block * pool.block_bytes);
    }
    set_bits(expected, first_bit, use->run.block_count);
  }
  return expected;
}

// Reports each run of bits that are set in `bitmap` and clear in `other`.
void report_extra_bits(Scan& scan, ProblemKind kind, const Pool& pool, uint64_t bitmap_index,
                       PoolBitmap bitmap, const PoolBitmap& other) {
  for (size_t index = 0; index < bitmap.words.size(); ++index) {
    bitmap.words[index] &= ~other.words[index];
  }
  for (uint64_t bit = find_bit(bitmap, 0, kBlocksPerBitmap, true); bit < kBlocksPerBitmap;) {
    const uint64_t end_bit = find_bit(bitmap, bit, kBlocksPerBitmap, false);
    scan.report_problem(kind, "blocks of pool=\"{}\" at pool_offset={} length={}", pool.name,
                        (bitmap_index * kBlocksPerBitmap + bit) * pool.block_bytes,
                        (end_bit - bit) * pool.block_bytes);
    bit = find_bit(bitmap, end_bit, kBlocksPerBitmap, true);
  }
}

// Returns the number of set bits.
uint64_t check_bitmap(Scan& scan, const Pool& pool, const BitmapLocation& location,
                      const PoolBitmap& bitmap) {
  const PoolBitmap expected = collect_uses(scan, pool, location);
  if (bitmap.words != expected.words) {
    report_extra_bits(scan, ProblemKind::kLeakedSpace, pool, location.index, bitmap, expected);
    report_extra_bits(scan, ProblemKind::kUnmarkedSpace, pool, location.index, expected, bitmap);
  }
  uint64_t used_count = 0;
  if (location.bitmap == 0) return used_count;
  for (const uint64_t word : bitmap.words) used_count += std::popcount(word);
  return used_count;
}

template <typename Page>
Page parse_page(ByteView bytes) {
  return bytes.empty() ? Page() : parse_bytes<Page>(bytes);
}

Task<> check_section(Volume& volume, Scan& scan, const Pool& pool, uint64_t section_index,
                     Address summary_address) {
  const PoolGeometry geometry = make_pool_geometry(pool.size, pool.block_bytes);
  const uint64_t first_index = geometry.get_first_bitmap(section_index);
  const PageRange range = {pool.id, geometry.get_bitmap_page(first_index),
                           geometry.get_first_bitmap(section_index + 1) - first_index};
  std::vector<Address> addresses = co_await read_page_addresses(volume, range);
  addresses.push_back(summary_address);
  const std::vector<Bytes> contents = co_await read_pages(volume.channel, addresses, kBlockBytes);
  const auto summary = parse_page<PoolSummary>(contents.back());
  PoolSummary expected;
  if (summary_address != 0 && !((pool.is_closing || pool.is_closed) && summary.header.tag == 0)) {
    expected.header.tag = make_page_tag(pool.id, section_index);
  }
  for (size_t index = 0; index < range.count; ++index) {
    const auto bitmap = parse_page<PoolBitmap>(contents[index]);
    if (addresses[index] != 0 && bitmap.tag != make_page_tag(pool.id, range.first_index + index)) {
      scan.report_problem(ProblemKind::kInvalidPool, "wrong tag: pool=\"{}\" bitmap_index={}",
                          pool.name, first_index + index);
    }
    const BitmapLocation location = {first_index + index, summary_address, addresses[index]};
    expected.used_counts[index] = check_bitmap(scan, pool, location, bitmap);
    expected.header.used_count += expected.used_counts[index];
  }
  if (view_bytes(summary) != view_bytes(expected)) {
    scan.report_problem(ProblemKind::kInvalidPool,
                        "wrong summary: pool=\"{}\" section_index={} used_count={} expected={}",
                        pool.name, section_index, summary.header.used_count,
                        expected.header.used_count);
  }
  co_return kDone;
}

Task<> check_pool(Volume& volume, Scan& scan, const Pool& pool) {
  const PageRange range = {pool.id, 0,
                           make_pool_geometry(pool.size, pool.block_bytes).get_section_count()};
  const std::vector<Address> summaries = co_await read_page_addresses(volume, range);
  for (size_t index = 0; index < summaries.size(); ++index) {
    co_await check_section(volume, scan, pool, index, summaries[index]);
  }
  co_return kDone;
}

Task<> check_each_pool(Volume& volume, Scan& scan) {
  std::vector<Pool> pools = co_await read_pools(volume);
  scan.report.pool_count = pools.size();
  std::ranges::sort(pools, {}, [](const Pool& pool) { return pool.id.inode.number; });
  for (const Pool& pool : pools) {
    if (auto error = check_pool_size(pool.size, pool.block_bytes)) co_return *error;
    co_await check_pool(volume, scan, pool);
  }
  while (const auto use = scan.pool_uses.pop_record()) report_invalid_use(scan, *use);
  co_return kDone;
}

}  // namespace

Task<> scan_extent_trees(Volume& volume, std::vector<ScannedInode>& inodes, Scan& scan) {
  ExtentScanner scanner(volume, scan);
  for (ScannedInode& owner : inodes) {
    if (!owner.id.is_external()) continue;
    scanner.add_entries(owner, list_used_entries(get_extent_root(owner.inode).entries),
                        owner.inode.size);
  }
  while (scanner.has_pending_nodes()) co_await scanner.read_pending_nodes();
  for (const ScannedInode& owner : inodes) {
    const uint64_t used_count = get_extent_root(owner.inode).used_count;
    if (!owner.id.is_external() || used_count == owner.found_pool_block_count) continue;
    scan.report_problem(ProblemKind::kBlockCountMismatch,
                        "inode_number={} pool_block_count={} expected={}", owner.id.number,
                        used_count, owner.found_pool_block_count);
  }
  co_return kDone;
}

void add_allocation(Scan& scan, const AllocationRecord& record) {
  ++scan.report.unpublished_extent_count;
  scan.pool_uses.add_record({.pool = {make_inode_id(record.pool, 0)},
                             .run = {0, 0, record.first_block, record.block_count}});
}

Task<> check_pools(Volume& volume, Scan& scan) {
  const Result<> checked = co_await check_each_pool(volume, scan).capture();
  if (checked.error().number == ETIMEDOUT) co_return checked.error();
  if (!checked.ok()) scan.report_problem(ProblemKind::kInvalidPool, "{}", checked.error().message);
  co_return kDone;
}

}  // namespace minitx::fs
