# KB14: a mapped page was written back whole, over another mount's synced bytes

**Found by** the mount's developer, who listed it as a limit of Linux. An independent model-run test of the mount reproduced it.

**How it showed.** Two mounts locked, changed and synced different bytes of one page. One change was lost.

**Cause.** The kernel knows only which pages are dirty, and the mount stored all that it was sent.

**Fix.** While a file has a descriptor with `O_RDWR`, the mount keeps a copy of each page that the kernel has. A writeback stores
the differing bytes under a mask, and never extends the file. The kernel may zero the part of a page beyond its size, which would
look like a store over another mount's append. So a page is filled only up to the largest size that the kernel can have.

A store of the value that the page already shows cannot be detected. It counts as preceding another mount's write of that byte.
That was a bug, [FS1](FS1.md), unless the two are concurrent.

**Cost.** Memory for the copies. Every 100 ms, if they exceed [a limit](FS9.md), the mount writes back and drops the oldest pages, so a larger
working set is read again. Not measured.

**Tests.** `test_mount_mappings.py`.
