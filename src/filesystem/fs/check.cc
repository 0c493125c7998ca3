#include "minitx/fs/check.h"

#include <algorithm>

#include "fs/bulk_read.h"
#include "fs/check_scan.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

constexpr size_t kGroupsPerScan = 8;
constexpr size_t kMaxRunningScanCount = 16;

// What the entries say about one inode.
struct NameCounts {
  uint32_t name_count = 0;
  uint32_t subdirectory_count = 0;
  // A directory that names the inode.
  Address directory = 0;
  // The start of the first ancestor walk that reached the inode.
  Address walk_start = 0;
  bool is_root = false;
};
using NameCountMap = absl::flat_hash_map<Address, NameCounts>;

NameCountMap count_names(Scan& scan) {
  NameCountMap name_counts;
  name_counts.reserve(scan.inodes.size());
  for (const EntrySummary& entry : scan.entries) {
    const auto target = scan.inodes.find(get_inode_address(entry.target));
    if (target == scan.inodes.end() || target->second.generation != entry.target.generation) {
      scan.report_problem(
          ProblemKind::kDanglingEntry, "directory_number={} names inode_number={} generation={:#x}",
          entry.directory / sizeof(Inode), entry.target.number, entry.target.generation);
      continue;
    }
    NameCounts& target_counts = name_counts[target->first];
    ++target_counts.name_count;
    target_counts.directory = entry.directory;
    if (entry.target.get_type() == S_IFDIR) ++name_counts[entry.directory].subdirectory_count;
  }
  return name_counts;
}

void check_inode(Scan& scan, Address address, const InodeSummary& inode, const NameCounts& found) {
  const InodeId id = make_inode_id(address, inode.generation);
  uint64_t expected_link_count = found.name_count;
  if ((inode.generation & kUnlinkedFlag) != 0) {
    scan.report.unlinked_inodes.push_back(id);
  } else if (found.name_count == 0) {
    return scan.report_problem(ProblemKind::kOrphan, "inode_number={} link_count={}", id.number,
                               inode.link_count);
  } else if (id.get_type() == S_IFDIR) {
    ++scan.report.directory_count;
    expected_link_count = 2 + found.subdirectory_count;
    if (found.name_count > 1 || found.directory != inode.parent) {
      scan.report_problem(ProblemKind::kParentMismatch,
                          "directory_number={} parent_number={} expected={} name_count={}",
                          id.number, inode.parent / sizeof(Inode), found.directory / sizeof(Inode),
                          found.name_count);
    }
  }
  if (inode.link_count != expected_link_count) {
    scan.report_problem(ProblemKind::kLinkCountMismatch,
                        "inode_number={} link_count={} expected={}", id.number, inode.link_count,
                        expected_link_count);
  }
}

// Follows the naming directories upward from `start`, until a root, an orphan or a visited one.
void check_ancestors(Scan& scan, Address start, NameCountMap& name_counts) {
  for (auto current = name_counts.find(start);
       current != name_counts.end() && !current->second.is_root;
       current = name_counts.find(current->second.directory)) {
    if (current->second.walk_start == start) {
      scan.report_problem(ProblemKind::kCycle, "directory_number={} is its own ancestor",
                          current->first / sizeof(Inode));
    }
    if (current->second.walk_start != 0) return;
    current->second.walk_start = start;
  }
}

// Counts the superblock as the name of `root_id`, and ends each walk of the ancestors there.
void add_root(Scan& scan, InodeId root_id, NameCountMap& name_counts) {
  const Address root = get_inode_address(root_id);
  if (!scan.inodes.contains(root) || scan.inodes[root].generation != root_id.generation) {
    scan.report_problem(ProblemKind::kDanglingEntry, "the superblock names inode_number={}",
                        root_id.number);
  }
  NameCounts& counts = name_counts[root];
  ++counts.name_count;
  counts.directory = root;
  counts.is_root = true;
}

void check_tree(Scan& scan, InodeId root_id, InodeId pool_directory) {
  scan.report.inode_count = scan.inodes.size();
  scan.report.entry_count = scan.entries.size();
  NameCountMap name_counts = count_names(scan);
  add_root(scan, root_id, name_counts);
  if (pool_directory != InodeId()) add_root(scan, pool_directory, name_counts);
  for (const auto& [address, inode] : scan.inodes) {
    check_inode(scan, address, inode, name_counts[address]);
    if (make_inode_id(address, inode.generation).get_type() == S_IFDIR) {
      check_ancestors(scan, address, name_counts);
    }
  }
}

