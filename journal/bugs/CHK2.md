# CHK2: a stopping follower exited during another replica's copy

**Found by** an independent model-run check of the fix of [REP1](REP1-OP10-KB11.md).

**Symptom.** The follower exited with 0, and updates timed out until the copy ended.

**Cause.** The manager permits an exit at once if no majority stays. A replica that had missed one poll, or was reconnecting, did not count
as staying.

**Fix.** Each attached replica counts, answering or not, and so does each follower that the primary is connected to.

**Cost.** If the only other follower is paused, a stop waits up to 7.5 s until the manager disconnects it.

**Test.** `CurrentReplicaTest.StopWaitsForACopyingVoterThat*`.
