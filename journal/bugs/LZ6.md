# LZ6: a graceful stop discards the only copy if `extents` was replaced by another file (open)

**Found by** an independent model-run test of the fix of [CZ2](CZ2.md).

**How it shows.** After `rm extents && touch extents`, an immediate stop of a sole replica exits with 0, and the node no longer starts. A truncation of a data file ends in the same way.

**Cause.** The check for removed files tests only that this name exists. The scrubber finds the damage within seconds, but a stop does not wait for it.

**Design, not built.** Keep the file open, and test its link count and its size.

**Test.** `DamageTest.GracefulStopRewritesAReplacedExtentFile` expects the failure.
