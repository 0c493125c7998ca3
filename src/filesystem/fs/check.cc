#include "minitx/fs/check.h"

#include <algorithm>

#include "fs/bulk_read.h"
#include "fs/check_scan.h"
#include "minitx/fs/parallel.h"

namespace minitx::fs {
namespace {

constexpr size_t kGroupsPerScan = 2;
constexpr size_t kMaxRunningScanCount = 8;

// What the entries say about one inode.
struct Names {
  uint64_t count = 0;
  // A directory that names the inode.
  Address directory = 0;
};

void report_dangling_entry(Scan& scan, const EntrySummary& entry) {
  if (entry.directory == 0) {
    return scan.report_problem(ProblemKind::kDanglingEntry, "the superblock names inode_number={}",
                               entry.target.number);
  }
  scan.report_problem(
      ProblemKind::kDanglingEntry, "directory_number={} names inode_number={} generation={:#x}",
      entry.directory / sizeof(Inode), entry.target.number, entry.target.generation);
}

// Consumes the entries that name `inode`, and reports those of lower numbers, which have no inode.
Names count_names(Scan& scan, const InodeSummary& inode) {
  const uint64_t number = inode.address / sizeof(Inode);
  Names names;
  while (const auto entry = scan.entries.pop_record_if(
             [&](const EntrySummary& next) { return next.target.number <= number; })) {
    if (entry->target.number != number || entry->target.generation != inode.generation) {
      report_dangling_entry(scan, *entry);
      continue;
    }
    ++names.count;
    // The root is its own parent.
    names.directory = entry->directory == 0 ? inode.address : entry->directory;
  }
  return names;
}

void check_inode(Scan& scan, const InodeSummary& inode, const Names& names) {
  const InodeId id = make_inode_id(inode.address, inode.generation);
  uint64_t expected_link_count = names.count;
  if ((inode.generation & kUnlinkedFlag) != 0) {
    scan.report.unlinked_inodes.push_back(id);
  } else if (names.count == 0) {
    return scan.report_problem(ProblemKind::kOrphan, "inode_number={} link_count={}", id.number,
                               inode.link_count);
  } else if (id.get_type() == S_IFDIR) {
    ++scan.report.directory_count;
    expected_link_count = uint64_t{2} + inode.subdirectory_count;
    if (names.count > 1 || names.directory != inode.parent) {
      scan.report_problem(ProblemKind::kParentMismatch,
                          "directory_number={} parent_number={} expected={} name_count={}",
                          id.number, inode.parent / sizeof(Inode), names.directory / sizeof(Inode),
                          names.count);
    }
  }
  if (inode.link_count != expected_link_count) {
    scan.report_problem(ProblemKind::kLinkCountMismatch,
                        "inode_number={} link_count={} expected={}", id.number, inode.link_count,
                        expected_link_count);
  }
}

// Joins the inodes with the entries and the references that point to them.
void check_inodes(Scan& scan, InodeId root, const Superblock& superblock) {
  const InodeId pool_directory = superblock.pool_directory;
  scan.report.inode_count = scan.inodes.get_record_count();
  scan.report.entry_count = scan.entries.get_record_count();
  scan.entries.add_record({.target = root});
  if (pool_directory != InodeId()) scan.entries.add_record({.target = pool_directory});
  ExternalSorter<AncestorPath> paths(scan.sort_context);
  while (const auto inode = scan.inodes.pop_record()) {
    const InodeId id = make_inode_id(inode->address, inode->generation);
    const Names names = count_names(scan, *inode);
    check_inode(scan, *inode, names);
    check_references(scan, *inode, superblock);
    if (id.get_type() == S_IFDIR && names.count > 0 && id.number != root.number &&
        id != pool_directory) {
      paths.add_record({inode->address, names.directory, names.directory});
    }
  }
  while (const auto entry = scan.entries.pop_record()) report_dangling_entry(scan, *entry);
  while (const auto record = scan.references.pop_record()) report_invalid_reference(scan, *record);
  check_cycles(scan, std::move(paths));
}

// Consumes the uses of one word.
void check_bitmap_word(Scan& scan, const TableLayout& layout, Address word_address) {
  uint64_t marked_mask = 0;
  uint64_t used_mask = 0;
  while (const auto use = scan.bitmap_uses.pop_record_if(
             [&](const BitmapUse& next) { return next.bits.word_address == word_address; })) {
    if (!use->is_marked && (used_mask & use->bits.mask) != 0) {
      const Address address = layout.get_unit_address(use->bits);
      scan.report_problem(ProblemKind::kSharedSpace,
                          "inode_number={} points to a {} that is in use: node_id={} offset={}",
                          use->owner_number, layout.name, get_node_id(address),
                          get_offset(address));
    }
    (use->is_marked ? marked_mask : used_mask) |= use->bits.mask;
  }
  for (uint64_t mask = marked_mask ^ used_mask; mask != 0; mask &= mask - 1) {
    const Address address = layout.get_unit_address({word_address, mask});
    const bool is_marked = (marked_mask & mask & -mask) != 0;
    scan.report_problem(is_marked ? ProblemKind::kLeakedSpace : ProblemKind::kUnmarkedSpace,
                        "{} at node_id={} offset={}", layout.name, get_node_id(address),
                        get_offset(address));
  }
}

void check_bitmaps(Scan& scan, const Geometry& geometry) {
  while (const BitmapUse* use = scan.bitmap_uses.peek_record()) {
    check_bitmap_word(scan, geometry[use->table], use->bits.word_address);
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

Task<CheckReport> check_file_system(FileSystem& file_system, CheckProgressCallback on_progress,
                                    CheckOptions options) {
  Volume& volume = file_system.get_volume();
  const auto resume_sweeper = volume.state.pause_sweeper();
  const Superblock superblock = co_await read_superblock(volume.durable_channel);
  volume.channel.refresh_membership();
  co_await volume.groups.load();
  const std::vector<Address> groups = volume.groups.list_groups();
  if (options.temporary_directory.empty()) {
    options.temporary_directory = get_default_temporary_directory();
  }
  Scan scan{{options.temporary_directory, options.sort_buffer_bytes}};
  uint64_t started_group_count = 0;
  const std::function<Task<>(std::span<const Address>)> scan_slice = [&](auto slice) {
    if (on_progress) on_progress(started_group_count * kGroupBytes, groups.size() * kGroupBytes);
    started_group_count += slice.size();
    return scan_groups(volume, slice, scan);
  };
  co_await visit_groups(groups, scan_slice);
  check_bitmaps(scan, volume.geometry);
  co_await check_pools(volume, scan);
  check_inodes(scan, volume.root, superblock);
  if (!scan.sort_context.status.ok()) co_return Error{EIO, scan.sort_context.status.message()};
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
