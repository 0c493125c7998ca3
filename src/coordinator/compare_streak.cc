#include "coordinator/compare_streak.h"

#include <xxhash.h>

#include <algorithm>

#include "protocol/backoff.h"

namespace minitx {
namespace {

// A reservation for a slower session would idle the range for too long.
constexpr Duration kMaxThinkTime = 25ms;
constexpr Duration kInitialReservation = 5ms;
constexpr Duration kMaxReservation = 50ms;
constexpr size_t kMaxFailedRangeCount = 8;
// After this many failures a turn covers all compares on its node, since they may fail alternately.
constexpr uint32_t kWideTurnFailureCount = 5;

uint64_t hash_expected(const Minitransaction& transaction, const Minitransaction::Item& item) {
  const ByteView expected = transaction.get_data(item);
  return XXH3_64bits(expected.data(), expected.size());
}

}  // namespace

bool CompareStreak::has_new_expectation(const Minitransaction& transaction) const {
  for (const Minitransaction::Item& item : transaction.get_items()) {
    for (const FailedRange& range : failed_ranges_) {
      if (item.kind == ItemKind::kCompare && item.node_id == range.node_id &&
          item.offset == range.offset && hash_expected(transaction, item) != range.expected_hash) {
        return true;
      }
    }
  }
  return false;
}

CompareStreak::Retry CompareStreak::classify_transaction(const TransactionPlan& plan, TimePoint now,
                                                         Duration wall_time) const {
  const Duration think_time = now - result_time_;
  if (failed_ranges_.empty() || think_time > kMaxThinkTime ||
      (failure_count_ == 0 && !plan.is_update()) || !has_new_expectation(plan.get_transaction())) {
    return {.start_time = wall_time};
  }
  Retry retry{.is_retry = true,
              .has_turn = contention_ == Contention::kReserved && plan.is_update()};
  retry.start_time = failure_count_ == 1 || retry.has_turn ? start_time_ : wall_time;
  const bool holds_locks = plan.is_update() && plan.get_shares().size() > 1;
  retry.reservation_duration =
      double_duration(kInitialReservation, std::max(failure_count_, 1U) - 1, kMaxReservation) +
      2 * think_time;
  retry.needs_turn_request = holds_locks && contention_ == Contention::kQueued;
  return retry;
}

// A turn excludes every other user of its ranges, and the other compares may be on a range that
// thousands of updates share, such as the identity of a directory.
TransactionPlan CompareStreak::create_turn_request(const TransactionPlan& plan) const {
  return plan.select_compares([this](const Minitransaction::Item& item) {
    const auto is_item_range = [&](const FailedRange& range) {
      return range.offset == item.offset;
    };
    return item.node_id == failed_ranges_.front().node_id &&
           (failure_count_ >= kWideTurnFailureCount ||
            std::any_of(failed_ranges_.begin(), failed_ranges_.end(), is_item_range));
  });
}

void CompareStreak::record_result(const Minitransaction& transaction,
                                  const TransactionResult& result, const Retry& retry,
                                  Contention contention, TimePoint now) {
  // Other transactions, such as a read of the range, may come between two tries.
  if (result.failed_compares.empty() && !retry.is_retry) return;
  result_time_ = now;
  if (result.failed_compares.empty()) {
    if (contention_ != Contention::kReserved) failed_ranges_.clear();
    failure_count_ = 0;
    contention_ = Contention::kQueued;
    return;
  }
  failure_count_ = retry.is_retry ? failure_count_ + 1 : 1;
  // A retry that got no turn met other contenders, even if none has a reservation right now.
  contention_ =
      contention == Contention::kNone && retry.is_retry ? Contention::kQueued : contention;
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
