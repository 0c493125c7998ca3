// The part of check_file_system that covers client records, holds and locks.
#include <absl/container/flat_hash_map.h>

#include "fs/check_scan.h"
#include "fs/lock_ranges.h"

namespace minitx::fs {
namespace {

// By the address of the record.
using LockMap = absl::flat_hash_map<Address, Reference>;

void check_lock_list(Scan& scan, const InodeSummary& inode, const LockMap& records) {
  std::vector<const Reference*> locks;
  LockIndex index = inode.first_lock;
  for (; index != 0 && locks.size() < records.size(); index = locks.back()->next_lock) {
    const auto record = records.find(get_lock_address(get_node_id(inode.address), index));
    if (record == records.end()) break;
    const Reference& lock = record->second;
    const auto is_conflict = [&](const Reference* other) {
      return !other->has_same_owner(lock) &&
             are_conflicting(decode_lock(*other), decode_lock(lock));
    };
    if (std::ranges::any_of(locks, is_conflict)) break;
    locks.push_back(&lock);
  }
  if (index == 0 && locks.size() == records.size()) return;
  scan.report_problem(ProblemKind::kInvalidReference,
                      "broken or conflicting lock list: inode_number={} valid_count={} expected={}",
                      inode.address / sizeof(Inode), locks.size(), records.size());
}

}  // namespace

void report_invalid_reference(Scan& scan, const StoredReference& record) {
  scan.report_problem(ProblemKind::kInvalidReference,
                      "node_id={} offset={} kind={} inode_number={}", get_node_id(record.address),
                      get_offset(record.address), static_cast<int>(record.reference.kind),
                      record.reference.inode / sizeof(Inode));
}

void check_references(Scan& scan, const InodeSummary& inode, const Superblock& superblock) {
  LockMap locks;
  uint64_t reference_count = 0;
  int64_t execution_count = 0;
  while (const auto record = scan.references.pop_record_if(
             [&](const auto& next) { return next.reference.inode <= inode.address; })) {
    if (record->reference.inode != inode.address) {
      report_invalid_reference(scan, *record);
      continue;
    }
    ++reference_count;
    execution_count += get_execution_weight(record->reference.kind);
    if (record->reference.is_lock()) locks.emplace(record->address, record->reference);
  }
  scan.report.lock_count += locks.size();
  scan.report.hold_count += reference_count - locks.size();
  check_lock_list(scan, inode, locks);
  const uint64_t inode_number = inode.address / sizeof(Inode);
  if (inode.execution_count != execution_count) {
    scan.report_problem(ProblemKind::kReferenceCountMismatch,
                        "inode_number={} execution_count={} expected={}", inode_number,
                        inode.execution_count, execution_count);
  }
  if (inode.reference_count != reference_count) {
    scan.report_problem(ProblemKind::kReferenceCountMismatch,
                        "inode_number={} reference_count={} expected={}", inode_number,
                        inode.reference_count, reference_count);
  } else if (superblock.has_version_1_inodes == 0 && (inode.generation & kUnlinkedFlag) != 0 &&
             reference_count == 0) {
    scan.report_problem(ProblemKind::kOrphan, "inode_number={} has no name and no reference",
                        inode_number);
  }
}

}  // namespace minitx::fs
