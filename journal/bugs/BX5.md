# BX5: a client that closed during a read of a paused node left its locks on healthy nodes

**Found by** an independent model-run test of rollbacks and in-doubt locks.

**How it showed.** Writes of the three healthy nodes timed out until the fourth resumed.

**Cause.** The close ended no attempt, and a resolution needs every participant's answer.

**Fix.** Before `Disconnect`, the client aborts its open multi-node reads and revokes its open multi-node updates.

**Cost.** An update that is in flight at the close now usually aborts. Its outcome was unspecified before too.

**Test.** `SecondClientTest.CloseFreesTheLocksOfAReadOfAPausedNode` and `CloseFreesTheLocksOfAnUpdateOfAPausedNode`.
