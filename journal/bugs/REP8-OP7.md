# REP8, OP7: a forced recovery applies an update that was reported as aborted

**Status.** Open. No fix has been attempted yet.

**Found by** independent model-run tests of replication and of the operator's commands.

**Symptom.** An isolated primary logs an update, which `get_outcome` reports as aborted after the failover. The other
two disks are lost. After `force-recovery`, the update is visible.

**Cause.** The forced election promotes the survivor with its whole log, including the records that a failure entry
declares lost.

**Possible fix, untested.** Truncate lost data records before the logs are ranked. The start record of a ballot without
data must not count, and a checkpoint beyond the truncation point needs a refusal.

**Test.** Expected to fail: `RecoveryKnownBugsTest.ForcedRecoveryDoesNotApplyAnAbortedUpdate`.
