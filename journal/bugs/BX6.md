# BX6: a silent coordinator's queued updates took a hot lock one by one

**Found by** an independent model-run test of rollbacks and in-doubt locks.

**How it showed.** Behind 2,000 prepares of a paused client, another update of the word waited for 1.7 to 3.1 s.

**Cause.** Each prepare took the lock, and needed a resolution of its own.

**Fix.** Once a client has sent nothing from one resolution of its attempts to another, at least 20 ms later, the node aborts its multi-node lock waiters. The wait is now 32 ms.

**Cost.** A client that was silent for that long repeats those attempts.

**Test.** `ResolutionTest.QueuedPreparesOfASilentCoordinatorBlockForMilliseconds`.
