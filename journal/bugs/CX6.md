# CX6: many pending `get_outcome` calls stopped a client for 20 to 30 s

**Found by** an independent model-run test of the clients.

**How it showed.** 60,000 outcomes became known in one step, under the client's mutex.

**Cause.** Each outcome scanned the list of all waiters.

**Fix.** The waiters are indexed by transaction id. The same run then delays another session by 0.2 s.

**Cost.** None.

**Test.** `ClientStateTest.ManyOutcomeWaitersHaveLinearCost`.
