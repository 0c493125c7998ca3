# UNDO1: the time of a rollback was quadratic in its depth

**Found by** a model-written test of a [lead](../leads.md). It was not run on real processes.

**How it showed.** Removing the outcomes of 50,000 two-node commits took 2.3 s of CPU time. A primary does that without sending heartbeats. No outcome was wrong.

**Cause.** `remove_outcome` scanned all pending votes of each participant.

**Fix.** The scan starts at the vote's LSN. A rollback removes the latest commits first, so few votes follow. The whole test now takes 70 ms.

**Cost.** None.

**Test.** `OutcomeTableTest.DeepRollbackHasLinearCost`.
