// Builds the prepares of an attempt, and starts those that their participants have deferred.
#pragma once

#include "coordinator/transaction.h"
#include "protocol/node_links.h"

namespace minitx {

// Sets the fields that are equal for all participants of the attempt that starts now.
void fill_shared_fields(const Transaction& transaction, Prepare& prepare);
// Call after a kReceived or a vote of the participant at `sender_index`.
void run_deferred_prepares(Transaction& transaction, size_t sender_index, NodeLinks& links,
                           TimePoint now);

}  // namespace minitx
