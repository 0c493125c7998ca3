# LZ2: the first fix of LX1 made the lock waiters of durable updates wait for the disk

**Found by** an independent model-run test of the fix of [LX1](LX1.md), before its release.

**How it showed.** Durable two-node updates of one hot word were 2 times slower on a fast disk, and 12 times with flushes of 40 ms.

**Cause.** Every vote that left before its sync was submitted first, since an early result might inherit it. A write to the page cache waits while an earlier sync holds its page.

**Fix.** Only the replies to early requests wait for the submission. A node remembers the highest point of each other node that an early commit has brought, and makes any later point that an early request inherits too old for an early result.

**Cost.** An early result that conflicts with contended durable updates of several nodes has durable latency, and requests that inherit its points wait for that sync.

**Tests.** `PausedReplicaTest.ContendedDurableUpdatesSubmitNothing` and `EarlyResultBehindContendedDurableUpdatesSurvives`.
