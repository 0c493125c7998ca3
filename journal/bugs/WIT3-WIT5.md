# WIT3, WIT5: a sole replica missed files that were moved, or removed during a repair

**Found by** an independent model-run test of the fixes for old disks and removed files.

**How it showed.** It acknowledged durable updates, and then could not restart.

**Cause.** The fix of [CORE3](CORE3.md) tested only the link count of the metadata and the manifest, and tested nothing while a repair ran.

**Fix.** It also looks up their names, and checks all files when a checkpoint ends.

**Cost.** Four more lookups per check; not measured.

**Test.** `DamageTest.SoleReplicaRewritesMovedFilesBeforeItAcknowledgesAnUpdate` and `DamageTest.SoleReplicaNoticesARemovalDuringARepair`.
