# FORCE1, FORCE2: a forced recovery takes two old disks for current ones (open)

**Found by** an independent model-run test of the fixes of forced recovery.

**How it showed.** FORCE1: with one disk from a snapshot, and another that had crashed between a vote and its revocation, an aborted update committed. FORCE2: after a recovery from two reverted hosts, old clients kept their data-loss errors, and the node stopped when the third host returned, until the command was repeated. 0.3.0 has neither.

**Cause.** Since the fix of [KB1](KB1.md), no loss acceptance is appended if half of the copies are usable and no running witness objects.

**Fix.** None yet. The fix of KB1 stays, because that bug lost a durable update after an ordinary power loss, and these need a reverted disk. The managers see the same evidence in both cases, so the operator would have to state whether the disks are current.

**Cost.** None yet.

**Test.** `ForcedRecoveryTest.RecoveryFromTwoOldDisksAcceptsTheLoss`, an expected failure. For FORCE1 it shows the missing acceptance, not the commit.
