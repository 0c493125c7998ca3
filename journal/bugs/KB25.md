# KB25: latent damage on one follower turned the crash of the primary into an outage

**Found by** the project's own promise check; an independent model-run test of the storage engine reproduced it.

**How it showed.** The follower on disk had the longer log and was elected. It found a damaged chunk and dropped its copy. Two of three replicas ran, and the node waited for the third.

**Cause.** A replica with one lost chunk stopped being a voter, although its log, on which quorums rely, was complete.

**Fix.** A voter that loses a chunk keeps its log and its vote. As the primary, it hands over once a majority has that log. As a follower, it imports
a copy beside the old data (ST1), so it forgets no record at any time. A sole replica, a replica that is no voter, and a primary whose log no follower can use for 2 s drop the copy as before.

**Cost.** With only two replicas running, updates wait for the copy.

**Test.** `DamageTest.TwoReplicasServeAlthoughTheLongerLogHasADamagedCheckpoint`.
