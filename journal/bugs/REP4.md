# REP4: elections alternated between the replicas of a minority

**Found by** an independent model-run test of replication and the managers.

**Symptom.** Two of five replicas were cut from the other three, and the manager reached all. It promoted those two in turn, and nothing committed.

**Cause.** `choose_primary` avoided only the last suspect. Each failed primary gave its start record to the other, which then had the highest LSN.

**Fix.** The manager counts how often it has promoted or suspected each replica since the last failure entry. Among the replicas with the
best log of some quorum, it prefers the lowest count.

**Cost.** None.

**Test.** `ElectionLivenessTest.ConnectedMajorityOfFiveReplicasGetsAPrimary`.
