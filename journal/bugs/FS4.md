# FS4: an unlock that had timed out released a later lock

**Found by** an independent model-run check of the fixes of the mount, before their release.

**How it showed.** In an outage, a write and then an unlock gave `EIO`. The descriptor's next `flock` succeeded, and so did that of another mount.

**Cause.** Since the fix of [MNT9](MNT9.md), an unlock goes on after its timeout. Both requests then waited for invalidations on two threads, which end in any order.

**Fix.** The requests of one holder reach the library in their order of arrival.

**Cost.** None.

**Test.** `test_unlocks_that_have_timed_out_keep_a_later_lock`.
