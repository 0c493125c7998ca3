# FS1: a store through a mapping was lost if the stale page already had its value

**Found by** an independent model-run check of the fixes of the mount, before their release.

**How it showed.** Two mounts took turns. One wrote a record, and the other stored its own over it through a mapping. The file got a mix of both.

**Cause.** Since the fix of [KB14](KB14.md), a writeback stores only the bytes that differ from the page as it was read. That page was up to 500 ms old,
because a write did not wait for other mounts.

**First fix.** Each granted lock refreshes all pages that the mount can write. Programs that took turns without a lock still lost stores.

**Fix.** Leases (`src/fs/leases.h`). A mount's record of an open file is linked to the inode. A change that finds another client's record raises a count in the
inode, and waits until that mount has refreshed its kernel and acknowledged the count. The change reads the list in its own minitransaction, so an unshared file takes no further exchange.
A writeback compares its mount's lease. If that has expired and an unchanged byte of the page differs from the file, it gives `EIO`.
A `read` by a caller that the mount may trace also refreshes writable pages, because it can show a write that has not returned yet.

| Rejected on paper | Why |
|---|---|
| Fail each `msync` of a page that another mount has changed | Programs that share a page but no byte would get that error all the time. |
| Revoke the pages before the write | Page faults would have to wait for a writer that may be dead, and the new size is not known yet. |
| Wait in every writeback | Two mounts with dirty pages would wait for each other. [LEASE1](LEASE1.md) later solved that. |
| Signal through the mount's client record | A write would need the node of that record. |

The kernel suspends writebacks during a truncation; see [LEASE2](LEASE2.md).

**Cost.** An update of a file that another mount has open takes two more durable updates and a poll: up to 200 ms if the file was idle. If that mount is dead, it waits for its
`--client-timeout`. A mount polls each node on which it has open files ten times a second, and an `open` takes one more read.
[mount-coherence.md](../mount-coherence.md#cost-of-the-fixes-in-040) has measurements.

**Tests.** `test_mount_mappings.py` and `test_mount_coherence.py`. The [rebuilt mount](../mount-without-dirty-pages.md) has no leases.
