# LZ6: a graceful stop discarded the only copy of a truncated or replaced file

**Found by** an independent model-run test of the fix of [CZ2](CZ2.md).

**How it showed.** After `rm extents && touch extents`, an immediate stop of a sole replica exited with 0, and the node no longer started. A truncation of any data file ended in the same way.

**Cause.** The stop tested only that each name existed. The scrubber finds damage to the extents within seconds, but a stop did not wait for it, and nothing read the other files.

**Fix.** The last step of a stop reads back, by name, what a restart would read: the log, the metadata, the manifest and the membership. A sole replica also verifies all extents. Any damage starts the repair from memory.
A replica with peers verifies its extents only if their file is too short.

**Rejected.** Link counts and sizes miss a file that is overwritten in place, and one that a later write has extended again.

**Cost.** Each stop reads the log after the checkpoint. That of a sole replica also reads the checkpoint: with 1 GiB on an overloaded machine, `down` took 2.7 to 4.6 s in place of 0.2 s.

**Test.** `StopDamageTest.GracefulStopRewritesEachFileOfASoleReplica`, `DamageTest.GracefulStopRewritesTheTruncatedExtentsOfEveryReplica`.
