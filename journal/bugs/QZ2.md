# QZ2: an empty process that never voted takes the vote from the real directory (open)

**Found by** an independent model-run test of the fix of [QY2](QY2.md), of which it is a regression.

**How it shows.** Beside an excluded replica, another starts once without its disk, and then with it. The node waits for the excluded one.
Likewise, the old replica of a withdrawn replacement does not count again while a third replica's disk stalls, if the new one has registered.

**Cause.** A directory gets its generation when its process registers. The real directory is then no longer the latest, and needs both other replicas.

**Design, not built.** Store whether a generation was ever confirmed. A second leader may have confirmed it, so that needs the model.

**Test.** `ExclusionTest.ReplicaServesAgainAfterAStartWithoutItsDisk` expects the failure of the first form.
