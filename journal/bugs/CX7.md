# CX7: a durable loop that read before each retry starved beside early loops

**Found by** an independent model-run test of the clients.

**How it showed.** Each loop timed out after 5 s and about 240 attempts.

**Cause.** Its reservation expired during the sync. Only a retry that expected the bytes of the failure was queued again, and got a longer reservation.

**Fix.** Any use of the session's reservation is queued again, unless it polls for fixed bytes. The loop now needs 3 or 4 attempts.

**Cost.** The other contenders wait for the slower loop in its turn.

**Test.** `CompareLoopTest.DurableLoopThatReadsBeforeEachRetryGetsCommitsBesideEarlyLoops`.
