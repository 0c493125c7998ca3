#include "simulator/salvage_checker.h"

#include <algorithm>

#include "base/errors.h"
#include "simulator/order_checker.h"

namespace minitx::simulator {
namespace {

const AttemptReport* find_attempt(const Layout& layout, const SalvagePlan& plan,
                                  const Operation& operation) {
  const uint64_t offset = layout.get_offset({0, RegionKind::kReceipts, operation.id});
  const auto found = std::ranges::find_if(plan.attempts, [&](const AttemptReport& attempt) {
    return std::ranges::any_of(attempt.ranges, [&](const NodeRange& range) {
      return offset >= range.offset && offset - range.offset < range.length;
    });
  });
  return found != plan.attempts.end() ? &*found : nullptr;
}

// A participant that has dropped a commit looks like one that never voted. It still holds its part,
// so only a node whose vote `attempt` lists may lack the update.
bool is_vote_undecidable(const AttemptReport* attempt, NodeId node_id) {
  return attempt != nullptr && attempt->kind == AttemptDoubt::kUndecided &&
         !attempt->missing_node_ids.empty() &&
         std::ranges::count(attempt->missing_node_ids, node_id) == 0 &&
         std::ranges::count(attempt->ranges, node_id, &NodeRange::node_id) > 0;
}

Status check_update_after_loss(const Layout& layout, const History& history,
                               const SalvagePlan& plan, WorldTime copy_time,
                               const Operation& operation) {
  const auto report_operation = [&](std::string_view check_name) {
    return make_violation(check_name, describe_operation(operation));
  };
  const AttemptReport* attempt = find_attempt(layout, plan, operation);
  bool is_applied = false;
  bool lacks_decidable_part = false;
  bool is_missing_on_complete_node = false;
  for (const NodeId node_id : operation.receipt_node_ids) {
    const uint64_t marker = get_receipt_marker(layout, history, node_id, operation.id);
    if (marker > 1) return report_operation("applied_twice");
    is_applied |= marker == 1;
    lacks_decidable_part |= marker == 0 && !is_vote_undecidable(attempt, node_id);
    is_missing_on_complete_node |= marker == 0 && plan.nodes[node_id].is_complete();
  }
  const bool is_durable = operation.is_committed() && operation.is_durable;
  const bool has_all_sources = std::ranges::none_of(
      plan.nodes, [](const NodePlan& node) { return node.source_address.empty(); });
  if (lacks_decidable_part && is_durable && operation.result->durable &&
      operation.result_time < copy_time && has_all_sources) {
    return report_operation("salvage_lacks_stored_update");
  }
  if (attempt != nullptr) return {};
  if (is_missing_on_complete_node && (is_durable || is_applied)) {
    return report_operation("salvage_omits_missing_update");
  }
  if (is_applied && (operation.notice_time || (operation.result && !operation.is_committed()))) {
    return report_operation("salvage_omits_aborted_update");
  }
  return {};
}

}  // namespace

Status check_salvaged_state(const Layout& layout, const History& history, const SalvagePlan& plan,
                            WorldTime copy_time) {
  if (plan.is_lossless()) {
    MINITX_ASSIGN_OR_RETURN(const std::vector<Outcome> outcomes, check_outcomes(layout, history));
    return check_serial_order(layout, history, outcomes);
  }
  for (const Operation& operation : history.operations) {
    MINITX_RETURN_IF_ERROR(check_update_after_loss(layout, history, plan, copy_time, operation));
  }
  return {};
}

}  // namespace minitx::simulator
