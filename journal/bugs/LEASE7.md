# LEASE7: after another mount's truncation, `sendfile` returned zeros beyond the size

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** Beside another local user of the file, `sendfile` copied 28,672 bytes of a file of 10,000.

**Cause.** A refresh only raised the kernel's size. `fuse_read_update_size` ignores a short read after a concurrent write or notification.

**Fix.** Before it acknowledges, the mount lowers the size as for [MNT1](MNT1-MNT2-MNT17.md), through the descriptor of a thread that opened the file. Without such a descriptor in `/proc`, this remains a part of MNT1.

**Cost.** A truncation waits for one more read on each other mount.

**Test.** `test_an_append_starts_at_the_size_after_a_truncation`.
