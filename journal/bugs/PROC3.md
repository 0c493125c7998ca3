# PROC3: on etcd, a repeated restore succeeds, but no node serves (open)

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** After a restore, an update and the removal of all data directories, a second restore succeeded. Every node then reported an old data directory.

**Cause.** `check_restore_target` checks the managers' directories, but not etcd, which keeps the first run's persisted LSNs and failure log.

**Fix.** None was tried.

**Cost.** None.

**Test.** `test_a_repeated_restore_is_refused_or_serves`, an expected failure.
