# PROC2: `status` was healthy although no standby manager reached etcd

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** `status --check` passed, and no failover followed the loss of the leader's host.

**Cause.** A standby's refusal did not mention the errors of its store, and `lagging_managers` is empty on etcd.

**Fix.** Its refusal of a command carries the error of its last request to etcd, and `status` reports that as a problem.

**Cost.** After an outage of etcd, `status` stays degraded until each standby's next request, which follows a failure after 250 ms.

**Test.** `test_status_reports_a_standby_that_does_not_reach_etcd`, `test_status_is_healthy_again_after_an_outage_of_etcd`.

## Later: standbys that may not write to etcd were healthy

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** With a read-only `etcd_user` on the standbys, `status --check` passed, and no manager led after the loss of the leader.

**Cause.** A standby only read.

**Fix.** A standby sends a compare-and-swap with an unreachable version at its start and every 5 s. etcd checks the permission before the comparison. The test runs only just after a write of the leader, so that it does not delay a takeover.

**Cost.** One etcd transaction in 5 s for each standby.

**Test.** `test_status_reports_a_standby_that_may_not_write`.
