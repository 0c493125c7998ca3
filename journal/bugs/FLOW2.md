# FLOW2: contended multi-node writes of 64 KiB or more lost over half of their goodput

**Found by** an independent model-run check of the fix of [DEFER2](DEFER2.md), which caused it.

**How it showed.** 32 clients that wrote one range on three nodes needed 2.7 attempts per commit in place of 1.0.

**Cause.** Each deferred retry locked an arbitrary node first. The updates then deadlocked, and each victim was deferred too.

**Fix.** The slowest participant runs first only if its prepare took 500 ms to arrive. The same load then needed 1.0 attempts again.

**Cost.** None.

**Test.** `BlockedAttemptTest.DeferredPreparesThatArrivePromptlyRunTogether`.
