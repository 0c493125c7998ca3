// Builds the markers that `force-recovery` of releases up to 0.4.0 stored in the failure log.
#pragma once

#include "protocol/failure_log.h"

namespace minitx {

inline FailureEntry make_loss_acceptance(NodeId node_id, Ballot ballot,
                                         AcceptanceScope scope = AcceptanceScope::kRevocations,
                                         Ballot first_unknown_ballot = 0) {
  return {.node_id = kMarkerNodeId,
          .ballot = ballot,
          .end_lsn = node_id,
          .primary_address = std::string(kAcceptanceLabels[static_cast<size_t>(scope)]),
          .term_id = first_unknown_ballot};
}

}  // namespace minitx
