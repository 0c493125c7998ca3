# REP15: a failback without a quorum stopped a serving node

**Found by** an independent model-run test of replication and the managers.

**Symptom.** The manager reached only the primary and the first of five replicas. It started a failback, and no election could follow.

**Cause.** A failback did not check the quorum.

**Fix.** A [hand-over](KB21.md) starts only when a quorum has answered a new poll. Counting the attached replicas would not do: a replica
stays attached for up to 7.5 s after its link has broken.

**Cost.** One round trip before each hand-over.

**Test.** `ElectionLivenessTest.ManagerWithoutAQuorumStartsNoFailback`, `ElectionLivenessTest.LinksThatBreakJustBeforeAFailbackPreventIt`.
