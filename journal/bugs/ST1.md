# ST1: one flipped bit made a primary discard its intact image, and replicas erased their copy before they had another

**Found by** an independent model-run test of the storage engine. A test of replication found the erased copy too (REP17).

**How it showed.**

- A backup read a damaged extent of a sole replica that had every byte in memory. The replica exited and never started again.
- A catch-up read it on a primary. The node then needed a forced recovery.
- With one flipped bit on each of two replicas, the restart of the third ended all three copies, and a forced recovery served zeros.

**Cause.** Only the scrubber repaired a chunk from memory; any other reader dropped the whole copy. A follower erased its directory when a copy
began, or, if the directory was damaged, as soon as a primary connected. An erased directory still counted as intact.

**Fix.** No copy is discarded before its replacement is durable, and damage is repaired from memory first.

- Damage that an export finds starts a full pass of the scrubber, and exports wait for the repair. The scrubber opens `extents` by name, so a removed
  file is rewritten too. Damage in the log starts a new segment and a checkpoint.
- An import goes to the free space of `extents` and to a log with a new id. The manifest is replaced only when that log is synced up to the consistent LSN or,
  in place of damaged data, up to the primary's last record. A crash or a disconnection before that returns to the old data.
- A directory without valid metadata is renamed, not erased. Only one without a valid manifest, which nothing can interpret, or an incomplete copy is erased first.
- A checkpoint normally waits until a majority has persisted its records. If the missing part of that majority is the follower that waits for the repair,
  the two would wait for each other. That checkpoint completes at once, and the manifest (format version 3) records how much of it is persisted.

**Rejected.** Repairing only the chunk that the export has read: a fault that damages many chunks would restart the copy once for each.

**Defects of the first version,** both from an independent model-run review. The full pass counted its chunks, and skipped some if the manifest grew meanwhile.
A second renaming replaced the files of the first.

**Cost.** A copy needs disk space for a second checkpoint, and `extents` does not shrink afterwards. After damage, catch-ups and backups wait for one read of
the whole checkpoint. A copy that is interrupted between its last piece and its consistent LSN starts again. None of these was measured.

**Tests.** `DamageTest`, and `test_backup_repairs_the_checkpoint_of_a_sole_replica`.
