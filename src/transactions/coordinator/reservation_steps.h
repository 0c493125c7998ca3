// The attempts by which a transaction gets a reservation. docs/protocol.md explains the exchanges.
#pragma once

#include "coordinator/transaction.h"

namespace minitx {

// Returns whether a compare item includes the byte at `address`.
bool is_compared(const Minitransaction& items, const NodeAddress& address);
bool modifies_compared_range(const Minitransaction& items);

// Returns the queue for a conflict at `address`: ReservationState::recent_queue if that is lower
// and the transaction compares it too. Transactions with the same ranges thus meet in one queue.
NodeAddress choose_queue(const Transaction& transaction, const NodeAddress& address);

// Makes the next attempt wait in the queue of `queue`, without locks. A transaction with other
// participants is set aside in `deferred_plan` meanwhile.
void request_reservation(Transaction& transaction, const NodeAddress& queue);

// Makes the next attempt send only the compare items, without a reservation, if they are all on
// `node_id` and the update has other participants. A failure then logs no vote on those.
void request_compare_check(Transaction& transaction, NodeId node_id);

// Call when an attempt has set `transaction.result`. Returns true if that was only a step, and the
// next attempt must start. Otherwise the plan and the result are those of the whole transaction.
bool advance_reservation(Transaction& transaction);

// Returns whether the failed compares of a finished transaction come with a reservation.
bool holds_reservation(const Transaction& transaction);

}  // namespace minitx
