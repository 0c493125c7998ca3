# TW3: a sole replica on a full disk exited without verifying its files

**Found by** an independent model-run test of the fixes of [LZ6](LZ6.md) and [OW3](OW3.md).

**How it showed.** With an unsynced update on a full disk and a damaged log, the replica exited 10 s after SIGTERM, and `down` with 0.

**Cause.** The verification started only once the log was synced.

**Fix.** It precedes that wait, so the damage is known, and the replica waits as in OW3.

**Cost.** None.

**Test.** `DamageTest.UnsyncedUpdateOnAFullDiskSkipsNoVerification`.
