# JY2: a withheld result that was durable waited for another node's disk

**Found by** an independent model-run test of the fix of [CX5](CX5.md), before its release.

**How it showed.** Its callback got `kOutcomeUnknown` after the whole timeout.

**Cause.** Withheld results were released in the order of the session's early results.

**Fix.** Each waits for its own dependencies.

**Cost.** None.

**Test.** `ClientStateTest.WithheldResultWaitsOnlyForItsOwnNodeAndIsNoUnknownOutcome`.
