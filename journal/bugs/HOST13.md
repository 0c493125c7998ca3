# HOST13: a descriptor from before the upgrade still blocks a replica (partly open)

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** Another user had opened the lock file under 0.3.0, and locked it after the upgrade.

**Cause.** The fix of [PX10](KB12-PX10.md) changes the mode, which open descriptors ignore.

**Fix.** A server replaces a lock file that has a read lock, since no minitx process takes one. An old descriptor of the data directory itself still blocks the server until its process ends. That lock is the same as the one of `inspect` or of a running 0.3.0 server, which must exclude it. Locking a new file inside the directory was rejected without a test: it would not exclude that server, and the removal of the file would admit a second writer.

A shared lock on the directory beside such a file would exclude that server, and pass the test. It is no fix: `flock` grants an exclusive lock on a read-only descriptor too, and that equals the server's. Moving the files to a new directory is untried. It cannot work for a mount point, and must first tell the two holders apart, which `/proc/locks` does not for another PID namespace.

**Cost.** None.

**Test.** `test_descriptor_from_before_the_upgrade_blocks_no_replica`.
