# PASS1: an immediate retry of a multi-node update omits its failed allocations (open)

**Found by** an independent model-run check of the protocol. It is a remainder of [PR11](PR11.md).

**How it showed.** A two-node update had a failing compare and an allocate item on a full bitmap, both on node 0. With immediate retries, 6 of 10 results listed only the compare.
With 50 ms between the retries, all listed both.

**Cause.** `request_reservation` sends only the compares, and `advance_reservation` returns that step's failure as the result of the whole minitransaction.

**Fix.** None was tried. It must also cover the step `kExtend`, in which the client evaluates the compares itself.

**Test.** Expected to fail: `TransactionKnownBugTest.ImmediateRetryListsFailedAllocations`.
