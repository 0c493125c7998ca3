# LEASE9: on one mount, a nonblocking `flock` failed after the holder's `close` had returned

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** About 6% of the calls gave `EAGAIN` while another process called `msync` on the file.

**Cause.** The release waits for the file's writebacks, so the next call passed it. The retry of [KB15](KB15-W33-W34.md) waited only for other mounts.

**Fix.** It waits for its own mount's releases too.

**Cost.** None.

**Test.** `test_a_lock_is_free_on_its_own_mount_when_its_close_returns`.
