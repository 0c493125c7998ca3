#include "protocol/data_loss.h"

namespace minitx {

FailureEntry make_loss_acceptance(NodeId node_id, Ballot ballot, AcceptanceScope scope,
                                  Ballot first_unknown_ballot) {
  return {.node_id = kMarkerNodeId,
          .ballot = ballot,
          .end_lsn = node_id,
          .primary_address = std::string(kAcceptanceLabels[static_cast<size_t>(scope)]),
          .term_id = first_unknown_ballot};
}

bool is_loss_accepted(const FailureLog& failure_log, NodeId node_id, Lsn lsn) {
  return failure_log.get_accepted_ballot(node_id) > get_lsn_ballot(lsn);
}

bool may_have_lost_attempt(const FailureLog& failure_log, NodeId node_id, Lsn lsn) {
  if (!is_loss_accepted(failure_log, node_id, lsn)) return false;
  const FailureEntry* entry = failure_log.find_latest_entry(node_id);
  return entry != nullptr && entry->ballot > get_lsn_ballot(lsn);
}

bool has_unaccepted_reuse(const FailureLog& failure_log, NodeId node_id) {
  const Ballot ballot = failure_log.get_reused_ballot(node_id);
  return ballot != 0 && ballot >= failure_log.get_accepted_ballot(node_id);
}

bool is_data_loss(const FailureLog& failure_log, NodeId node_id, Lsn persisted_lsn) {
  return get_lsn_index(persisted_lsn) != 0 &&
         (failure_log.is_lost(node_id, persisted_lsn) ||
          has_unaccepted_reuse(failure_log, node_id)) &&
         !is_loss_accepted(failure_log, node_id, persisted_lsn);
}

}  // namespace minitx
