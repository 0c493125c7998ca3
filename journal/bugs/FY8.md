# FY8: a lock relative to `SEEK_END`, `copy_file_range` and `FIONREAD` missed another mount's append

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** Two mounts both got an exclusive lock at the end of one file, and a copy had 100 of 200 bytes.

**Cause.** The kernel applies its own size before any request, as in POLL1 of [mount-kernel-limits.md](../mount-kernel-limits.md). A lock request has only absolute offsets, and `FIONREAD` sends none.

**Fix.** An update now waits for the other mounts that have its file open. [mount-change-notices.md](../mount-change-notices.md) has the cost.

**Tests.** `test_locks_at_the_end_of_a_file_exclude_each_other`, `test_the_kernel_of_another_mount_has_each_size_at_once`.
