// The stored format of external block pools.
//
// A pool is an inode of type kPoolType in a directory that only Superblock::pool_directory names.
// The blocks of that inode are called pages, to tell them from the blocks of the pool. The first
// pages are one PoolSummary for each section, and the rest are one PoolBitmap for each
// kBlocksPerBitmap blocks. A hole stands for a page of zeros.
//
// A section is a run of bitmaps. They are on the node of their summary, and consecutive sections
// are on consecutive nodes. A set bit belongs either to one extent of one external file, or to one
// AllocationRecord.
#pragma once

#include <algorithm>
#include <bit>

#include "fs/state_format.h"
#include "minitx/fs/pool_types.h"

namespace minitx::fs {

// No operation on file contents accepts this type, so only the pool's code changes its pages.
inline constexpr uint32_t kPoolType = S_IFBLK;
// Inode::permissions of a pool. A closing pool gets no further page, and never opens again. It is
// closed once the tags of all its summaries are cleared.
inline constexpr uint16_t kOpenPoolPermissions = 0600;
inline constexpr uint16_t kClosingPoolPermissions = 0500;
inline constexpr uint16_t kClosedPoolPermissions = 0400;

inline constexpr uint64_t kMaxBitmapsPerSection = 510;
// Sections stay small until a pool has this many, so that a small pool also uses many nodes.
inline constexpr uint64_t kPreferredSectionCount = 1024;

// Inode::device of a pool.
struct PoolGeometry {
  uint64_t block_count : 56 = 0;
  uint64_t block_shift : 8 = 0;

  uint64_t get_block_bytes() const { return uint64_t{1} << block_shift; }
  uint64_t get_size() const { return uint64_t{block_count} << block_shift; }
  uint64_t count_blocks(uint64_t length) const { return divide_up(length, get_block_bytes()); }
  uint64_t round_up(uint64_t length) const { return count_blocks(length) << block_shift; }
  uint64_t get_bitmap_count() const { return divide_up(block_count, kBlocksPerBitmap); }
  // Returns the number of valid bits of a bitmap.
  uint64_t get_bit_count(uint64_t bitmap_index) const {
    return std::min<uint64_t>(kBlocksPerBitmap, block_count - bitmap_index * kBlocksPerBitmap);
  }
  uint64_t get_bitmaps_per_section() const {
    return std::clamp<uint64_t>(divide_up(get_bitmap_count(), kPreferredSectionCount), 1,
                                kMaxBitmapsPerSection);
  }
  uint64_t get_section_count() const {
    return divide_up(get_bitmap_count(), get_bitmaps_per_section());
  }
  uint64_t get_first_bitmap(uint64_t section_index) const {
    return std::min(section_index * get_bitmaps_per_section(), get_bitmap_count());
  }
  uint64_t get_section_block_count(uint64_t section_index) const {
    return std::min<uint64_t>(get_first_bitmap(section_index + 1) * kBlocksPerBitmap, block_count) -
           get_first_bitmap(section_index) * kBlocksPerBitmap;
  }
  uint64_t get_bitmap_page(uint64_t bitmap_index) const {
    return get_section_count() + bitmap_index;
  }
};
static_assert(kMaxPoolBlockCount / kBlocksPerBitmap * 3 / 2 <= kMaxFileBytes / kBlockBytes);

// Each page starts with this. An allocation compares the tags of its two pages and not the pool's
// inode, so it needs no request to that inode's node.
constexpr uint64_t make_page_tag(PoolId pool, uint64_t page_index) {
  // The type in the low 4 bits keeps the result from being 0.
  return pool.inode.generation ^ (page_index << 4);
}

struct SummaryHeader {
  // 0 in a closed pool.
  uint64_t tag = 0;
  // The sum of PoolSummary::used_counts.
  uint64_t used_count = 0;
};

// Only add items change the counts, so allocations in one section do not conflict.
struct PoolSummary {
  SummaryHeader header;
  // The set bits of each bitmap.
  std::array<uint64_t, kMaxBitmapsPerSection> used_counts = {};
};

struct PoolBitmap {
  uint64_t tag = 0;
  uint64_t reserved = 0;
  std::array<uint64_t, kBlocksPerBitmap / 64> words = {};
};
static_assert(sizeof(PoolSummary) == kBlockBytes && sizeof(PoolBitmap) == kBlockBytes);

// Adjacent pool blocks in one bitmap, and the addresses of the pages that describe them.
struct BlockRun {
  Address summary = 0;
  Address bitmap = 0;
  uint64_t first_block = 0;
  uint64_t block_count = 0;
};

// A state record for blocks that a client has allocated and not published. Unlike a Reference, it
// outlives its client, whose writes to the pool may still arrive.
struct AllocationRecord {
  ClientId client;
  StateKind kind = StateKind::kAllocation;
  uint16_t block_count = 0;
  uint32_t process_id = 0;
  uint64_t token = 0;
  // Of the pool's inode, which cannot be freed while this record exists.
  Address pool = 0;
  uint64_t first_block = 0;
  std::array<char, 16> host_name = {};
};
static_assert(sizeof(AllocationRecord) == kStateBytes && kBlocksPerBitmap <= UINT16_MAX);
static_assert(offsetof(AllocationRecord, kind) == offsetof(Reference, kind));

struct StoredAllocation {
  Address address = 0;
  AllocationRecord record;
};

// An entry of a file's extent tree, which is a B+ tree ordered by file offset. All zeros means
// unused, and the unused entries of a node are last.
struct ExtentEntry {
  // A multiple of the pool's block size. For a child, the offset of its first extent.
  uint64_t file_offset = 0;
  // 0 for a child. If an extent ends inside a block, the rest of that block is a hole.
  uint64_t length = 0;
  union {
    uint64_t pool_offset = 0;
    uint64_t child_version;
  };
  // Of the child, or of the bitmap that has the extent's bits.
  Address address = 0;
  // Of that bitmap's section. With both addresses here, freeing an extent needs no read.
  Address summary = 0;

