# GX9: after a failed move of the only manager, no manager could run

**Found by** an independent model-run test of moves, replacements and salvages, on real processes.

**How it showed.** One of two replicas stored the move, and the other host was lost. The old manager exited as replaced, and the move could not be repeated.

**Cause.** A move needs a majority of each node, but one replica that has it ends the old manager.

**Fix.** The old manager stores its replacement before it exits. A `replace` that finds this in the old manager's directory completes that move, and no other, with half of each node. Elsewhere, the refusal names these steps.

**Rejected.** Completing any move that half of a node has stored. The old manager could still lead beside the other replica, and each side could then replace the other's.

**Cost.** The command must run on the old manager's host. If that host is lost too, the cluster needs a salvage, as it does without the failed move.

**Test.** `test_move_that_one_of_two_replicas_has_stored_is_completed`. `ManagerLeadsAfterAMoveThatOneOfTwoReplicasHasStored` expected the old manager to lead, and now expects the new one to. `test_move_is_completed_without_the_directory_of_the_old_manager` is an expected failure.
