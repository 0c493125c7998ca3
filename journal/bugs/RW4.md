# RW4: an empty start right after a power failure took the vote from the real directory (open)

**Found by** an independent model-run test of the fix of [QZ2](QZ2.md), of which it is a remainder.

**How it showed.** One follower is paused. The other's host loses power, starts at once without its directory, and then with it. Two intact replicas run, but the node commits nothing.

**Cause.** From reading: the dead process is still attached, so `assign_generation` requires no new round, and the paused replica counts as present.

**Still open.** The manager could start a round before a new directory displaces a process.

**Test.** `StartWithoutADiskAfterAPowerFailureNeedsNoPausedReplica` is an expected failure.
