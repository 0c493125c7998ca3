#include "coordinator/compare_retry_tracker.h"

#include <xxhash.h>

#include "coordinator/reservation_steps.h"
#include "protocol/item_validation.h"

namespace minitx {
namespace {

using Item = Minitransaction::Item;

// A reservation for a slower retry would idle the range for too long.
constexpr Duration kMaxRetryDelay = 25ms;
// The state of a range must outlast the commit of the retry.
constexpr Duration kRetentionTime = 250ms;
constexpr size_t kMaxFailedRangeCount = 8;

uint64_t hash_compare(const Item& item, ByteView data) {
  return XXH3_64bits_withSeed(data.data(), data.size(), item.offset * kMaxNodeCount + item.node_id);
}

// A poll repeats its mask too. A search for a clear bit expects zeros under ever new masks.
uint64_t hash_masked_compare(const Minitransaction& items, const Item& item) {
  const ByteView mask = items.get_mask(item);
  return XXH3_64bits_withSeed(mask.data(), mask.size(), hash_compare(item, items.get_data(item)));
}

}  // namespace

CompareRetryTracker::RangeState* CompareRetryTracker::find_range(const Transaction& transaction,
                                                                 const Item& item, TimePoint now) {
  if (item.kind != ItemKind::kCompare) return nullptr;
  const auto found = ranges_.find({item.node_id, item.offset, transaction.plan.is_update()});
  const bool is_recent = found != ranges_.end() && now - found->second.time <= kMaxRetryDelay;
  return is_recent ? &found->second : nullptr;
}

std::optional<NodeAddress> CompareRetryTracker::find_validated_address(
    const Transaction& transaction, TimePoint now) {
  const auto& items = transaction.plan.get_transaction().get_items();
  const Item* failed_item = nullptr;
  for (const Item& item : items) {
    if (find_range(transaction, item, now) == nullptr) continue;
    if (std::exchange(failed_item, &item) != nullptr) return std::nullopt;
  }
  const auto modifies_failed_range = [&](const Item& item) {
    return is_modification(item.kind) && item.node_id == failed_item->node_id &&
           item.offset < failed_item->offset + failed_item->length &&
           failed_item->offset < item.offset + item.length;
  };
  if (failed_item == nullptr || std::ranges::any_of(items, modifies_failed_range)) {
    return std::nullopt;
  }
  return get_item_address(*failed_item);
}

void CompareRetryTracker::classify_transaction(Transaction& transaction,
                                               uint64_t failed_compare_hash, TimePoint now) {
  if (ranges_.empty()) return;
  if (now - sweep_time_ > kRetentionTime) {
    sweep_time_ = now;
    absl::erase_if(ranges_, [&](auto& entry) { return now - entry.second.time > kRetentionTime; });
  }
  const Minitransaction& items = transaction.plan.get_transaction();
  transaction.reservation.validated_address = find_validated_address(transaction, now);
  std::optional<NodeAddress> queue;
  for (const Item& item : items.get_items()) {
    RangeState* range = find_range(transaction, item, now);
    if (range == nullptr) continue;
    const uint64_t expected_hash = hash_compare(item, items.get_data(item));
    const uint64_t masked_hash = hash_masked_compare(items, item);
    const bool is_polling = masked_hash == failed_compare_hash || masked_hash == range->failed_hash;
    if (take_grant(transaction, *range, expected_hash, is_polling, now)) return;
    transaction.reservation.is_retry |= !is_polling;
    // With several participants a reservation costs round trips, so one conflict is not enough.
    if (!range->is_contended && transaction.plan.get_shares().size() > 1) continue;
    // All clients choose the lowest queue, so that transactions with the same ranges share one.
    const NodeAddress address =
        is_compared(items, range->queue) ? range->queue : get_item_address(item);
    queue = std::min(queue.value_or(address), address);
  }
  if (queue && transaction.reservation.is_retry) return request_reservation(transaction, *queue);
  // Any other compare of a contended range will probably fail.
  for (const Item& item : items.get_items()) {
    if (item.kind != ItemKind::kCompare) continue;
    const auto found = ranges_.find({item.node_id, item.offset, true});
    if (found != ranges_.end() && found->second.is_contended)
      return request_compare_check(transaction, item.node_id);
  }
}

// Another session may take the reservation if it knows the bytes. The one that wrote them knows
// them before the failed session does, and would take every reservation.
bool CompareRetryTracker::take_grant(Transaction& transaction, RangeState& range,
                                     uint64_t expected_hash, bool is_polling, TimePoint now) {
  if (!range.grant || now - range.grant->time > kMaxRetryDelay) return false;
  const bool expects_actual = expected_hash == range.grant->actual_hash;
  if (transaction.session_id != range.grant->session_id &&
      (!expects_actual || transaction.session_id == range.committed_session_id)) {
    return false;
  }
  transaction.start_time = range.grant->start_time;
  transaction.reservation = {.step = ReservationStep::kUse,
                             .queue = range.grant->queue,
                             .is_retry = true,
                             .has_current_bytes = expects_actual,
                             .has_used_grant = expects_actual || !is_polling,
                             .validated_address = transaction.reservation.validated_address};
  range.grant.reset();
  return true;
}

void CompareRetryTracker::record_result(const Transaction& transaction,
                                        uint64_t& failed_compare_hash, TimePoint now) {
  if (!transaction.result.failed_compares.empty()) {
    record_failure(transaction, failed_compare_hash, now);
  } else if (transaction.reservation.is_retry) {
    failed_compare_hash = 0;
    record_commit(transaction, now);
  }
}

void CompareRetryTracker::record_failure(const Transaction& transaction,
                                         uint64_t& failed_compare_hash, TimePoint now) {
  const Minitransaction& items = transaction.plan.get_transaction();
  const ReservationState& reservation = transaction.reservation;
  const std::vector<FailedCompare>& failures = transaction.result.failed_compares;
  for (size_t index = 0; index < std::min(failures.size(), kMaxFailedRangeCount); ++index) {
    const Item& item = transaction.plan.get_compare(failures[index].index);
    RangeState& range = ranges_[{item.node_id, item.offset, transaction.plan.is_update()}];
    if (now - range.time > kMaxRetryDelay) range.is_contended = false;
    range.time = now;
    range.failed_start_time = transaction.start_time;
    range.failed_hash = hash_masked_compare(items, item);
    range.is_contended |= reservation.is_retry || reservation.recent_queue.has_value();
    range.queue = choose_queue(transaction, get_item_address(item));
    if (index > 0) continue;
    failed_compare_hash = range.failed_hash;
    if (holds_reservation(transaction)) {
      range.grant = {transaction.start_time, reservation.queue, transaction.session_id,
                     hash_compare(item, failures[index].actual), now};
    }
  }
}

// An update that needed a reservation keeps the ranges that failed contended. Any other success
// ends that, so that the transactions that only compare a range do not keep each other in its
// queue.
void CompareRetryTracker::record_commit(const Transaction& transaction, TimePoint now) {
  const bool is_update = transaction.plan.is_update();
  const bool was_contended = is_update && transaction.reservation.has_current_bytes;
  for (const Item& item : transaction.plan.get_transaction().get_items()) {
    if (item.kind != ItemKind::kCompare) continue;
    const auto found = ranges_.find({item.node_id, item.offset, is_update});
    if (found == ranges_.end()) continue;
    RangeState& range = found->second;
    range.committed_session_id = transaction.session_id;
    if (!was_contended && !range.grant) {
      ranges_.erase(found);
    } else if (range.failed_start_time == transaction.start_time) {
      range.time = now;
    }
  }
}

}  // namespace minitx
