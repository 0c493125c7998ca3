# SCOPE1: after a reused ballot, a forced recovery aborts durable updates that the current disks hold

**Found by** an independent model-run test of the fixes for reverts.

**How it showed.** A cluster crashed just after a durable two-node update, and started from an older snapshot, without clients. Then the replicas' current disks returned, but not the manager's.
Both nodes waited, and `force-recovery` aborted the update in 3 of 3 runs. Release 0.3.0 served it without a command.

**Cause.** The reverted manager had issued a ballot again ([FORCE3](FORCE3.md)). It kept one LSN per node, without its term, and counted the reuse as an objection to every disk.

**Failed attempt.** Each witness names the term in which it has seen its LSN, and the leader keeps the highest LSN of each ballot and term in memory. A vote is revoked only in its own term,
so a recovery from half of the disks aborted open votes only if the log lacked a record of its own history. That committed an aborted update ([NEXT1](NEXT1.md)), so the rule now applies only once the reuse is accepted. [SCOPE3](SCOPE3.md) shows why no rule serves both runs.

**A related lead.** By a model-run reading, a client's proof of a higher ballot replaced the evidence of reverted memory ([KB7](KB7.md)), so that an aborted update could commit. That evidence now stays.
The lead was not reproduced before the change.

**Cost.** 8 bytes per LSN in a replica's answer to a poll, and one map entry per witnessed term in the leader.

**Tests.** `ReusedBallotAbortsNoUpdateOnTheCurrentDisks` was expected to fail, as [SCOPE3](SCOPE3.md), and passes since forced recovery is deleted. `ProofOfAnAbandonedTermHidesNoRevertedMemory` covers the lead.
