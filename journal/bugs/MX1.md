# MX1: an outage during a large append duplicated 1 MiB, and no call reported an error

**Found by** an independent model-run test of the mount.

**How it showed.** `dd bs=32M oflag=append conv=fsync` exited with 0 after an outage, and the file was 1,048,576 bytes too long.

**Cause.** The kernel splits the call, and returns the count of the earlier parts in place of a later part's `EIO`. That part then committed, and the caller wrote it again.

**Fix.** `UnreportedWrites` keeps the first 256 bytes of a failed request that may continue a call and may have committed. The next write that starts with those bytes gives `EIO`, and so do the descriptor's `fsync` and `close`.
A flag for the descriptor's next write would not do: another thread could take that error.

**Cost.** A call that follows a write of at least 256 bytes looks like such a part, so its `EIO` can be reported twice.

**Test.** `SplitWriteTest`, `test_an_interrupted_large_append_stores_no_byte_twice`.
