# REP9: with slow syncs on all replicas, primaries handed over forever

**Found by** an independent model-run test of replication.

**How it showed.** With 600 ms for every sync, 40 s saw 66 hand-overs and no commit.

**Cause.** A primary handed over after 500 ms without a sync if the followers called their disks healthy. Their sync of the same record had begun slightly later, so they always did.

**Fix.** For a slow sync, the successor must have synced that record, and its latest sync must have taken less than a quarter of the primary's wait.
A full disk, a stalled read and a stalled checkpoint need no such comparison.

**Cost.** About 3 bytes in each acknowledgment of a follower.

**Test.** `UnhealthyDiskTest.PrimaryStaysIfAllDisksAreSlow`.
