# REP5: the failed disk of an idle manager was healthy

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** `status --check` passed while each sync of the only manager gave `EIO`. The next failover did not happen.

**Cause.** A manager knew only the result of its last write, and an idle one made none.

**Fix.** `status` and the exporter send `CheckManagerDisk` to each manager, which answers once it has written its position again. One that does not answer within 2 s is a problem. A periodic write was tried first, but an idle manager is meant to write nothing, and the fault would have stayed hidden for one period.

**Cost.** `status` waits for one sync of each manager, which makes at most one such write per second.

**Test.** `test_failed_disk_of_an_idle_manager_is_a_problem`.
