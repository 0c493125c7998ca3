# MNT5: a `writev` append of 3,000 bytes was interleaved with those of another mount

**Found by** an independent model-run test of the mount.

**How it showed.** With 300 buffers per call, about 500 of 600 records were mixed.

**Cause.** `fuse_direct_io` puts at most 256 page fragments into a request, and marks neither the first nor the last. Each became its own append.

**Fix.** For a write of at least 256 bytes, the mount reads the system call as for [KB2](KB2-MNT13.md). If the call has up to 8 MiB below
the caller's `RLIMIT_FSIZE`, the mount copies them with `process_vm_readv`, checks that they start with the request's bytes, and commits them at once. It answers the
remaining requests of the call without an update.

| Rejected on paper | Why |
|---|---|
| A larger `max_pages` | `fs.fuse.max_pages_limit` is 256 by default, and a setting of the whole host. |
| Collect the requests, and commit with the last | If that failed, the call would return the count of bytes that were never stored. |
| Refuse such calls | They are right on a file that one mount uses. |

**What remains.** The call is still split where `/proc` does not show it, and above the 8 MiB of one minitransaction (W33).

In a trace of `/dev/fuse`, the request of a `writev` of 256 buffers and the first request of one of 300 differed only in their ids.

**Failed attempt.** A short count makes `fuse_direct_io` end the call after one request, which is atomic. A `write` of 9 MiB then stored 1,048,527 bytes without an error, so a program that
expects a full count from a regular file would lose the rest, also on a single mount.

**Cost.** One read of `/proc` for each write of at least 256 bytes, and a copy on another thread for a `writev` and for a call that the kernel splits.

**Tests.** `test_a_split_write_is_atomic`, `test_an_append_of_many_buffers_is_atomic`.

**Not tried.** The rebuilt mount reads no caller's memory, so each write above one request is split again. It could keep other mounts' writes out with a lock from the first part until a helper gets the kernel's inode lock.
Any request of 256 bytes can be a first part, so nearly each write would take that lock. A [write token](../mount-kernel-limits.md#unbuilt-designs) is another unbuilt design.
