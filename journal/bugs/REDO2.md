# REDO2: a backup across a forced recovery held parts of single-node minitransactions

**Found by** an independent model-run test of the operator's tools. It is a remainder of [OP22](OP22.md).

**How it showed.** The backup had copied a checkpoint when the node was forced from a disk whose log ended during that checkpoint. `backup` and `restore` succeeded, and about 700 updates were restored in part.

**Cause.** A fuzzy checkpoint needs the records up to its `consistent_lsn`. The copy continued with the new ballot, whose LSNs are larger, and passed the numeric checks.

**Fix.** The copy of the node restarts if the log skips that LSN. `inspect` and `restore` refuse such a backup of an earlier release, and `salvage --from` reports the node as incomplete.

**Cost.** One more copy of that node.

**Test.** `BackupTest.DropsACheckpointWhoseRecordsAnUndetectedRevertHasLost`, `BackupTest.VerificationRefusesALogThatSkipsTheRecordsOfItsCheckpoint`.
