# PB5: a write through another mount or a hard link breaks no lease

**Found by** an independent model-run test of failures that other systems have reported.

**How it showed.** `F_GETLEASE` still gave `F_RDLCK` after such a write.

**Cause.** The kernel keeps leases in its own inode. FUSE has no request for them, so the mount can neither refuse a lease nor learn of one.

**Open.** To break a lease before a write, each writer would have to wait for every mount that has the file open, which a paused mount defeats. The manual lists the difference.

**Test.** `test_a_write_of_another_mount_breaks_a_lease`, an expected failure.
