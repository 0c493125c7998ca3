# PB5: a write through another mount or a hard link broke no lease

**Found by** an independent model-run test of failures that other systems have reported.

**How it showed.** `F_GETLEASE` still gave `F_RDLCK` after such a write.

**Cause.** The kernel keeps leases in its own inode. FUSE has no request for them, so the mount can neither refuse a lease nor learn of one.

**Fix.** At each [notice](../mount-change-notices.md), and at a write through another name, a helper opens the node with `O_ACCMODE | O_NONBLOCK`.
`break_lease` takes that open for a writer's, but it counts as none. After `EWOULDBLOCK`, the helper waits in a real open for writing; repeating the first open let a holder renew its lease for ever. The write returns after the holder has released its lease, or after the kernel's `lease-break-time` or 1.5 client timeouts.

**Write leases.** A lease breaks after the commit of a write and not at an open, so a reader on another mount broke no write lease, and missed what its holder had cached. Each open would have to wait for each mount that has the file open,
because none knows of its own leases: with 4,000 mounts on one library, that is 8 million notices. But `check_conflicting_open` refuses a write lease while the inode has a second open file. So before an open for writing returns,
the mount opens the file itself, until the last writer's release. After a create, it does so during the `FUSE_GETATTR` that follows within the same call.

| Option for that second file | Result |
|---|---|
| Open it in the mount itself | Not built. `FUSE_RELEASE` is asynchronous, so an `umount` right after the last close would give `EBUSY`. |
| Close it at each `FUSE_FLUSH` | Not built. The close of a duplicate would allow a lease. |
| Also for readers | **Built, and failed.** It refuses the lease, but a listener of fanotify opens the file for each event, whose guard causes the next event. With a listener that took 50 ms per event, one read gave 93 events in 5 s and did not end, against 1. An open took 2.6 ms against 1.7 ms. |
| Keep it as a mapping | **A regression, MW1,** which an independent model-run test found before the release: `fuser -k FILE` killed the mount. |
| Keep it in an unread message of a socket | **A regression, [UW3](UW3.md).** |
| **Open it in a detached clone of the mount, and register it with an io_uring** | It needs `CAP_SYS_ADMIN` and `CAP_DAC_READ_SEARCH`. |

**What remains.** A mount without those capabilities or io_uring, and a covered one, still grant write leases. So does a read-only descriptor, whose holder misses only the notification, because it has nothing to write back.
A mount that may not read and write the file breaks no lease.

**Cost.** One helper thread for each notice and for each first open for writing, whose opens `inotify` reports. At a load average of 100, such an open and its close took 5.7 to 6.5 ms against 3.0 to 3.8 ms, and a create 5.1 to 5.5 ms against 2.6 to 3.2 ms (medians of three alternating runs).
A listener for the permission events of the whole file system that opens files for writing delays each such open by 2 s. After an `umount`, the mount's process exits up to 0.2 s later.

**Tests.** `test_a_write_of_another_mount_breaks_a_lease`, `test_a_holder_that_renews_its_lease_at_once_starves_no_write`, `test_a_writer_gets_no_write_lease`, `test_each_of_many_writers_gets_no_write_lease`, `test_proc_shows_no_use_of_a_written_file_by_the_mount`, `test_an_umount_follows_the_close_of_a_writer_at_once`,
and `test_a_reader_of_another_mount_breaks_a_write_lease`, an expected failure.
