# TW1: a slow read of the log ended a stop before its verification

**Found by** an independent model-run test of the fix of [LZ6](LZ6.md), before its release.

**How it showed.** With reads of 1 MiB/s, a sole replica exited with 1 and left its truncated `extents`. `down --timeout 5s` killed it during the read.

**Cause.** The read blocks the event loop. It did not count as progress of the stop, and the replica could not report it.

**Fix.** The read counts as progress. `down` does not kill a sole replica that has begun its stop, which ends by itself after 10 s without progress.

**Cost.** `down` waits without a limit for a sole replica that hangs; `--kill` ends it.

**Test.** `DamageTest.SlowReadOfTheLogSkipsNoVerificationOfTheExtents`, `test_down_lets_a_sole_replica_verify_its_files_beyond_the_timeout`.
