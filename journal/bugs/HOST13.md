# HOST13: a descriptor from before the upgrade still blocks a replica (partly open)

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** Another user had opened the lock file under 0.3.0, and locked it after the upgrade.

**Cause.** The fix of [PX10](KB12-PX10.md) changes the mode, which open descriptors ignore.

**Fix.** A server replaces a lock file that has a read lock, since no minitx process takes one. An old descriptor of the data directory itself still blocks the server until its process ends. No fix was tried for that.

**Cost.** None.

**Test.** `test_descriptor_from_before_the_upgrade_blocks_no_replica`.
