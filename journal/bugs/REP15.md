# REP15: a failback without a quorum stops a serving node

**Status.** Open. No fix has been attempted yet.

**Found by** an independent model-run test of replication and the managers.

**Symptom.** The manager reaches only the primary and the first of five replicas. It starts a failback, and no election
can follow.

**Cause.** `NodeSupervisor::can_fail_back` does not check the quorum.

**Possible fix, untested.** Require `QuorumKind::kVoters` there.

**Test.** Expected to fail: `ElectionKnownBugsTest.ManagerWithoutAQuorumStartsNoFailback`.
