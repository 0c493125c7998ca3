# FV2: `sendfile` through a hard link that was just opened missed a write

**Found by** an independent model-run test of the mount.

**How it showed.** On a sole mount, one process truncated and rewrote a file, while others opened it through hard links. 18 of 80,000 copies with `sendfile` that started after the write's return were empty.

**Cause.** An update reaches the other names of its inode only if they have a handle. An open corrected the kernel first, which can wait, and added its handle afterwards.

**Fix.** Once it has its handle, an open applies any update that has arrived meanwhile.

**Cost.** A second correction in such an open.

**Test.** `AnOpenGetsTheSizeOfAConcurrentWriteThroughAnotherName`.
