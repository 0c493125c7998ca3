# PROC2: `status` is healthy although no standby manager reaches etcd (open)

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** `status --check` passed, and no failover followed the loss of the leader's host.

**Cause.** A standby's refusal does not mention the errors of its store, and `lagging_managers` is empty on etcd.

**Fix.** None was tried. The refusal could carry the last error of `StateKeeper::watch_leader`.

**Cost.** None.

**Test.** `test_status_reports_a_standby_that_does_not_reach_etcd`, an expected failure.
