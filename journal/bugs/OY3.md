# OY3: a replaced manager proved a stale replica complete

**Found by** an independent model-run test of the operator's tools.

**How it showed.** Host A, with the primary and the only manager, was stopped. The two other hosts moved the manager, committed an update, and were destroyed. On A, `resume` served the old bytes, and `salvage` reported no loss.

**Cause.** Both proofs of a complete survivor assume that these managers have issued every later ballot. A move needs only a majority of each node, so the old manager does not learn of it.

**Fix.** Without etcd, the proofs need half of the copies of some node, of which one would have stored the move. A salvage also ignores the final LSNs of a manager that the merged membership does not list. `verification/restart.pml` checks the rule with `MOVE`, also against [KZ1](KZ1.md).

**Rejected.** Accepting a survivor that has kept running. A partition hides the move from it too.

**Cost.** Without etcd, a cluster that has one copy of three left of every node can no longer resume, as after the loss of two of three hosts. It needs a salvage with `--accept-data-loss`, which keeps the same bytes under a new cluster id. The tests of a survivor now have a second, intact node.

**Test.** `test_replaced_manager_proof.py`, `ResumeTest.NoSurvivorIsCompleteIfTheManagerMayHaveBeenReplaced`, `SalvagePlanTest.OutdatedMembershipProvesNothing`.
