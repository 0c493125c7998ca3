# MNT9: an update failed 30 s after `--timeout`

**Found by** an independent model-run test of the mount.

**How it showed.** With `--timeout 2s` and a paused node, `pwrite` gave `EIO` after 32 s.

**Cause.** The timeout applied to each library operation. An update then waited 30 s for its outcome, and a request can consist of several operations.

**Fix.** The timeout applies to each FUSE request, which is abandoned with `EIO` like that of a killed process. Its task still waits
for the outcome, and so do later updates of the inode and unlocks. A shorter wait for the outcome would have let the write land after those.
Each poll of a lock and each step of `fallocate` restarts the timeout.

**Cost.** None.

**Test.** `test_an_update_fails_at_the_timeout`.
