// The timeouts and retry delays of an attempt.
#pragma once

#include "coordinator/transaction.h"

namespace minitx {

// A participant counts as unresponsive only after this much silence. No attempt starts then, and
// one that blocks a waiter is revoked.
inline constexpr Duration kMinParticipantSilence = 20ms;

// Estimates how long the slowest prepare of an attempt can trail the first. It doubles with each
// attempt, so that a large minitransaction is not forced to abort forever.
Duration get_arrival_timeout(const Transaction& transaction);
// Returns whether the prepares may arrive so far apart that none should take locks before the last
// has arrived. That costs one more round trip.
bool should_defer_prepares(const Transaction& transaction);

// Returns the delay after a participant has aborted the current attempt: zero the first time.
// Repeated aborts mean that too many minitransactions compete for locks, so the delay grows in
// units of the attempt's duration.
Duration draw_abort_backoff(const Transaction& transaction, Scheduler& scheduler);
// Returns the delay after a participant has refused the current attempt.
Duration draw_refusal_backoff(const Transaction& transaction, Scheduler& scheduler);

}  // namespace minitx
