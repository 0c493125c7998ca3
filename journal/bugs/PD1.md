# PD1: no alert fired for a manager that could not store its state

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** With the only manager's disk full, `status` named the problem, but no alert fired and failovers waited.

**Cause.** The metrics were derived apart from the problems of `status`, and omitted several.

**Fix.** `minitx_problems` and `minitx_failover_ready` come from `assess_health`, so every problem of `status` raises an alert.

**Cost.** None.

**Test.** `test_failed_disk_of_an_idle_manager_is_a_problem`.
