# WIT4: a restart waited for an added manager that had never run

**Found by** an independent model-run test of the fixes for old disks and removed files.

**How it showed.** After `add-managers` and the start of only one new manager, a crashed node stayed down.

**Cause.** A regression of [KB7b](KB7b-REC7.md). The leader trusted its state only if a majority of the new list had kept running.

**Fix.** In the first term after an addition, the formerly only manager suffices.

**Cost.** None.

**Test.** `test_restart_waits_for_no_added_manager_that_has_never_run`.
