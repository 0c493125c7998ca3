#include "node/serving/request_cost.h"

#include <absl/container/flat_hash_set.h>

#include "node/serving/request.h"
#include "node/state/vote_writes.h"
#include "protocol/item_validation.h"

namespace minitx {
namespace {

constexpr size_t kMinBulkBytes = size_t{16} << 10;
// A page fault takes as long as an update of this many bytes.
constexpr size_t kPageFaultCostBytes = 512;
// An add or maximize item takes at most as long as an update of this many bytes. Overlapping
// integers are not merged, so each search for one scans the others in its bucket.
constexpr size_t kIntegerCostBytes = 512;
constexpr size_t kPageBytes = 4096;
// The size of a write and of its undo item in a commit record, without their data.
constexpr size_t kModificationBytes = 24;
// The size of an entry in the LockTable's index of waiters or holders, with its share of the
// containers.
constexpr size_t kIndexEntryBytes = 128;

// Counts the first page of each item.
size_t get_page_fault_cost(const Prepare& prepare) {
  absl::flat_hash_set<uint64_t> page_indexes;
  for (const PrepareItem& item : prepare.items) page_indexes.insert(item.offset / kPageBytes);
  return page_indexes.size() * kPageFaultCostBytes;
}

}  // namespace

RequestCost compute_request_cost(const Prepare& prepare, size_t encoded_bytes) {
  RequestCost cost;
  size_t bucket_count = 0;
  size_t write_count = 0;
  size_t repeated_bytes = 0;  // The data that a commit record repeats from its vote.
  size_t integer_count = 0;
  bool are_integers_aligned = true;
  for (const PrepareItem& item : prepare.items) {
    bucket_count += 1 + item.length / kBucketBytes;
    if (item.kind == ItemKind::kCompare) {
      cost.reply_bytes += item.length;
    } else if (item.kind == ItemKind::kWrite) {
      ++write_count;
      if (!item.mask.empty() || item.length < kMinOmittedBytes) repeated_bytes += item.length;
    } else if (is_read(item.kind)) {
      cost.read_bytes += item.length;
      cost.has_indirect_read |= item.kind == ItemKind::kIndirectRead;
    } else if (item.kind == ItemKind::kAllocate) {
      cost.allocated_bit_count += item.operand;
    } else {
      ++integer_count;
      are_integers_aligned = are_integers_aligned && item.offset % sizeof(uint64_t) == 0;
    }
  }
  const size_t item_count = prepare.items.size();
  cost.reply_bytes += cost.read_bytes;
  cost.memory_bytes = sizeof(Request) + encoded_bytes +
                      item_count * (sizeof(PrepareItem) + sizeof(Access)) +
                      prepare.confirmation.open_sequences.size() * sizeof(uint64_t) +
                      bucket_count * kIndexEntryBytes +
                      cost.allocated_bit_count * (sizeof(Access) + sizeof(uint64_t)) +
                      (prepare.participants.size() > 1 ? cost.read_bytes : 0);
  cost.is_scattered = item_count >= PagePopulator::kMinPageCount;
  // A record includes the results of the read items.
  const size_t logged_bytes = prepare.is_update ? encoded_bytes + cost.read_bytes : 0;
  cost.is_long_step =
      logged_bytes + (cost.is_scattered ? get_page_fault_cost(prepare) : 0) > kMaxShortStepBytes;
  if (cost.read_bytes > kMaxShortStepBytes) cost.announced_bytes = cost.read_bytes;
  if (!prepare.is_update) return cost;

  cost.is_bulk = encoded_bytes >= kMinBulkBytes;
  const size_t integer_bytes = integer_count * kIntegerCostBytes;
  const size_t modification_bytes = (write_count + cost.allocated_bit_count) * kModificationBytes;
  cost.record_bytes = logged_bytes + modification_bytes + integer_count * kModificationBytes;
  // The undo items are as large as the prepare. A bucket holds only an eighth as many aligned
  // integers as overlapping ones.
  cost.commit_bytes = logged_bytes + modification_bytes + repeated_bytes +
                      (are_integers_aligned ? integer_bytes / sizeof(uint64_t) : integer_bytes);
  if (cost.is_long_step || item_count * kIntegerCostBytes > kMaxShortStepBytes) {
    cost.announced_bytes = logged_bytes + integer_bytes;
  }
  return cost;
}

}  // namespace minitx
