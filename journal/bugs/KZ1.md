# KZ1: a reverted copy proved a replaced manager current

**Found by** an independent model-run test of the fix of [OY3](OY3.md), on real processes.

**How it showed.** After a move of the manager, one replica was destroyed and another reverted. The old manager restarted the node without its successor's updates, and a salvage reported no loss.

**Cause.** The proof that no move has happened counted every copy with a record, also one below its watermark.

**Fix.** It counts only copies that pass, in the manager and in a salvage.

**Cost.** Such a node waits, as it does with an empty disk in place of the reverted one. That includes one current copy beside two reverted ones, unless another node has half of its copies, so `test_old_majority_waits_for_the_current_replica` now has a second node.

**Test.** `RevertedCopyProvesNoManagerCurrent`, `SalvagePlanTest.OutdatedMembershipProvesNothing`; `verification/restart.pml` with `MOVE`.
