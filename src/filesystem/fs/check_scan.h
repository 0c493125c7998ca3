// The first half of check_file_system: reads all metadata, reports the problems that are visible
// inside one inode or directory, and sorts the records that the second half joins by address.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <tuple>

#include "fs/errors.h"
#include "fs/external_sorter.h"
#include "fs/volume.h"
#include "minitx/fs/check.h"

namespace minitx::fs {

struct OverflowBlock {
  Address address = 0;
  uint64_t used_mask = 0;  // The cells that slots point to.
};

struct ScannedInode {
  InodeId id;
  Inode inode;
  uint64_t found_block_count = 0;
  uint64_t found_pool_block_count = 0;
  uint64_t found_entry_count = 0;
  uint32_t found_subdirectory_count = 0;
  bool has_data_beyond_size = false;
  absl::flat_hash_set<uint64_t> directory_block_indexes;
  absl::flat_hash_map<uint64_t, OverflowBlock> overflow_blocks;  // By block index.
  // By block index, and only if the inode has the tree that a gap map needs.
  absl::flat_hash_map<uint64_t, Address> data_blocks;

  // An unlinked directory is empty, and may have lost some of its blocks.
  bool has_entries() const { return id.get_type() == S_IFDIR && !inode.is_unlinked(); }
};

struct InodeSummary {
  Address get_sort_key() const { return address; }

  Address address = 0;
  uint64_t generation = 0;  // With kUnlinkedFlag.
  Address parent = 0;
  uint32_t link_count = 0;
  uint32_t subdirectory_count = 0;  // Among its entries.
  uint32_t reference_count = 0;
  LockIndex first_lock = 0;
  int32_t execution_count = 0;
};

struct XattrOwner {
  InodeId id;
  uint32_t xattr_index = 0;
};

struct EntrySummary {
  auto get_sort_key() const { return std::tuple(target.number, directory); }

  Address directory = 0;  // 0 for the superblock, which names the root.
  InodeId target;
};

// A hold or a lock.
struct ReferenceSummary : StoredReference {
  auto get_sort_key() const { return std::tuple(reference.inode, address); }
};

// Bits that are set in a bitmap word, or whose units one owner uses.
struct BitmapUse {
  auto get_sort_key() const { return std::tuple(bits.word_address, owner_number); }

  BitmapBits bits;
  uint64_t owner_number = 0;
  Table table = Table::kInodes;
  bool is_marked = false;
};

// Pool blocks that an extent or an allocation has.
struct PoolUse {
  auto get_sort_key() const { return std::tuple(pool.inode.number, run.first_block); }
  // An allocation has only the number of its pool, and its blocks without their bitmap.
  bool is_allocation() const { return owner_number == 0; }

  PoolId pool;
  PoolGeometry geometry;
  BlockRun run;
  uint64_t owner_number = 0;
};

// The directories above `directory`, up to `ancestor`.
struct AncestorPath {
  Address get_sort_key() const { return directory; }

  Address directory = 0;
  Address ancestor = 0;
  Address lowest_ancestor = 0;
};

// Holds nothing in memory that grows with the file system.
struct Scan {
  template <typename... Arguments>
  void report_problem(ProblemKind kind, fmt::format_string<Arguments...> format,
                      Arguments&&... arguments) {
    if (++report.problem_counts[kind] > kMaxProblemsPerKind) return;
    report.problems.push_back({kind, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  SortContext sort_context;
  CheckReport report;
  ExternalSorter<InodeSummary> inodes{sort_context};
  ExternalSorter<EntrySummary> entries{sort_context};
  ExternalSorter<ReferenceSummary> references{sort_context};
  ExternalSorter<BitmapUse> bitmap_uses{sort_context};
  ExternalSorter<PoolUse> pool_uses{sort_context};
  // The sum of hash_header over all groups.
  uint64_t header_checksum = 0;
};

// Covers only the bitmaps.
uint64_t hash_header(Address group, ByteView header);

// Adds the bitmaps and inodes of `groups`, and everything that those inodes point to.
Task<> scan_groups(Volume& volume, std::span<const Address> groups, Scan& scan);
// The parts of scan_groups. mark_used returns false if the units are invalid.
bool mark_used(Volume& volume, Scan& scan, Table table, Address address, size_t count,
               InodeId owner);
Task<> scan_extent_trees(Volume& volume, std::vector<ScannedInode>& inodes, Scan& scan);
Task<> scan_xattrs(Volume& volume, const std::vector<XattrOwner>& inodes, Scan& scan);
void add_allocation(Scan& scan, const AllocationRecord& record);

// The second half.

// Compares the bitmaps of each pool with its uses.
Task<> check_pools(Volume& volume, Scan& scan);
void report_invalid_reference(Scan& scan, const StoredReference& record);
// Consumes the references to `inode`, and reports those to lower addresses, which have no inode.
void check_references(Scan& scan, const InodeSummary& inode, const Superblock& superblock);
// `paths` leads from each named directory but the root to the directory that names it.
void check_cycles(Scan& scan, ExternalSorter<AncestorPath> paths);

}  // namespace minitx::fs
