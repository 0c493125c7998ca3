#include "coordinator/loss_checks.h"

#include <algorithm>

#include "base/errors.h"
#include "base/safety_rules.h"
#include "protocol/data_loss.h"

namespace minitx {

// A failure entry precedes the Welcome of its primary, so no prepare reaches an old disk that this
// client can expose (S14).
Status check_data_loss(const Transaction& transaction, const DurabilityTable& durability) {
  for (const auto& [node_id, lsn] : durability.get_data_losses()) {
    const auto shares = transaction.plan.get_shares();
    if (std::ranges::find(shares, node_id, &TransactionPlan::Share::node_id) != shares.end()) {
      if (has_unaccepted_reuse(durability.get_failure_log(), node_id)) {
        return make_error(StatusCode::kDataLoss,
                          "data loss: node {} has served from two diverged sets of data "
                          "directories; tell the operator, and connect again: reused_ballot={}",
                          node_id, durability.get_failure_log().get_reused_ballot(node_id));
      }
      return make_error(StatusCode::kDataLoss,
                        "data loss: node {} restarted on an old data directory, without durable "
                        "updates that this client has seen; the operator must return its current "
                        "disks, or run `minitx salvage`: persisted_lsn={:#x}",
                        node_id, lsn);
    }
  }
  return {};
}

// No node undoes the dependents of a lost point that is ambiguous.
bool requires_undo(const DependencyVector& vector, const DurabilityTable& durability) {
  return std::ranges::any_of(vector, [&](const Point& point) {
    return durability.get_failure_log().requires_undo(point.node_id, point.lsn);
  });
}

bool may_be_lost(const DependencyVector& vector, const DurabilityTable& durability) {
  return durability.is_lost(vector) || std::ranges::any_of(vector, [&](const Point& point) {
           return durability.get_failure_log().is_ambiguous(point.node_id, point.lsn);
         });
}

Status make_divergence_error(TransactionId transaction_id) {
  return make_error(StatusCode::kOutcomeUnknown,
                    "the minitransaction depends on a node that has served from two diverged sets "
                    "of data directories, and may stay committed on some nodes: transaction_id={}",
                    transaction_id);
}

// A new primary does not have the read locks of the old one (S6).
bool has_failed_participant(const Transaction& transaction, const DurabilityTable& durability) {
  const auto has_failed = [&](const ParticipantToken& participant) {
    return durability.get_failure_log().find_latest_entry(participant.node_id)->ballot >
           get_lsn_ballot(participant.token);
  };
  return transaction.participants.size() > 1 && is_rule_enabled(SafetyRule::kReadFailoverCheck) &&
         std::ranges::any_of(transaction.participants, has_failed);
}

}  // namespace minitx
