#include "protocol/data_loss.h"

namespace minitx {

bool is_loss_accepted(const FailureLog& failure_log, NodeId node_id, Lsn lsn) {
  return failure_log.get_accepted_ballot(node_id) > get_lsn_ballot(lsn) ||
         failure_log.has_implied_acceptance(node_id, lsn);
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
