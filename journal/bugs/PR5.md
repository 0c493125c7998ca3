# PR5: a read that waited for 8 in-doubt bytes made updates of unlocked bytes abort

Found by an independent model-run test of the protocol.

**Symptom.** While a read of 1 MiB waited for a lock whose other participant was paused, every multi-node update of that MiB
aborted at its timeout.

**Cause.** A multi-node request queued behind any older waiter that it conflicted with, whatever that waiter waited for.

**Fix.** A request that conflicts with no lock passes the waiters whose chain ends at a stalled holder. When a holder is found
stalled, its whole queue runs again. Once that holder is decided, the waiters are respected as before, so they do not starve.

**Cost.** One more run of each waiter per stall. Not measured.

**Test.** `ContentionTest.WaiterForAStalledHolderDelaysNoUpdateOfUnlockedBytes`.
