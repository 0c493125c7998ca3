# OP16: `replace` in a partition split the cluster

**Found by** an independent model-run test of the operator's commands.

**Symptom.** On the minority side, the two `replace --host` commands that `status` suggested were accepted. Both sides
acknowledged durable writes.

**Cause.** `replace` moved a manager without a leader, which gave the minority one. It accepted any unreachable replica,
and two empty replicas confirmed the deposed primary's ballot.

**Fix.** The move of a manager is the last change that the old list commits, and a leader that finds it in its state
completes it before anything else. Terms of a later list exceed those of every earlier list. `status` suggests `replace`
only where a quorum remains. [OP1](OP1.md) and [OP21](OP21.md) have the other two causes. A compare-and-swap of the list
on each manager was rejected: an interrupted command would leave managers that never talk again. The first design
counted the replaced manager's copy toward the commit. The Spin model showed that the new, empty manager and a stale one
then elect a leader without earlier changes, so that copy does not count.

**Cost.** Without a majority of managers, `replace` needs `--accept-data-loss`. That includes managers that have never
had a leader.

**Test.** `ConsensusTest.MinorityApprovesNoMoveUnlessItIsForced`, `.MoveOfARunningManagerOrFromAnOutdatedListIsRefused`
and `.MoveThatIsInterruptedByAPowerLossIsCompletedOrRepeated`;
`test_two_lost_hosts_are_replaced_only_with_the_override`; `verification/consensus.pml`.
