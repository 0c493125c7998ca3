#include "simulator/outcome_checker.h"

#include <algorithm>

#include "base/errors.h"
#include "simulator/operation_generator.h"

namespace minitx::simulator {
namespace {

constexpr Duration kRollbackLimit = 200ms;

Status report_operation(std::string_view check_name, const Operation& operation) {
  return make_violation(check_name, describe_operation(operation));
}

ByteView get_receipt(const Layout& layout, const History& history, NodeId node_id, OperationId id) {
  const size_t read_index = node_id * kRegionKindCount + static_cast<size_t>(RegionKind::kReceipts);
  const uint64_t length = layout.get_length({node_id, RegionKind::kReceipts});
  return ByteView(history.get_final_read().result->reads[read_index]).substr(id * length, length);
}

StatusOr<std::vector<std::vector<uint64_t>>> decode_allocations(const Operation& operation,
                                                                ByteView receipt) {
  std::vector<std::vector<uint64_t>> allocations;
  size_t position = kReceiptMarkerBytes;
  for (const Access* access : find_accesses(operation, AccessKind::kAllocate)) {
    std::vector<uint64_t>& bits = allocations.emplace_back();
    for (; bits.size() < access->operand; position += kReceiptResultBytes) {
      const uint64_t value =
          decode_integer(receipt.substr(position, kReceiptResultBytes)) - kReceiptResultBase;
      bits.push_back(value / kReceiptResultScale);
      if (value % kReceiptResultScale != 0 || bits.back() >= access->range.cell_count) {
        return report_operation("wrong_allocation_reference", operation);
      }
    }
  }
  if (operation.is_committed() && allocations != operation.result->allocations) {
    return report_operation("wrong_allocation_reference", operation);
  }
  return allocations;
}

StatusOr<Outcome> read_receipts(const Layout& layout, const History& history,
                                const Operation& operation) {
  size_t applied_count = 0;
  for (const NodeId node_id : operation.receipt_node_ids) {
    const ByteView receipt = get_receipt(layout, history, node_id, operation.id);
    const uint64_t marker = get_receipt_marker(layout, history, node_id, operation.id);
    if (marker > 1) return report_operation("applied_twice", operation);
    if (marker == 0 && receipt.find_first_not_of('\0') != ByteView::npos) {
      return report_operation("partial_commit", operation);
    }
    applied_count += marker;
  }
  if (applied_count == 0) return Outcome{};
  if (applied_count < operation.receipt_node_ids.size()) {
    return report_operation("partial_commit", operation);
  }
  auto allocations = decode_allocations(
      operation, get_receipt(layout, history, operation.result_node_id, operation.id));
  if (!allocations.ok()) return allocations.status();
  return Outcome{true, *std::move(allocations)};
}

// Returns when the speculation limit has certainly ended the acknowledgments that depend on a
// record of `start_time`. No process can count the time in which its own clock stood still.
WorldTime get_speculation_end(const History& history, WorldTime start_time) {
  WorldTime end_time = start_time + kRollbackLimit;
  for (const ClockStop& stop : history.clock_stops) {
    if (stop.end_time > start_time && stop.start_time <= end_time) {
      end_time += stop.end_time - std::max(stop.start_time, start_time);
    }
  }
  return end_time;
}

bool can_undo_acknowledgment(const History& history, const Impairment& impairment,
                             WorldTime result_time) {
  return impairment.has_majority_crashed && result_time >= impairment.start_time - kRollbackLimit &&
         result_time <= get_speculation_end(history, impairment.last_crash_time);
}

// Without a receipt, only a notice shows a loss, and the client may have died before the notice.
bool is_certainly_valid(const History& history, const Operation& operation) {
  if (!operation.is_acknowledged() || operation.notice_time) return false;
  return operation.is_durable ||
         std::none_of(history.impairments.begin(), history.impairments.end(),
                      [&](const Impairment& impairment) {
                        return can_undo_acknowledgment(history, impairment, operation.result_time);
                      });
}

Status check_update(const Operation& operation, const Outcome& outcome) {
  if (outcome.has_survived) {
    if (operation.notice_time) return report_operation("notice_names_survivor", operation);
    if (operation.result && !operation.is_committed()) {
      return report_operation("aborted_but_applied", operation);
    }
  } else if (operation.is_committed() && operation.is_durable) {
    // A session that ends normally waits for durability, so this also finds a missing notice.
    return report_operation("durable_update_lost", operation);
  }
  return {};
}

bool is_undone(const Operation& operation, const Outcome& outcome) {
  return operation.is_acknowledged() &&
         (operation.notice_time ||
          (operation.is_update() && operation.is_committed() && !outcome.has_survived));
}

Status check_session_prefix(const History& history, const std::vector<Outcome>& outcomes,
                            const Operation& undone) {
  for (OperationId id = undone.id + 1; id <= history.operations.size(); ++id) {
    const Operation& later = history.get_operation(id);
    if (later.session_index == undone.session_index && outcomes[id].has_survived &&
        later.submit_event > undone.result_event &&
        later.submit_event < undone.notice_acknowledgment_event) {
      return make_violation("session_prefix",
                            fmt::format("{}\n  survives the undone {}", describe_operation(later),
                                        describe_operation(undone)));
    }
  }
  return {};
}

// One crash loses one log tail. By S11, the acknowledgments that depend on that tail lie within
// kRollbackLimit of each other, so each such group needs a crash of its own.
Status check_rollback_depth(const History& history, std::vector<const Operation*> undone) {
  std::sort(undone.begin(), undone.end(), [](const Operation* left, const Operation* right) {
    return left->result_event < right->result_event;
  });
  std::vector<Impairment> impairments(history.impairments.begin(), history.impairments.end());
  std::stable_sort(impairments.begin(), impairments.end(), [](const auto& left, const auto& right) {
    return left.last_crash_time < right.last_crash_time;
  });
  WorldTime covered_until{0};
  for (const Operation* operation : undone) {
    if (operation->result_time <= covered_until) continue;
    bool has_crash = false;
    const auto cause = std::find_if(impairments.begin(), impairments.end(), [&](const auto& item) {
      if (!can_undo_acknowledgment(history, item, operation->result_time)) return false;
      has_crash = true;
      return item.crash_count > 0;
    });
    if (cause == impairments.end()) {
      return report_operation(has_crash ? "rollback_too_deep" : "rollback_without_crash",
                              *operation);
    }
    --cause->crash_count;
    covered_until = get_speculation_end(history, operation->result_time);
  }
  return {};
}

bool has_committed_shape(const Operation& operation) {
  const TransactionResult& result = *operation.result;
  const auto allocates = find_accesses(operation, AccessKind::kAllocate);
  return result.failed_compares.empty() && result.failed_allocations.empty() &&
         result.reads.size() == find_accesses(operation, AccessKind::kRead).size() &&
         std::equal(allocates.begin(), allocates.end(), result.allocations.begin(),
                    result.allocations.end(), [](const Access* access, const auto& bits) {
                      return bits.size() == access->operand;
                    });
}

bool has_failed_shape(const Operation& operation) {
  const TransactionResult& result = *operation.result;
  const size_t compare_count = find_accesses(operation, AccessKind::kCompare).size();
  const size_t allocate_count = find_accesses(operation, AccessKind::kAllocate).size();
  return result.reads.empty() && result.allocations.empty() &&
         result.failed_compares.size() + result.failed_allocations.size() > 0 &&
         std::all_of(result.failed_compares.begin(), result.failed_compares.end(),
                     [&](const FailedCompare& compare) { return compare.index < compare_count; }) &&
         std::all_of(result.failed_allocations.begin(), result.failed_allocations.end(),
                     [&](uint32_t index) { return index < allocate_count; });
}

}  // namespace

uint64_t get_receipt_marker(const Layout& layout, const History& history, NodeId node_id,
                            OperationId id) {
  return decode_integer(get_receipt(layout, history, node_id, id).substr(0, kReceiptMarkerBytes));
}

Status check_result_shape(const Layout& layout, const Operation& operation) {
  if (!(operation.is_committed() ? has_committed_shape(operation) : has_failed_shape(operation))) {
    return report_operation("malformed_result", operation);
  }
  // check_outcomes then verifies that no durable result is undone or enters a rollback notice.
  if (operation.options.ack == Acknowledgment::kDurable && !operation.result->durable) {
    return report_operation("unrequested_early_result", operation);
  }
  for (const auto& [access, data] : get_shown_bytes(operation)) {
    if (data.size() != layout.get_length(access->range)) {
      return report_operation("malformed_result", operation);
    }
    if (access->kind == AccessKind::kCompare &&
        layout.decode_registers(access->range, data) == access->expected_values) {
      return report_operation("equal_compare_failed", operation);
    }
  }
  return {};
}

StatusOr<std::vector<Outcome>> check_outcomes(const Layout& layout, const History& history) {
  std::vector<Outcome> outcomes = {{.has_survived = true}};
  std::vector<const Operation*> undone;
  for (const Operation& operation : history.operations) {
    auto outcome = read_receipts(layout, history, operation);
    if (!outcome.ok()) return outcome.status();
    if (operation.is_update()) MINITX_RETURN_IF_ERROR(check_update(operation, *outcome));
    if (operation.notice_time && operation.is_durable) {
      return report_operation("durable_result_rolled_back", operation);
    }
    if (!operation.is_update() || (operation.result && !operation.is_committed())) {
      outcome->has_survived = is_certainly_valid(history, operation);
    }
    if (is_undone(operation, *outcome)) undone.push_back(&operation);
    outcomes.push_back(*std::move(outcome));
  }
  for (const Operation* operation : undone) {
    MINITX_RETURN_IF_ERROR(check_session_prefix(history, outcomes, *operation));
  }
  MINITX_RETURN_IF_ERROR(check_rollback_depth(history, std::move(undone)));
  return outcomes;
}

}  // namespace minitx::simulator
