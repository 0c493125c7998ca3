# PR11: a result listed only the first failure of its participant

Found by an independent model-run test of the protocol.

**Symptom.** Of two allocate items on full bitmaps only the first was listed, and a failed compare hid a failed allocation.

**Cause.** The evaluator stopped at the first failure.

**Fix.** It evaluates every allocate item. A failed one waits for the locks in its range also when a compare has failed, so all
the listed failures are from one point in time.

**Cost.** A failed compare also searches the request's bitmaps. Not measured.

**Tests.** `AllocationTest.FailureListsEveryFailedItem`. `FailedCompareWaitsForAnUpdateOfTheFullBitmap` guards the wait.
