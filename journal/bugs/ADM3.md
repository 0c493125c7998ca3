# ADM3: damage at the end of a sole replica's log silently dropped a durable update

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After a power loss, the last 8 KiB of the log were zeroed. The node served the value before its last durable write. `inspect` also called a log intact that had lost half of its frames.

**Cause.** The frame that [confirmed](KB13.md) the last one was the next block of the same file, so one fault removed both. Nothing outside the log recorded its size.

**Fix.** A sole replica's second sync goes to the file `log.confirmation`, which holds the synced size of the newest segment. Every replica also stores that size in its metadata every 5 s. A start and `inspect` report a log that ends before either.

One case cannot be detected: the log's tail and `log.confirmation` are both lost or reverted, within those 5 s and before a manager has stored the LSN. The remaining files then equal those of a power loss before the update, or of harmless damage to `log.confirmation` alone, and both must start.

**Cost.** A durable update of a sole replica still waits for two syncs. Under load the second no longer carries the next records, so the disk gets up to twice as many syncs; not measured on a real disk. The simulated `SlowDiskTest` with 40 ms syncs rose from 0.36 to 0.48 commits per sync.

**Test.** `DamageTest.SoleReplicaReportsTheTruncationOfItsLastDurableUpdate`, `InspectionReportsATruncationBelowTheStoredPersistedLsn`, `SoleReplicaStartsWithADamagedConfirmation`.

## Damage to the confirmation too

**Found by** an independent model-run test of suspected losses. One flipped bit in the last frame and one in `log.confirmation` made a sole replica start without its last durable update, and `inspect` called it intact.

**Cause.** A start ignored a damaged confirmation, and then took the invalid frame for a torn tail.

**Fix.** The file has two copies in different sectors, written together. No crash damages a copy, so if both are damaged, an invalid frame at the end of the log is reported. `inspect` names a damaged copy.

**Cost.** No further write. With both copies damaged, an intact log in a recycled segment can be reported as damaged.

**Test.** `ConfirmationDamageTest`.
