# OP2, REP12: replacing the primary of two replicas needed a forced recovery

**Found by** an independent model-run test of the operator's commands, and another of replication.

**Symptom.** After `replace` of the healthy primary, the node stayed without a quorum.

**Cause.** An election needed two intact copies, although each voter of two replicas has every replicated record.

**Fix.** With all replicas present, voters that intersect every majority are a quorum. This changes only even replica
counts.

**Cost.** None.

**Test.** `QuorumRuleTest.PrimaryOfTwoReplicasIsReplacedWithoutAForcedRecovery`,
`ElectionTest.HalfOfTheReplicasSufficeOnlyAsVotersWithAllPresent`.
