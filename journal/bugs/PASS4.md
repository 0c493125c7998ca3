# PASS4: a burst of large reads deposed a healthy primary

**Found by** a failure of `test_concurrent_large_reads` in a run of the test suite. The fix of [PASS2](PASS2.md) caused it.

**How it showed.** Two elections followed 48 reads of 16 MiB. The test then passed 36 of 36 runs under load. It failed 5 of 6 while another process held all memory that the VM had touched before, which makes page faults five times slower; before PASS2, 0 of 3.

**Cause.** The deferred tasks in the middle of a long pass renewed the budget for requests. So all reads ran in one pass, without a heartbeat.

**Fix.** The budget is renewed only at the end of a pass. With slow page faults, the test then passed 3 of 3 runs.

**Cost.** None.

**Test.** `ContentionTest.PassBudgetIsNotRenewedWhileEventsArePending`.
