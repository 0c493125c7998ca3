# KILL5: a `close` gave `EIO` while writebacks from before its lock made progress

**Found by** an independent model-run check of the fix of [WAIT1](WAIT1.md).

**How it showed.** 500 writebacks timed out. The process then took a lock, and one more timed out. After the node had returned, the `close` that released the lock timed out too. Nothing was lost.

**Cause.** The awaited writeback runs after the 500, whose progress does not restart the timeout of that `close`.

**Fix.** None was tried.

**Test.** `test_a_close_waits_for_writebacks_from_before_its_lock`, an expected failure.

**Outcome.** A writable shared mapping now fails with `ENODEV`, so no writeback exists. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
