# EXCL1: reverted managers restored an exclusion

**Found by** an independent model-run test of suspected losses, on real processes, after the project's own known issue.

**How it showed.** C was excluded, returned, and synced an update with A. After a revert of A and of the managers, A and B served old bytes, and C truncated the update.

**Cause.** The leader trusted an exclusion from its disk, unless a manager shared a host with A or B, and always from etcd.

**Fix.** An exclusion counts only while a majority of the managers, or the leader on etcd, has kept it in memory, and only once both other replicas know it. Such a replica keeps the excluded one from approving a move of the managers, which would otherwise end the exclusion without the old managers' knowledge.

**Cost.** After a power failure, a node waits for its excluded replica or for `resume`, as in 0.4.0, unless `managers_have_own_disks` is set.

**Test.** `RevertedExclusionTest.RevertWithoutWitnessLosesNothing`, `ExclusionTest.NodeWaitsAfterPowerFailures` and `NextLeaderOnEtcdDoesNotRelyOnTheExclusion`; `verification/membership.pml`.
