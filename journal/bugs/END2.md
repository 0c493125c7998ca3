# END2: an unlock through a read-only descriptor reported no failed writeback

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** On a full file system, a store through another descriptor's mapping was lost, and `LOCK_UN` succeeded.

**Cause.** The fix of [USER3](USER3.md) covered only descriptors with `O_RDWR`.

**Fix.** It also covers each owner of an exclusive lock.

**Cost.** None.

**Test.** `test_an_unlock_of_a_read_only_descriptor_reports_a_failed_writeback`.
