# COLD1: requests wait for whole chunks after a restart (open)

**Symptom.** After a restart of a full node, or a failover without a successor in memory, the p99 stays at seconds until most of the image is loaded.
[performance-storage.md](../../docs/performance-storage.md#a-primary-without-its-image) has the figures.

**Cause.** The first guess was the order of the loads, but `ImageLoader` already reads requested chunks first, 16 at a time. The unit is the cause: a request for 128 bytes
waits for 2 MiB. 1,500 updates per second at random offsets, each on two chunks, ask for 6 GB/s at first, which is several times the disk's rate. The queue then drains only when most chunks are in.

**Why it is open.** An extent has one checksum for up to 256 KiB, and a chunk's later extents may hold any of its lines. Loading by extent would still ask for most of the disk's rate. Loading a page needs a checksum and an index
per page, which is a new checkpoint format. It was not built.

**Mitigation.** With the default settings a failover [ends at a replica in memory](../followers-on-disk.md#a-successor-in-memory).

**Test.** `SmallReadAfterARestartLoadsLittle`.
