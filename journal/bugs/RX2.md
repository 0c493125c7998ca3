# RX2: a replaced manager gave a deposed primary a majority

**Found by** an independent model-run test of elections, restarts and membership, on real processes.

**How it showed.** The manager and the primary were cut off and replaced. A third replica restarted on a snapshot, reached only those two, and both sides served.

**Cause.** A leader that had once confirmed a ballot confirmed it to every later replica. Its write before the admission proves nothing after a move that only the replicas approve.

**Fix.** Without etcd, the leader confirms a ballot only after reports that are later than the registration: from a quorum of the node, from voters that are half of any node, or from a voter beside an excluded replica. One of them would know of a move.

**Cost.** One round trip per restart. If no node has such voters, a follower that restarts beside an absent replica waits for it or for `resume`.

**Test.** `SingleConfigurationTest.ReplacedManagerConfirmsNoBallot`, `RestartBesideAnAbsentReplicaWaitsForResume` and `VotersOfAnotherNodeProveTheManagersCurrent`; `verification/membership.pml`.
