# PR2, H7: `allocate` failed although enough bits were clear

Found by independent model-run tests of the protocol and of recorded histories.

**Symptom.** `allocate(0, 0, 64, 1).allocate(0, 0, 1, 8)` failed on an empty bitmap, and committed with its items swapped.

**Cause.** The items chose their bits one by one, in item order, so a wide item could take a bit that a narrow one needed.

**Fix.** Overlapping items are served together. Items with one range share one search. Otherwise the range that ends first takes
its lowest bits, which finds an assignment whenever one exists. Rejecting overlapping items would have broken valid programs.

**Cost.** Items that overlap partly copy the union of their ranges once or, beside locks, up to three times. Not measured.

**Tests.** `AllocationTest.WideItemLeavesTheBitsThatANarrowItemNeeds`, `OverlappingItemsAvoidLockedBits`, and
`OverlappingItemsFailOnlyIfNoAssignmentExists`, which compares 2,000 random cases with Hall's condition.
