# WIT1: one replica with a slow link blocked every restart for ever

**Found by** an independent model-run test of the fixes for old disks and removed files.

**How it showed.** With 400 ms queued on one host's link, a crashed node on another host stayed down, and after a power failure all nodes did.

**Cause.** A regression of [KB7b](KB7b-REC7.md). The wait needed one poll that every node answered within 300 ms.

**Fix.** Each witness counts once it has answered any poll since the wait began, however late.

**Cost.** None.

**Test.** `OldDiskTest.AnswerAfterThePollTimeoutEndsTheWait`.
