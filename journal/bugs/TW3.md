# TW3: a sole replica on a full disk exits without verifying its files (open)

**Found by** an independent model-run test of the fixes of [LZ6](LZ6.md) and [OW3](OW3.md).

**How it shows.** With an unsynced update on a full disk and a damaged log, the replica exits 10 s after SIGTERM, and `down` exits with 0.

**Cause.** The verification starts only once the log is synced.

**Design, not built.** Verify before that wait, so that the damage is known and the replica waits as in OW3.

**Test.** None yet.
