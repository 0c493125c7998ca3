# PASS1: an immediate retry of a multi-node update omits its failed allocations

**Found by** an independent model-run check of the protocol. It is a remainder of [PR11](PR11.md).

**How it showed.** A two-node update had a failing compare and an allocate item on a full bitmap, both on node 0. With immediate retries, 6 of 10 results listed only the compare.
With 50 ms between the retries, all listed both.

**Cause.** `request_reservation` sends only the compares, and `advance_reservation` returns that step's failure as the result of the whole minitransaction.

**Fix.** If a compare fails in a step, `kExtend` included, and its node has allocate items, one more attempt evaluates that node's compare and allocate items.
It has a further compare that contradicts the failed one, so it cannot commit, and it leaves the reservation alone. With failures on several such nodes, the first is checked:
a result is complete for at least one participant.

Rejected without a trial: sending the update itself would use up the reservation, and reading the bitmaps in `kExtend` would reserve them.

**Cost.** One more round trip for such a failure, while the range is reserved; not measured.

**Tests.** `ImmediateRetryListsFailedAllocations` and `RetryWithComparesOfTwoNodesListsFailedAllocations` of `TransactionKnownBugTest`.
