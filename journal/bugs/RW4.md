# RW4: an empty start right after a power failure took the vote from the real directory

**Found by** an independent model-run test of the fix of [QZ2](QZ2.md), of which it is a remainder.

**How it showed.** One follower is paused. The other's host loses power, starts at once without its directory, and then with it. Two intact replicas run, but the node commits nothing.

**Cause.** The dead process was still attached, so `assign_generation` required no new round, and the paused replica counted as present.

**Fix.** The first registration of a process that would displace another starts a round. It gets its generation at a later registration, once the other replicas have returned that round. `rebuild.pml` allows any delay of a generation, so this is one of its schedules.

**Cost.** One more registration in that case. In simulation, the replica voted after 85 ms, and after 98 ms before the fix.

**Tests.** `StartWithoutADiskAfterAPowerFailureNeedsNoPausedReplica`; `NewDirectoryAfterAPowerFailureWaitsForNoSessionTimeout` bounds the cost.
`DeadProcessDoesNotSupersedeItsSuccessor` now replays its registration twice, because the first no longer needs the rule that it tests.
