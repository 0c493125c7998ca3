# DX2: with syncs of 21 to 60 ms, a checkpoint wrote one block per sync

**Found by** an independent model-run test of the storage and its limits.

**How it showed.** A checkpoint that blocked all updates advanced by 76 KiB/s, and so did a repair.

**Cause.** The test for a blocked log counted the header of the open frame as unsynced, and never held. The window also could not grow once the disk's fixed latency alone exceeded its 40 ms.

**Fix.** A window may take 40 ms more than one block takes, up to 100 ms, and grows by at least a block. The rule for a blocked log is gone.

**Failed attempt.** Making that rule hold gave windows of up to 10 s, which other nodes on the disk had to wait for: [LY1](LY1.md).

**Cost.** None measured; `BackgroundWriteTest` still holds.

**Test.** `CheckpointRateTest.WindowGrowsOnADiskWithAFixedLatency`.
