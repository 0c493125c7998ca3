# FW3: a close of an external file succeeded while an expiry was freeing that file

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** A paused reader of a replaced file with 30,000 extents resumed during the free. It read another file's bytes, and its `close_inode` succeeded.

**Cause.** The fix of [FX4](FX4.md) took a stored hold as proof of an intact file. But a file of more than 256 extents is freed in steps, and the expired client's hold stays until the last one.

**Fix.** The close compares the generation that the release of its hold finds first. The first step of a free changes it.

**Cost.** None.

**Test.** `PoolFaultTest.ACloseReportsThatAnExpiryHasFreedAPartOfTheFile`.
