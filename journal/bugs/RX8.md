# RX8: a failback postponed an exclusion

**Found by** an independent model-run test of elections, restarts and membership, on real processes.

**How it showed.** A restart waited for a replica that had been absent for 11 s.

**Cause.** Each new primary started the 8 s again.

**Fix.** The promotion carries the age of each replica's last report.

**Cost.** None.

**Test.** `ExclusionTest.FailbackDoesNotPostponeTheExclusion`.
