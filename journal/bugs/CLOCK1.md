# CLOCK1: the correction of a slow wall clock counts twice in start times (open)

**Found by** an independent model-run review of the fixes of the transaction protocol.

**How it showed.** It has not been shown on real processes.

**Cause.** `StartTimeClock` adds an offset that only grows to the wall clock.

**Fix.** Commit 62cdb8a read the wall clock only once. It was reverted, because `HotWordOverloadTest.LatencyIsNormalLongBeforeTheBacklogExpires` then failed, for a reason that was not found.

**Cost.** None yet.

**Test.** None.
