# WAIT1: a write gave `EIO` after its node had returned

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** With `--timeout 3s`, an `msync` of 6,000 pages timed out during a pause. After the pause, `pwrite` and `mmap` of that file timed out too.

**Cause.** Writebacks that have timed out run in turn, and their progress did not restart the timeouts of the calls that wait for them.

**Fix.** Each one that is stored restarts those of the file's reads, writes, opens, lock calls and `fsync` calls.
That left a `close` that releases locks, and an unlock of another file, which wait for the writebacks that arrived under the lock. Each of those now restarts their timeouts too.

**Cost.** None.

**Tests.** `test_a_write_waits_while_timed_out_writebacks_make_progress`, `test_an_unlock_waits_while_timed_out_writebacks_make_progress`.
