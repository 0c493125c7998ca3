# OPER1, OPER2: a follower without a link to its primary counted as current

**Found by** an independent model-run test of the operator's commands.

**How it showed.** With the link between the primary and one follower broken, `replace` removed the other, running follower. The node stopped until the new
replica had its copy, and one lost disk in that time lost durable updates (OPER1). The alert for reduced redundancy did not fire (OPER2).

**Cause.** The manager measures the lag only of a follower that has a primary, and `is_current` does not ask for one. The metric showed only the role.

**Fix.** The replacement of a running replica counts only followers with a primary. Two replicas are exempt, because each voter of those has every replicated record.
`status` does not count such a follower of an available node, and `replica_recovering` is 1 for each running replica that is not current or has no primary.

**Cost.** `replace` waits for an election in progress, and the metric is 1 during one.

**Tests.** `QuorumRuleTest.RunningReplicaIsNotReplacedBesideADisconnectedFollower`, `HealthTest.FollowerThatLacksTheServingPrimaryIsNotCurrent`,
`MetricsTest.FollowerThatStoresNothingIsRecovering`.
