# DEFER1, DEFER3: the log's backlog omitted resumed writes and commit records

**Found by** an independent model-run check of the fix of [TAIL4](TAIL1-TAIL4.md).

**How it showed.** On a disk of 50 MiB/s, a power loss undid early writes of 20 KiB after 350 ms if they had waited for a lock (DEFER1), and early two-node updates
after up to 276 ms (DEFER3).

**Cause.** The scheduler estimated the backlog from the requests. It relied on the window of large updates, which a resumed request does not pass, and never saw commit records.

**Fix.** Every append counts its real size, and a vote counts twice, for its commit record. Early results stop at 4 MiB. At 5 MiB, updates of any size wait until
the records from before the backlog are persisted.

The limit is a constant, so the first burst on a disk below about 20 MiB/s still exceeds 200 ms (KB18). A limit from the measured write rate was not tried.

**Cost.** Early multi-node results stop at 2 MiB of unpersisted votes; not measured.

**Test.** `LogBacklogTest`.

**Outcome.** The limit now [follows the measured write rate](../early-backlog-limit.md), which fixes that burst.
