# QZ2: an empty process that never voted took the vote from the real directory (partly open)

**Found by** an independent model-run test of the fix of [QY2](QY2.md), of which it is a regression.

**How it showed.** Beside an excluded replica, another starts once without its disk, and then with it. The node waits for the excluded one.
Likewise, the old replica of a withdrawn replacement does not count again while a third replica's disk stalls, if the new one has registered.

**Cause.** A directory gets its generation when its process registers. The real directory is then no longer the latest, and needs both other replicas.

**Fix.** A new directory is attached without a generation, and gets one only once enough other replicas have answered since its registration, and have synced its address, to confirm it. Until then it supersedes nobody. `rebuild.pml` allows any delay of a generation, so this is one of its schedules.

**Rejected.** Storing whether a generation was ever confirmed. A second leader may have confirmed it.

**Failed attempt.** Counting the attached replicas. A paused one stays attached for seconds (QW2).

**Still open.** If both others answer, but one then does not sync the generation, the real directory needs that replica too. The other cannot know that no leader has confirmed the empty one.

**Cost.** One more round trip and write of the managers before such a replica votes.

**Test.** `ExclusionTest.ReplicaServesAgainAfterAStartWithoutItsDisk` and `SingleConfigurationTest.OldReplicaCountsAgainAfterItsSuccessorHasRegistered`; `StartWithoutADiskNeedsNoReplicaThatHasJustBeenPaused`. `StartWithoutADiskNeedsNoReplicaWithAStalledDisk` is an expected failure.
