# BX8: an allocation waited for a stopped node although other bits became free

**Found by** an independent model-run test of rollbacks and in-doubt locks.

**How it showed.** It had chosen a bit that a stopped node could undo, and was aborted 7.9 s after a durable free of eight others.

**Cause.** Only the awaited points reran the request.

**Fix.** A waiting allocation runs again every 50 ms in which its node has committed an update. Its abort names no points, for which the client would wait.

**Cost.** One search of the bitmap per waiting allocation and interval.

**Test.** `AllocationWaitTest.AllocationLeavesABitOfAStalledNodeForOneThatIsFreedLater`.
