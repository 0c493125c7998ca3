# PB5: a write through another mount or a hard link broke no lease

**Found by** an independent model-run test of failures that other systems have reported.

**How it showed.** `F_GETLEASE` still gave `F_RDLCK` after such a write.

**Cause.** The kernel keeps leases in its own inode. FUSE has no request for them, so the mount can neither refuse a lease nor learn of one.

**Fix.** At each [notice](../mount-change-notices.md), and at a write through another name, a helper opens the node with `O_ACCMODE | O_NONBLOCK`.
`break_lease` takes that open for a writer's, but it counts as none. After `EWOULDBLOCK`, the helper waits in a real open for writing; repeating the first open let a holder renew its lease for ever. The write returns after the holder has released its lease, or after the kernel's `lease-break-time` or 1.5 client timeouts.

**What remains.** The lease breaks after the commit of a write and not at its open, so a reader on another mount breaks no write lease. Each open would have to wait for each mount that has the file open, because none knows of its own leases:
with 4,000 mounts on one library, that is 8 million notices. A mount that may not read and write the file breaks no lease.

**Cost.** One helper thread for each notice, whose open `inotify` reports.

**Tests.** `test_a_write_of_another_mount_breaks_a_lease`, and `test_a_reader_of_another_mount_breaks_a_write_lease`, an expected failure.

An independent model-run reading of the kernel found that the remainder is not forced: `check_conflicting_open` refuses a write lease while another descriptor is open, so one descriptor of the mount per open file would refuse them all. That is not built.
