// The part of check_file_system that covers client records, holds and locks.
#include "fs/check_scan.h"
#include "fs/lock_ranges.h"

namespace minitx::fs {
namespace {

struct ReferenceCounts {
  uint64_t total_count = 0;
  uint64_t lock_count = 0;
  int64_t execution_count = 0;
};

void check_lock_list(Scan& scan, Address address, const InodeSummary& inode, uint64_t lock_count) {
  std::vector<const Reference*> locks;
  LockIndex index = inode.first_lock;
  for (; index != 0 && locks.size() < lock_count; index = locks.back()->next_lock) {
    const auto record = scan.state_records.find(get_lock_address(get_node_id(address), index));
    if (record == scan.state_records.end()) break;
    const Reference& lock = record->second;
    const auto is_conflict = [&](const Reference* other) {
      return !other->has_same_owner(lock) &&
             are_conflicting(decode_lock(*other), decode_lock(lock));
    };
    if (!lock.is_lock() || lock.inode != address || std::ranges::any_of(locks, is_conflict)) break;
    locks.push_back(&lock);
  }
  if (index == 0 && locks.size() == lock_count) return;
  scan.report_problem(ProblemKind::kInvalidReference,
                      "broken or conflicting lock list: inode_number={} valid_count={} expected={}",
                      address / sizeof(Inode), locks.size(), lock_count);
}

}  // namespace

void check_references(Scan& scan, const Superblock& superblock) {
  CheckReport& report = scan.report;
  absl::flat_hash_map<Address, ReferenceCounts> counts;
  for (const auto& [address, record] : scan.state_records) {
    if (record.kind == StateKind::kClient && record.client.address == address) {
      ++report.client_count;
    } else if ((!record.is_hold() && !record.is_lock()) || !scan.inodes.contains(record.inode)) {
      scan.report_problem(ProblemKind::kInvalidReference,
                          "node_id={} offset={} kind={} inode_number={}", get_node_id(address),
                          get_offset(address), static_cast<int>(record.kind),
                          record.inode / sizeof(Inode));
    } else {
      ++(record.is_lock() ? report.lock_count : report.hold_count);
      ++counts[record.inode].total_count;
      counts[record.inode].lock_count += record.is_lock() ? 1 : 0;
      counts[record.inode].execution_count += get_execution_weight(record.kind);
    }
  }
  for (const auto& [address, inode] : scan.inodes) {
    const ReferenceCounts found = counts.contains(address) ? counts[address] : ReferenceCounts();
    check_lock_list(scan, address, inode, found.lock_count);
    if (inode.execution_count != found.execution_count) {
      scan.report_problem(ProblemKind::kReferenceCountMismatch,
                          "inode_number={} execution_count={} expected={}", address / sizeof(Inode),
                          inode.execution_count, found.execution_count);
    }
    if (inode.reference_count != found.total_count) {
      scan.report_problem(ProblemKind::kReferenceCountMismatch,
                          "inode_number={} reference_count={} expected={}", address / sizeof(Inode),
                          inode.reference_count, found.total_count);
    } else if (superblock.has_version_1_inodes == 0 && (inode.generation & kUnlinkedFlag) != 0 &&
               found.total_count == 0) {
      scan.report_problem(ProblemKind::kOrphan, "inode_number={} has no name and no reference",
                          address / sizeof(Inode));
    }
  }
}

}  // namespace minitx::fs
