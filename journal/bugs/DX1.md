# DX1: behind one lock in doubt, an update blocked a primary for a time quadratic in the waiters

**Found by** an independent model-run test of the storage and its limits.

**How it showed.** With 15,000 masked waiters, one update without a conflict took 1.4 s, and the primary was deposed.

**Cause.** The search walked the whole chain of blockers for each waiter, even before it tested for a conflict.

**Fix.** It tests for the conflict first, and walks each chain once per search. That update takes 21 ms.

**Cost.** None.

**Test.** `ManyWaitersTest.SearchPastAStalledChainHasLinearCost`.
