# LIM2: after a writeback error, the POSIX lock of a dead process stayed

**Found by** an independent model-run test of limits.

**How it showed.** A child locked an inherited descriptor, stored through a mapping on a full file system, and exited. The lock stayed
until its parent closed the file.

**Cause.** `fuse_flush` returns a writeback error before it sends `FUSE_FLUSH`, which is the only sign of that close.

**Fix.** While a file has a lock holder, the mount answers a failed writeback with success, and reports the error itself as the kernel would:
to the next `close`, after releasing its locks, and once to `fsync` or `msync` on each descriptor. Watching the holder's process id was
rejected, since that misses a close by a live process and other PID namespaces.

A writeback that fails before the file's first lock still goes to the kernel, so that `syncfs` reports it. At the next lock call, the mount takes that error over by reading
one byte through the caller's descriptor in `/proc`: `fuse_direct_io` clears the flag that `fuse_flush` tests.

If `/proc` shows no descriptor, as for a caller in another PID namespace, the mount opens the file with `open_by_handle_at`.

**What remains.** That call needs `CAP_DAC_READ_SEARCH`, and no notification clears the flag. So for such a caller of a mount without the capability, and before Linux 6.6, the lock can still last until the last close of its open file.

**Cost.** `syncfs` and `sync_file_range` do not report a failed writeback of a locked file.

**Tests.** `test_a_close_outside_the_pid_namespace_releases_its_locks`, `test_a_close_releases_its_locks_after_an_earlier_writeback_error`, `test_a_close_releases_its_locks_after_a_failed_writeback`.

**Outcome.** A writable shared mapping now fails with `ENODEV`, so no writeback exists. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
