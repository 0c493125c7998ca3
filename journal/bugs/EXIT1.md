# EXIT1: a crash during a burst of costly retries undid an early result older than 200 ms

**Found by** an independent model-run check of the fix of [PASS4](PASS4.md). It is a remainder of [PASS2](PASS2.md).

**How it showed.** With one replica, 500 sessions with reservations retried at once, each with an `allocate` on a full bitmap of 16 MiB. A power loss undid results up to 690 ms old, with a notice.

**Cause.** `bypasses_queue` runs every request that uses a reservation on arrival, and the next log write waits for them.

**Fix.** None. Limiting that bypass to 20 ms per pass, as for large queries, makes the test below pass. It also delays the users of reservations, which nobody has tested, so it is not included.

**Test.** `BurstOfReservedRetriesDelaysALogWriteLittle`, an expected failure.

**Outcome.** Fixed. `bypasses_queue` checks the 20 ms first, for every kind of request. A later user of a reservation is queued like any other request. The test passes, and also expects that every retry commits.
