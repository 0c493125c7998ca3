// What the failure log means for a transaction.
#pragma once

#include "coordinator/transaction.h"

namespace minitx {

// Fails with kDataLoss if a participant lacks durable updates that this client has seen.
Status check_data_loss(const Transaction& transaction, const DurabilityTable& durability);
// Returns whether the nodes undo an update that depends on `vector`.
bool requires_undo(const DependencyVector& vector, const DurabilityTable& durability);
// Returns whether `vector` has a point that is lost, or that may belong to either of two diverged
// histories. No watermark then makes it durable, so call this before pruning.
bool may_be_lost(const DependencyVector& vector, const DurabilityTable& durability);
// Returns the error for an update that depends on such a point, and that no node undoes.
Status make_divergence_error(TransactionId transaction_id);
// Returns whether one of several participants has had a failover since its prepare was sent.
bool has_failed_participant(const Transaction& transaction, const DurabilityTable& durability);

}  // namespace minitx
