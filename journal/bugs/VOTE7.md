# VOTE7: `status` gave no remedy for a first start that waits for a bad disk

**Found by** an independent model-run check of the fix of [MEM1](MEM1.md).

**Symptom.** One follower's disk was full at the first start. The node stayed unavailable, and `status` only said to wait.

**Cause.** That wait had the advice of an ordinary election.

**Fix.** Its reason names the remedies.

**Cost.** None.

**Test.** `ElectionLivenessTest.FirstStartNamesTheRemediesForItsBlankReplica`.
