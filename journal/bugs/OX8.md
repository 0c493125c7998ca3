# OX8: one read-only disk kept `up` from starting the other replicas

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `up` exited at "cannot open node-0-1.log", and started no later process.

**Cause.** The launcher returned at the first process that it could not spawn.

**Fix.** It records that error as it does the exit of a process, also for the proxy, starts the others, and then reports all failures.

**Cost.** None.

**Test.** `test_up_starts_the_other_processes_if_a_log_does_not_open`.
