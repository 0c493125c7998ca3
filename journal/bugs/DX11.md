# DX11: the exit of a client with many reads behind one lock blocked the primary

**Found by** an independent model-run test of the storage and its limits.

**How it showed.** Removing 100,000 waiting reads took 2.5 to 3.1 s in one step, and the primary was deposed. LX3 is the same bug.

**Cause.** Each removal scanned the holder's list of waiters.

**Fix.** Each waiter knows its index in that list. The step takes 0.13 s of CPU time.

**Cost.** None.

**Test.** `ManyWaitersTest.RemovalOfAllWaitersOfOneHolderHasLinearCost`.
