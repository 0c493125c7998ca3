#include "coordinator/compare_streak.h"

#include <xxhash.h>

#include "protocol/backoff.h"

namespace minitx {
namespace {

// A reservation for a slower session would idle the range for too long.
constexpr Duration kMaxThinkTime = 25ms;
constexpr Duration kInitialReservation = 5ms;
constexpr Duration kMaxReservation = 50ms;
constexpr size_t kMaxFailedRangeCount = 8;

uint64_t hash_expected(const Minitransaction& transaction, const Minitransaction::Item& item) {
  const ByteView expected = transaction.get_data(item);
  return XXH3_64bits(expected.data(), expected.size());
}

}  // namespace

CompareStreak::Retry CompareStreak::classify_transaction(const Minitransaction& transaction,
                                                         TimePoint now, Duration wall_time) const {
  const Duration think_time = now - failure_time_;
  if (failed_ranges_.empty() || think_time > kMaxThinkTime) return {{}, wall_time};
  for (const Minitransaction::Item& item : transaction.get_items()) {
    for (const FailedRange& range : failed_ranges_) {
      if (item.kind == ItemKind::kCompare && item.node_id == range.node_id &&
          item.offset == range.offset && hash_expected(transaction, item) != range.expected_hash) {
        return {double_duration(kInitialReservation, failure_count_ - 1, kMaxReservation) +
                    2 * think_time,
                failure_count_ == 1 ? start_time_ : wall_time};
      }
    }
  }
  return {{}, wall_time};
}

void CompareStreak::record_result(const Minitransaction& transaction,
                                  const TransactionResult& result, const Retry& retry,
                                  TimePoint now) {
  const bool is_retry = retry.reservation_duration != Duration::zero();
  if (result.failed_compares.empty()) {
    // Other transactions, such as a read of the range, may come between two tries.
    if (is_retry) failed_ranges_.clear();
    return;
  }
  failure_count_ = is_retry ? failure_count_ + 1 : 1;
  failure_time_ = now;
  start_time_ = retry.start_time;
  failed_ranges_.clear();
  auto failed = result.failed_compares.begin();
  uint32_t compare_index = 0;
  for (const Minitransaction::Item& item : transaction.get_items()) {
    if (item.kind != ItemKind::kCompare || compare_index++ != failed->index) continue;
    failed_ranges_.push_back({item.node_id, item.offset, hash_expected(transaction, item)});
    if (++failed == result.failed_compares.end() || failed_ranges_.size() == kMaxFailedRangeCount) {
      break;
    }
  }
}

}  // namespace minitx
