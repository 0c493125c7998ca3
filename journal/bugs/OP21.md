# OP21: two lost disks revived a deposed primary

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A primary was cut off, the others committed and then lost their disks, with their managers'. After the
partition the empty replicas copied the deposed primary, which served old bytes.

**Cause.** A manager confirmed its ballot once all replicas were attached, although an empty replica knows no ballot.
That rule was weaker than the rule of an election.

**Fix.** The ballot is confirmed only by a result of `find_quorum`. Such a node reports that it needs an operator, and
accepts `force-recovery`. `backup` and `add-nodes` keep the earlier condition, because a node whose replicas are all
attached has nothing more to tell.

**Cost.** After a manager restart, a running primary with a majority of empty followers needs `force-recovery` even if
it was never deposed: the two cases leave the same evidence.

**Test.** `QuorumRuleTest.EmptyReplicasDoNotReviveADeposedPrimary`.

**Outcome.** Forced recovery is [deleted](../restart-rule.md). The managers now store whether they have issued the ballot themselves, which separates the two cases: `minitx resume` accepts only the primary that was never deposed.
