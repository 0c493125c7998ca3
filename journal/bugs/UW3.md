# UW3: a mount's guards blocked the passing of descriptors

**Found by** an independent model-run test of the fix of [PB5](PB5.md).

**How it showed.** With 1,100 files open for writing on a privileged mount, another process of its user with a limit of 1,024 got `ETOOMANYREFS` from `sendmsg`.

**Cause.** Each guard was a descriptor in flight, and Linux counts those per user against the sender's limit.

**Fix.** A guard is a registered file of an io_uring, which submits no request. `__io_sqe_files_update` only takes a reference to the file; Linux 6.1 also counts it as in flight, but only if it is a socket or a ring (`io_file_need_scm`).
A guard now takes no descriptor, so their number has no limit either. The only descriptor in flight is the root of the mount's current clone.

**Cost.** A mount that may not use io_uring, as under Docker's default seccomp profile, has no guards, and logs that once.

**Test.** `test_open_writers_leave_the_user_of_the_mount_able_to_pass_descriptors`.
