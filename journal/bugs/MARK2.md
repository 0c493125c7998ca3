# MARK2: a primary without a manager asked itself for a backup's marker

**Found by** a sweep of the seeds of `MissedMarkerTest.SoleReplicaGetsItFromAnotherNode`, of which 1% failed.

**How it showed.** A client's update on a node without a link to the manager took over 900 ms after a backup had started.

**Cause.** After its own replicas, the primary asked a random node every 100 ms, which could be its own. With two nodes, seven such draws in a row have a probability of 0.8%.

**Fix.** It draws among the other nodes.

**Cost.** None.

**Test.** `SoleReplicaSendsItsSecondRequestToAnotherNode`.
