# PROC2: `status` was healthy although no standby manager reached etcd

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** `status --check` passed, and no failover followed the loss of the leader's host.

**Cause.** A standby's refusal did not mention the errors of its store, and `lagging_managers` is empty on etcd.

**Fix.** Its refusal of a command carries the error of its last request to etcd, and `status` reports that as a problem. A standby only reads, so it cannot notice a missing permission to write.

**Cost.** After an outage of etcd, `status` stays degraded until each standby's next request, which follows a failure after 250 ms.

**Test.** `test_status_reports_a_standby_that_does_not_reach_etcd`, `test_status_is_healthy_again_after_an_outage_of_etcd`.
