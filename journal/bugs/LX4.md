# LX4: a follower with a frozen disk was never excluded

**Found by** an independent model-run test of leads from a code review, on real processes.

**How it showed.** After 14 s of a frozen disk, a restart of the two other replicas waited.

**Cause.** The follower answered heartbeats, and so counted as voting.

**Fix.** It counts as voting only while its disk is healthy, or it has every persisted record. A new primary inherits the time for which it has lagged, as in [RX8](RX8.md).

**Cost.** None.

**Test.** `ExclusionTest.FollowerWithAFrozenDiskIsExcludedUntilItSyncs`.
