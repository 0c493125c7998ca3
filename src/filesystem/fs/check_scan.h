// The first half of check_file_system: reads all metadata into memory, and reports the problems
// that are visible inside one inode or directory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "fs/errors.h"
#include "fs/volume.h"
#include "minitx/fs/check.h"

namespace minitx::fs {

struct InodeSummary {
  uint64_t generation = 0;  // With kUnlinkedFlag.
  uint64_t link_count = 0;
  Address parent = 0;
  uint32_t reference_count = 0;
  LockIndex first_lock = 0;
  int32_t execution_count = 0;
};

struct EntrySummary {
  Address directory = 0;
  InodeId target;
};

struct BitmapWord {
  Table table = Table::kInodes;
  uint64_t marked_mask = 0;
  uint64_t used_mask = 0;
};

struct ScannedExternalFile {
  InodeId id;
  Inode inode;
  uint64_t found_block_count = 0;
  uint64_t found_pool_block_count = 0;
};

struct XattrOwner {
  InodeId id;
  uint32_t xattr_index = 0;
};

// The blocks of one extent or allocation. An allocation has only the pool's inode number and the
// position of the run.
struct PoolUse {
  PoolId pool;
  PoolGeometry geometry;
  BlockRun run;
  uint64_t owner_number = 0;

  bool is_allocation() const { return owner_number == 0; }
  auto get_sort_key() const { return std::tuple(pool.inode.number, run.first_block); }
};

struct Scan {
  template <typename... Arguments>
  void report_problem(ProblemKind kind, fmt::format_string<Arguments...> format,
                      Arguments&&... arguments) {
    if (++report.problem_counts[kind] > kMaxProblemsPerKind) return;
    report.problems.push_back({kind, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  CheckReport report;
  absl::flat_hash_map<Address, InodeSummary> inodes;
  std::vector<EntrySummary> entries;
  // A client record is valid only up to its kind.
  absl::flat_hash_map<Address, Reference> state_records;
  // By address: the bitmap words that have a bit set or a unit in use.
  absl::flat_hash_map<Address, BitmapWord> bitmap_words;
  std::vector<PoolUse> pool_uses;
  // The sum of hash_header over all groups.
  uint64_t header_checksum = 0;
};

// Returns false if the units are invalid or already in use.
bool mark_used(Volume& volume, Scan& scan, Table table, Address address, size_t count,
               InodeId owner);
// Covers only the bitmaps.
uint64_t hash_header(Address group, ByteView header);

// Adds the bitmaps and inodes of `groups`, and everything that those inodes point to.
Task<> scan_groups(Volume& volume, std::span<const Address> groups, Scan& scan);
// Compares the state records of a complete scan with its inodes.
void check_references(Scan& scan, const Superblock& superblock);

Task<> scan_xattrs(Volume& volume, const std::vector<XattrOwner>& inodes, Scan& scan);
Task<> scan_extent_trees(Volume& volume, std::vector<ScannedExternalFile>& files, Scan& scan);
void add_allocation(Scan& scan, const AllocationRecord& record);
// Compares the bitmaps of all pools with the extents and allocations of a complete scan.
Task<> check_pools(Volume& volume, Scan& scan);

}  // namespace minitx::fs
