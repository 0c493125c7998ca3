#include "coordinator/reservation_steps.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "protocol/item_validation.h"

namespace minitx {
namespace {

using Item = Minitransaction::Item;

bool has_compare_elsewhere(const Minitransaction& items, NodeId node_id) {
  return std::ranges::any_of(items.get_items(), [&](const Item& item) {
    return item.kind == ItemKind::kCompare && item.node_id != node_id;
  });
}

// `result` has the reads of TransactionPlan::read_compared_ranges.
TransactionResult evaluate_compares(const Minitransaction& items, TransactionResult&& result) {
  TransactionResult outcome;
  uint32_t compare_index = 0;
  for (const Item& item : items.get_items()) {
    if (item.kind != ItemKind::kCompare) continue;
    Bytes& actual = result.reads[compare_index];
    if (!is_compare_satisfied(items.get_data(item), items.get_mask(item), actual)) {
      outcome.failed_compares.push_back({compare_index, std::move(actual)});
    }
    ++compare_index;
  }
  outcome.committed = outcome.failed_compares.empty();
  return outcome;
}

// Returns the indexes, among the items of `kind`, of those on `node_id`.
std::vector<uint32_t> list_kind_indexes(const Minitransaction& items, ItemKind kind,
                                        NodeId node_id) {
  std::vector<uint32_t> indexes;
  uint32_t kind_index = 0;
  for (const Item& item : items.get_items()) {
    if (item.kind != kind) continue;
    if (item.node_id == node_id) indexes.push_back(kind_index);
    ++kind_index;
  }
  return indexes;
}

// A step has no allocate items, but a result lists every failure of a participant. Returns true if
// another attempt must therefore evaluate them. That attempt leaves the reservation alone.
bool start_failure_check(Transaction& transaction) {
  const TransactionPlan& own_plan = *transaction.deferred_plan;
  absl::flat_hash_set<NodeId> allocation_node_ids;
  std::vector<NodeId> compare_node_ids;
  for (const Item& item : own_plan.get_transaction().get_items()) {
    if (item.kind == ItemKind::kAllocate) allocation_node_ids.insert(item.node_id);
    if (item.kind == ItemKind::kCompare) compare_node_ids.push_back(item.node_id);
  }
  for (const FailedCompare& failure : transaction.result.failed_compares) {
    const NodeId node_id = compare_node_ids[failure.index];
    if (!allocation_node_ids.contains(node_id)) continue;
    transaction.plan = own_plan.create_failure_check(failure);
    transaction.reservation.step = ReservationStep::kNone;
    transaction.step_failure = std::make_unique<StepFailure>(
        StepFailure{node_id, transaction.result.failed_compares, transaction.vector});
    return true;
  }
  return false;
}

// Converts the result of TransactionPlan::create_failure_check to that of the step.
void finish_failure_check(Transaction& transaction, StepFailure& step_failure) {
  TransactionResult& result = transaction.result;
  if (!result.status.ok()) return;
  const Minitransaction& items = transaction.deferred_plan->get_transaction();
  const auto compare_indexes = list_kind_indexes(items, ItemKind::kCompare, step_failure.node_id);
  const auto allocate_indexes = list_kind_indexes(items, ItemKind::kAllocate, step_failure.node_id);
  std::erase_if(result.failed_compares, [&](const FailedCompare& failure) {
    return failure.index == compare_indexes.size();
  });
  for (FailedCompare& failure : result.failed_compares)
    failure.index = compare_indexes[failure.index];
  for (uint32_t& index : result.failed_allocations) index = allocate_indexes[index];
  if (!result.failed_allocations.empty()) return;
  result.committed = result.failed_compares.empty();

  // If the check confirms the step's failures, the retry gets those of the other nodes too.
  std::vector<FailedCompare> node_failures = step_failure.failed_compares;
  std::erase_if(node_failures, [&](const FailedCompare& failure) {
    return !std::ranges::binary_search(compare_indexes, failure.index);
  });
  if (std::ranges::equal(node_failures, result.failed_compares,
                         [](const auto& left, const auto& right) {
                           return left.index == right.index && left.actual == right.actual;
                         })) {
    result.failed_compares = std::move(step_failure.failed_compares);
    transaction.vector = std::move(step_failure.vector);
  }
}

// A retry that had a reservation has lost its bytes to an older transaction, to the expiry of that
// reservation, or during a wait for another range. It keeps its start time, so that it is the
// oldest in the end.
bool repeat_request(Transaction& transaction) {
  const ReservationState& reservation = transaction.reservation;
  if (!reservation.has_used_grant || transaction.result.failed_compares.empty() ||
      transaction.is_expiring) {
    return false;
  }
  const NodeAddress failed_address =
      get_item_address(transaction.plan.get_compare(transaction.result.failed_compares[0].index));
  if (!reservation.recent_queue && failed_address != reservation.queue) return false;
  if (transaction.result.failed_compares.size() > 1 ||
      failed_address != reservation.validated_address) {
    transaction.reservation.validated_address.reset();
  }
  request_reservation(transaction, choose_queue(transaction, failed_address));
  return true;
}

}  // namespace

bool is_compared(const Minitransaction& items, const NodeAddress& address) {
  return std::ranges::any_of(items.get_items(), [&](const Item& item) {
    return item.kind == ItemKind::kCompare && item.node_id == address.node_id &&
           item.offset <= address.offset && address.offset < item.offset + item.length;
  });
}

bool modifies_compared_range(const Minitransaction& items) {
  std::vector<const Item*> sorted_items;
  for (const Item& item : items.get_items()) {
    if (!is_read(item.kind)) sorted_items.push_back(&item);
  }
  std::ranges::sort(sorted_items, {}, [](const Item* item) { return get_item_address(*item); });
  NodeAddress compared_end;
  NodeAddress modified_end;
  for (const Item* item : sorted_items) {
    const bool is_compare = item->kind == ItemKind::kCompare;
    if (get_item_address(*item) < (is_compare ? modified_end : compared_end)) return true;
    NodeAddress& end = is_compare ? compared_end : modified_end;
    end = std::max(end, NodeAddress{item->node_id, item->offset + item->length});
  }
  return false;
}

NodeAddress choose_queue(const Transaction& transaction, const NodeAddress& address) {
  const std::optional<NodeAddress>& queue = transaction.reservation.recent_queue;
  return queue && *queue < address && is_compared(transaction.plan.get_transaction(), *queue)
             ? *queue
             : address;
}

void request_reservation(Transaction& transaction, const NodeAddress& queue) {
  ReservationState& reservation = transaction.reservation;
  reservation.queue = queue;
  reservation.has_current_bytes = false;
  const Minitransaction& items = transaction.plan.get_transaction();
  // Updates that do not compare the range need no reservation, and may commute with each other.
  const bool reserves_range = is_compared(items, queue);
  if (reserves_range) reservation.has_used_grant = false;
  const bool is_distributed = transaction.plan.get_shares().size() > 1;
  reservation.step = !reserves_range  ? ReservationStep::kWait
                     : is_distributed ? ReservationStep::kAcquire
                                      : ReservationStep::kAcquireAndUse;
  if (!is_distributed) return;
  TransactionPlan request = reserves_range && !has_compare_elsewhere(items, queue.node_id)
                                ? transaction.plan.select_compares()
                                : TransactionPlan::create_empty_plan(queue.node_id);
  transaction.deferred_plan =
      std::make_unique<TransactionPlan>(std::exchange(transaction.plan, std::move(request)));
}

void request_compare_check(Transaction& transaction, NodeId node_id) {
  TransactionPlan& plan = transaction.plan;
  if (!plan.is_update() || plan.get_shares().size() == 1 ||
      has_compare_elsewhere(plan.get_transaction(), node_id)) {
    return;
  }
  transaction.reservation.is_checking_compares = true;
  transaction.deferred_plan =
      std::make_unique<TransactionPlan>(std::exchange(plan, plan.select_compares()));
}

bool advance_reservation(Transaction& transaction) {
  if (!transaction.deferred_plan) return repeat_request(transaction);
  ReservationState& reservation = transaction.reservation;
  TransactionResult& result = transaction.result;
  if (result.committed && reservation.step == ReservationStep::kExtend) {
    result = evaluate_compares(transaction.deferred_plan->get_transaction(), std::move(result));
  } else if (result.committed && reservation.step == ReservationStep::kAcquire &&
             transaction.plan.get_transaction().get_items().empty()) {
    reservation.step = ReservationStep::kExtend;
    transaction.plan = transaction.deferred_plan->read_compared_ranges();
    return true;
  }
  if (const auto step_failure = std::exchange(transaction.step_failure, nullptr)) {
    finish_failure_check(transaction, *step_failure);
  } else if (!result.failed_compares.empty() && start_failure_check(transaction)) {
    return true;
  }
  transaction.plan = std::move(*std::exchange(transaction.deferred_plan, nullptr));
  // A compare that failed in a step is a valid result of the whole transaction.
  if (std::exchange(reservation.is_checking_compares, false)) return result.committed;
  reservation.is_granted = !result.committed;
  reservation.step = ReservationStep::kUse;
  return result.committed;
}

bool holds_reservation(const Transaction& transaction) {
  const ReservationState& reservation = transaction.reservation;
  return reservation.is_granted || reservation.step == ReservationStep::kAcquireAndUse;
}

}  // namespace minitx