void check_bitmaps(Scan& scan, const Geometry& geometry) {
  for (const auto& [word_address, word] : scan.bitmap_words) {
    const TableLayout& layout = geometry[word.table];
    for (uint64_t mask = word.marked_mask ^ word.used_mask; mask != 0; mask &= mask - 1) {
      const Address address = layout.get_unit_address({word_address, mask});
      const bool is_marked = (word.marked_mask & mask & -mask) != 0;
      scan.report_problem(is_marked ? ProblemKind::kLeakedSpace : ProblemKind::kUnmarkedSpace,
                          "{} at node_id={} offset={}", layout.name, get_node_id(address),
                          get_offset(address));
    }
  }
}

Task<> add_header_checksums(Channel& channel, std::span<const Address> groups, uint64_t& checksum) {
  const std::vector<Bytes> headers = co_await read_group_headers(channel, groups);
  for (size_t index = 0; index < groups.size(); ++index) {
    checksum += hash_header(groups[index], headers[index]);
  }
  co_return kDone;
}

// Runs `visit` on slices of `groups`, several nodes at a time.
Task<> visit_groups(std::vector<Address> groups,
                    const std::function<Task<>(std::span<const Address>)>& visit) {
  const auto get_order = [](Address group) {
    return std::pair((get_offset(group) / kGroupBytes - 1) / kGroupsPerScan, group);
  };
  std::sort(groups.begin(), groups.end(),
            [&](Address left, Address right) { return get_order(left) < get_order(right); });
  const std::function<Task<>(size_t)> make_task = [&](size_t index) {
    const auto remainder = std::span(groups).subspan(index * kGroupsPerScan);
    return visit(remainder.first(std::min(kGroupsPerScan, remainder.size())));
  };
  co_return co_await run_in_parallel(divide_up(groups.size(), kGroupsPerScan), kMaxRunningScanCount,
                                     make_task);
}

}  // namespace

std::string_view get_problem_name(ProblemKind kind) {
  constexpr std::array<std::string_view, static_cast<size_t>(ProblemKind::kInvalidXattr) + 1>
      kNames = {"invalid_inode",
                "invalid_pointer",
                "invalid_entry",
                "dangling_entry",
                "link_count_mismatch",
                "entry_count_mismatch",
                "block_count_mismatch",
                "parent_mismatch",
                "orphan",
                "cycle",
                "leaked_space",
                "unmarked_space",
                "shared_space",
                "invalid_reference",
                "reference_count_mismatch",
                "invalid_extent",
                "invalid_pool",
                "invalid_xattr"};
  return kNames[static_cast<size_t>(kind)];
}

Task<CheckReport> check_file_system(FileSystem& file_system, CheckProgressCallback on_progress) {
  Volume& volume = file_system.get_volume();
  const auto resume_sweeper = volume.state.pause_sweeper();
  const Superblock superblock = co_await read_superblock(volume.durable_channel);
  volume.channel.refresh_membership();
  co_await volume.groups.load();
  const std::vector<Address> groups = volume.groups.list_groups();
  Scan scan;
  uint64_t started_group_count = 0;
  const std::function<Task<>(std::span<const Address>)> scan_slice = [&](auto slice) {
    if (on_progress) on_progress(started_group_count * kGroupBytes, groups.size() * kGroupBytes);
    started_group_count += slice.size();
    return scan_groups(volume, slice, scan);
  };
  co_await visit_groups(groups, scan_slice);
  check_tree(scan, volume.root, superblock.pool_directory);
  co_await check_pools(volume, scan);
  check_references(scan, superblock);
  check_bitmaps(scan, volume.geometry);
  std::stable_sort(
      scan.report.problems.begin(), scan.report.problems.end(),
      [](const Problem& left, const Problem& right) { return left.kind < right.kind; });

  if (!scan.report.is_consistent()) {
    uint64_t checksum = 0;
    const std::function<Task<>(std::span<const Address>)> hash_slice = [&](auto slice) {
      return add_header_checksums(volume.channel, slice, checksum);
    };
    co_await visit_groups(groups, hash_slice);
    scan.report.was_modified = checksum != scan.header_checksum;
  }
  co_return std::move(scan.report);
}

}  // namespace minitx::fs
