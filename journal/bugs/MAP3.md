# MAP3: a call that waited for another node cost its mount the lease of an available file

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** During a `link` into a paused node's directory, another mount's truncation took 10 s, and mappings then kept old bytes.

**Cause.** A regression of [PAGE5](PAGE5.md): the mount's `chown` waited for the inode's lock, which that call held.

**Fix.** After 1 s, the mount lowers the size with `statx` and acknowledges, unless the reply to the lock's holder will set a size. The `chown` ends in the background.

**Cost.** Such a truncation takes 1 s.

**Test.** `test_an_unlink_that_waits_for_another_node_blocks_no_truncation`.
