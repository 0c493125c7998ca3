# LOG3: a sole replica that is upgraded on a full disk serves no reads

**Found by** an independent model-run test of the fix of [ADM3](ADM3.md).

**How it showed.** Without one free block at its first start, the node did not serve. Release 0.3.0 serves reads from the same state.

**Cause.** The first record of a ballot is persisted only once `log.confirmation` is written, and an older directory lacks that file.

**Fix.** While that file's write waits for space, the replica stores the same synced end in its metadata, which it overwrites in place.
An independent model-run test of that fix found that the start also needs a free segment, and that the migration of [ST7](ST7.md) left out the zero-filled one (PROOF1).
It now renames such a file too.

**Cost.** Until then a confirmation syncs two files instead of one. Not measured.

**Test.** `DamageTest.SoleReplicaWithoutAConfirmationServesReadsOnAFullDisk` and `test_killed_cluster_recovers_every_byte`.