  bool is_child() const { return length == 0; }
  uint64_t get_end_offset() const { return file_offset + length; }
};

// Each change of a node stores a new random version in it and in its parent. A compare of the root
// therefore validates every node whose version is the one in its parent.
struct ExtentNode {
  uint64_t version = 0;
  uint64_t reserved = 0;
  std::array<ExtentEntry, 102> entries = {};
};
static_assert(sizeof(ExtentNode) == kBlockBytes);

// Inode::pointers of an external file. Inode::block_count counts its ExtentNodes.
struct ExtentRoot {
  // These two never change.
  PoolId pool;
  PoolGeometry geometry;
  // The blocks of all extents.
  uint64_t used_count = 0;
  uint64_t reserved = 0;
  std::array<ExtentEntry, 3> entries = {};

  uint64_t get_used_bytes() const { return used_count << geometry.block_shift; }
};
static_assert(sizeof(ExtentRoot) == sizeof(Inode::pointers));

inline ExtentRoot get_extent_root(const Inode& inode) {
  return std::bit_cast<ExtentRoot>(inode.pointers);
}

template <size_t kCount>
std::vector<ExtentEntry> list_used_entries(const std::array<ExtentEntry, kCount>& entries) {
  return {entries.begin(), std::ranges::find(entries, 0, &ExtentEntry::address)};
}

inline BlockRun get_block_run(const ExtentEntry& extent, PoolGeometry geometry) {
  return {extent.summary, extent.address, extent.pool_offset >> geometry.block_shift,
          geometry.count_blocks(extent.length)};
}

// Returns whether `run` is in the pool, and in one of its bitmaps.
inline bool is_valid_run(const BlockRun& run, PoolGeometry geometry) {
  return run.block_count > 0 && run.first_block < geometry.block_count &&
         run.block_count <= geometry.get_bit_count(run.first_block / kBlocksPerBitmap) -
                                run.first_block % kBlocksPerBitmap;
}

}  // namespace minitx::fs
