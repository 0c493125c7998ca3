# REP13: one broken link to the leading manager prevents a failover

**Status.** Open. No fix has been attempted yet.

**Found by** an independent model-run test of replication and the managers.

**Symptom.** One follower of three replicas reaches only the standby managers. The primary crashes, and is not replaced
while the link is broken.

**Cause.** Replicas report only to the leader, which keeps leading while it reaches a majority of the managers.

**Possible fix, untested.** Let a standby relay control connections to the leader.

**Test.** Expected to fail: `ElectionKnownBugsTest.FailoverSucceedsIfAFollowerReachesOnlyStandbyManagers`.
