# END3: one writeback that had timed out blocked every unlock of its mount

**Found by** a model's review of the fix of [END1](END1.md).

**How it showed.** After an `msync` had given `EIO` with node 1 paused, each unlock of a file on node 0 gave `EIO` and kept its lock until node 1 returned.

**Cause.** A lock may protect any file, so an unlock waited for all abandoned updates of the mount.

**Fix.** It waits only for those whose request arrived while its owner had a lock on that file. An earlier one has no byte that was written under the lock.
A lock that was held at that arrival still waits, because the mount cannot know which files it protects.

**Cost.** None.

**Test.** `test_a_timed_out_writeback_blocks_no_later_lock_on_another_node`.
