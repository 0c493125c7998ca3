# SCOPE1: after a reused ballot, a forced recovery aborts durable updates that the current disks hold (open)

**Found by** an independent model-run test of the fixes for reverts.

**How it showed.** A cluster crashed just after a durable two-node update, and started from an older snapshot, without clients. Then the replicas' current disks returned, but not the manager's.
Both nodes waited, and `force-recovery` aborted the update in 3 of 3 runs. Release 0.3.0 served it without a command.
The update also survived if the manager's current disk returned, if its directory was emptied, or after 0.5 s of idleness before the crash (3 runs each).

**Cause.** The reverted manager had issued a ballot again ([FORCE3](FORCE3.md)). It counts the reuse as an objection to every disk, even if its own term had no client, so the recovery aborts open votes.
The exception for an abandoned term ([LOCK6](LOCK6.md)) excludes a reused ballot.

**Fix.** None was tried. One that keeps open votes must not commit an update that the other term has reported as aborted.

**Test.** `ReusedBallotAbortsNoUpdateOnTheCurrentDisks` is expected to fail.
