# PUB3: a detached mount unmounted its successor

**Found by** an independent model-run test of failures that other systems have reported.

**How it showed.** After `fusermount3 -uz` and a new mount, SIGTERM to the old process removed the new mount. Later files went to
the local directory beneath it.

**Cause.** `fuse_session_unmount` unmounts whatever is at the path. A repeated command also stacked two mounts.

**Fix.** The process unmounts only if the path still has its device number, and refuses a path with a running minitx mount.
The check and the unmount are two system calls, so a detach and a new mount that both fall between them would still be hit.

**Cost.** None.

**Tests.** `test_a_detached_mount_does_not_unmount_its_successor`, `test_a_mount_point_with_a_running_mount_is_refused`.
