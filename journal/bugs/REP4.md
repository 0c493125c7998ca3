# REP4: elections alternate between the replicas of a minority

**Status.** Open. No fix has been attempted yet.

**Found by** an independent model-run test of replication and the managers.

**Symptom.** Two of five replicas are cut from the other three, and the manager reaches all. It promotes those two in
turn, and nothing commits.

**Cause.** `choose_primary` avoids only the last suspect. Each failed primary gives its start record to the other, which
then has the highest LSN.

**Possible fix, untested.** Remember every candidate that failed since the last failure entry, and rank by that after
`has_best_log`.

**Test.** Expected to fail: `ElectionKnownBugsTest.ConnectedMajorityOfFiveReplicasGetsAPrimary`.
