# FY12: a closed program gave `ETXTBSY` while an unrelated node was down

**Found by** an independent model-run test of the clients.

**How it showed.** A close failed in an outage of node 0. After its return, with node 1 paused, the file still counted as open for writing.

**Cause.** The repair looked for the abandoned hold in one sweep of all groups, which ended at the first unavailable node. Failed cancellations of extents waited in the same way.

**Fix.** The repair uses the sweep that follows an expiry, which has a task for each node. A failed heartbeat no longer ends it.

**Cost.** None.

**Test.** `OutageTest.AFailedCloseIsRepeatedWhileAnotherNodeIsStopped`.
