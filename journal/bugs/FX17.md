# FX17: a write under a lock left a gap map

**Found by** an independent model-run test of the file-system library.

**How it showed.** A file of 106 bytes kept 6 blocks.

**Cause.** A lock counts as a possible mount, but only the release of a hold freed the gap map.

**Fix.** The removal of the last lock does too.

**Cost.** One compare item in that unlock.

**Test.** `LockTest.TheLastUnlockFreesTheGapMap`.
