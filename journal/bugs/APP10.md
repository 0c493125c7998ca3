# APP10: a failed `find_conflicting_lock` blocked the inode's lock calls

**Found by** an independent model-run test of the clients.

**How it showed.** A program kept the task of a query that had timed out. Its next `set_lock` never returned.

**Cause.** An error that a coroutine does not capture leaves it suspended until its task is destroyed, here with the inode's mutex.

**Fix.** The query captures the error and returns it.

**Cost.** None.

**Test.** `LockTest.TheTaskOfAFailedQueryBlocksNoOtherCall`.
