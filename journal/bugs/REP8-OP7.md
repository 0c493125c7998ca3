# REP8, OP7: a forced recovery applied an update that was reported as aborted

**Found by** independent model-run tests of replication and of the operator's commands.

**Symptom.** An isolated primary logged an update, which `get_outcome` reported as aborted after the failover. The other
two disks were lost. After `force-recovery`, the update was visible.

**Cause.** The forced election promoted the survivor with its whole log, including the records that a failure entry
declares lost.

**Fix.** Once the loss acceptance is stored, the manager has the best replica truncate its last data records if an entry has lost them,
and ranks the logs again. An entry does not count if it has lost a record that [may have been persisted](TERM1.md), or if
it belongs to a [diverged history](FORCE3.md). The command is refused if the checkpoint depends on the lost records.

**What no fix can decide.** If every server's copy of that failure entry is lost or absent too, the survivor's log equals that of a primary whose
update was acknowledged as durable. The update then still commits.
In that other run the followers receive the update, and then the same servers fail, before any failover. Since [LOCK1](LOCK1.md), the command needs the other nodes, which have the entry too.
It does not wait for the node's own absent replica or an absent manager, because giving up an absent host is its purpose.

**Cost.** One reload of the copy per truncation; not measured.

**Tests.** `DeposedPrimaryTest.ForcedRecoveryDoesNotApplyAnAbortedUpdate`, `ForcedRecoveryTest.EntryOfAnOldDiskTruncatesNoDurableUpdate`, and for
the remainder the expected failure `AbortOutlastsEveryCopyOfItsFailureEntry`.

**Outcome.** Forced recovery is [deleted](../restart-rule.md). Managers that have lost their state accept no survivor (`EmptyReplicasDoNotReviveADeposedPrimary`), and no log from before the latest failure entry is promoted.
