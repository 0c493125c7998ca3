# MY5: a call gave `EIO` early, because its thread's previous call had waited for a lock

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** A `stat` failed after 0.4 s of a timeout of 6 s.

**Cause.** A regression of [MX4](MX4.md). Each request within 250 ms counted as part of the call that had waited.

**Fix.** The next permission check ends that wait, unless lookups of two names have shown a rename.

**Cost.** A call within 250 ms of such a rename that the kernel has refused still gets the short timeout.

**Test.** `test_the_wait_of_a_call_shortens_no_timeout_of_the_next`.
