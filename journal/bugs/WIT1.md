# WIT1: one replica with a slow link blocked every restart for ever

**Found by** an independent model-run test of the fixes for old disks and removed files.

**How it showed.** With 400 ms queued on one host's link, a crashed node on another host stayed down, and after a power failure all nodes did.

**Cause.** A regression of [KB7b](KB7b-REC7.md). The wait needed one poll that every node answered within 300 ms.

**Fix.** Each witness counts once it has answered any poll since the wait began, however late.

**Cost.** None.

**Test.** `OldDiskTest.AnswerAfterThePollTimeoutEndsTheWait`.

## In 0.5.0: a running manager missed a client that reached only the restarted replica

**Found by** an independent model-run test of suspected losses, on real processes.

**How it showed.** A sole replica restarted on a snapshot, and served old bytes. A client with a proof ran, and reached that host but not the manager.

**Cause.** The client's witness link had ended with the replica, and its next attempt can take 2.25 s. The leader waited for clients only after its first replica.

**Fix.** Every poll of the clients starts 2.65 s after the node's last replica has registered. A witness link returns to the replica that answered last on every other attempt. If that host was silent too, a client behind several silent servers could still miss the poll ([WIT7](WIT7.md)).

**Rejected.** Waiting only if the leader knows of a witness link: a client that has just lost the manager has none yet.

**Cost.** Each restart that polls the clients takes that long, also a first start and the restart of a killed sole replica. Failovers among voters and graceful restarts under a running leader do not poll.

**Test.** `ClientWitnessTest.RestartWaitsForTheAttemptOfAWitnessLink` and `RunningManagerAsksAClientThroughAReplica`.
