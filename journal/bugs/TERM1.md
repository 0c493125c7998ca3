# TERM1: a forced recovery from a node's current disks truncated their durable updates

**Found by** an independent model-run test of the fix of [REP8](REP8-OP7.md), which caused it. No release has it.

**How it showed.** A node started on a snapshot. The operator put back the current disks and forced the recovery, and all three replicas dropped 100 durable updates.

**Cause.** The truncation trusted the snapshot's failure entry unless a known persisted LSN contradicted it. A replica stores that LSN only every 5 s. The test of that guard waited 10 s.

**Fix.** An entry also does not count if it has lost a record that a majority of the logs holds or that a client claims, or if it follows a recovery that knew of a loss.

**Cost.** An update that such an entry's primary reported as aborted can commit if the operator later forces the node from the disk that it gave up.

**Test.** `ForcedRecoveryTest.EntryOfAnOldDiskTruncatesNoDurableUpdate`, now without the wait.
