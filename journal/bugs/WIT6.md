# WIT6: a read of over 8,192 pages failed while the followers' disks were full

**Found by** an independent model-run test of the fixes for old disks and removed files.

**How it showed.** It aborted at its timeout, although its bytes were durable.

**Cause.** A regression of [HIST1](HIST1.md). The read waited without a bound for earlier records to be persisted.

**Fix.** It waits for at most 200 ms.

**Cost.** None.

**Test.** `LargeUpdateTest.ReadWithManyItemsRunsAlthoughNothingIsPersisted`.
