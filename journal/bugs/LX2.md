# LX2: a failed compare omitted a failed allocation

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** A result showed a word that was written after the bitmap had become full, and listed no failed allocation.

**Cause.** After a failed compare, the bits of open votes counted as clear, although such a vote may already be committed.

**Fix.** Those bits count as taken. If the allocation then fails, the request waits for their holders, like any other shortage.

**Cost.** Such a failure waits for a decision, and times out while that is in doubt.

**Test.** `AllocationTest.FailedCompareWaitsForTheHolderOfTheLastClearBit`.
