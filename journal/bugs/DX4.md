# DX4: masked writes during a sync stall cost 48 bytes per byte of their masks

**Found by** an independent model-run test of storage and memory bounds.

**How it showed.** 4,000 masked writes of 4 KiB made a primary grow by 970 MiB.

**Cause.** `UnpersistedWrites` limited its runs only per request.

**Fix.** The limit applies to the whole ring. The growth is now 18 MiB.

**Cost.** Beyond it, a read of other bits of a written byte waits for that write.

**Test.** `UnpersistedWritesTest.MasksOfManyRequestsNeedABoundedNumberOfRuns`.
