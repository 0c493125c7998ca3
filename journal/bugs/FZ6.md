# FZ6: after `fallocate`, `RWF_APPEND` overwrote another mount's bytes

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** Another mount had appended to a file. After a `fallocate` that ended inside those bytes, `RWF_APPEND` overwrote 5,000 of them, `O_APPEND` gave `EOPNOTSUPP`, and `sendfile` copied half of the file.

**Cause.** The kernel discards each reply with attributes during a `fallocate` (`FUSE_I_SIZE_UNSTABLE`). A helper detected that by comparing the result of its `statx` with the cached attributes.
A trace on Linux 7.3 showed that this `statx` reports the cached size after a discarded reply, so the comparison always passed, and the mount believed in a size that the kernel lacked.

**Fix.** The helper compares the cached attributes with those that the mount has sent. That covers each correction of a size or of permissions. After a discarded raise, the mount sends `FUSE_NOTIFY_STORE`, as it was meant to.

**A second bug.** The stricter check made `test_sendfile_ends_at_the_size_after_an_append_races_a_truncation` fail, as an earlier attempt at TRUNC1 had. A fill that was cut at the size of a truncation waited for a
racing append, and then gave the kernel that size again, after the append had returned. Such a fill now starts again.

**Cost.** A discarded reply takes up to three more requests.

**Tests.** `test_rwf_append_overwrites_nothing_after_an_allocation_that_races_an_append`, `test_an_append_follows_an_allocation_within_the_bytes_of_another_mount`, `KernelCacheTest.AFillThatHasWaitedForAWriteRestoresNoEarlierSize`.
