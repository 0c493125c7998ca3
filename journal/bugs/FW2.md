# FW2: `setxattr` after another mount's `chmod` stalled, and the open file could not be reopened

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** `fsetxattr` on a writable descriptor took 2 s. From then on, `/proc/self/fd` showed the file as deleted, and gave `ESTALE`.

**Cause.** `vfs_setxattr` checks the permission under the inode lock, and that request equals a `stat`. The mount waited for a helper that needs the same lock, and retired the node at its timeout.

**Fix.** Such a request waits only 250 ms for that helper, or 1 s if the kernel may not have applied an earlier `FUSE_SETATTR`. It then corrects the kernel without the lock, and the helper finishes after the call.

**A second case, MW2.** An independent model-run test of this fix found the same effect while an update had the inode lock and waited for a dead mount. A bind mount of the file then gave `ESTALE` for good.
A timeout behind such an update now retires no node. The mount corrects the kernel without the lock, or waits for the update if the kernel discards that correction.

**Cost.** That `setxattr` still takes 0.25 or 1 s. In the second case, a lookup takes 2 s, or as long as a waiting truncation or `fallocate`.

**Tests.** `test_an_update_after_a_chmod_by_another_mount_keeps_the_file_usable`, `test_an_update_that_waits_for_a_paused_mount_keeps_its_file_usable`.
