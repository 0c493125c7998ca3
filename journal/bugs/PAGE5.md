# PAGE5: after a write raced another mount's truncation, `sendfile` returned zeros beyond the end

**Found by** an independent model-run test of the fixes of the mount's leases.

**How it showed.** It returned 4,096 bytes of a 7-byte file, also 1 s later. 0.3.0 did so rarely and briefly.

**Cause.** The write's reply raised the kernel's size after the mount had lowered it, and `sendfile` requests no attributes.

**Fix.** Before it acknowledges a truncation, the mount calls `chown(-1, -1)` on the file, and answers that request without an update. The kernel sends it under the inode's lock, so after
the write, and `fuse_do_setattr` never discards the size in the reply. A write that delays this call counts as blocking in the sense of [LEASE2](LEASE2.md).

**Cost.** A truncation also waits for a running write on each other mount.

**Test.** `test_sendfile_ends_at_the_size_after_an_append_races_a_truncation`.
