# HIST1: a request with many items delayed the sync of earlier acknowledgments

**Found by** an independent model-run test of recorded histories.

**How it showed.** Beside an update with 65,000 `allocate` items in untouched pages, a kill undid acknowledgments over 250 ms old.

**Cause.** The fix of [H5](H4-H5.md) judged a request by its bytes. Page faults made this one a single long step, during which no log write started.

**Fix.** Each page in which an item starts counts as 512 bytes, in reads too. A request with over about 8,000 such pages therefore runs only after the earlier records are persisted.

**Cost.** Such a request waits for up to one sync, and the node gives no early results meanwhile. Not measured.

**Test.** `LargeUpdateTest.RequestWithManyItemsRunsAfterEarlyResultsArePersisted`.
