# USER6: without `CAP_SYS_RESOURCE`, a mount split the `writev` calls of other users

**Found by** an independent model-run test of the clients.

**How it showed.** About 100 of 120 records that two mounts appended were mixed.

**Cause.** The join of [MNT5](MNT5.md) needs the caller's `RLIMIT_FSIZE`, and `prlimit` gave `EPERM`.

**Fix.** The mount reads the limit from `/proc`.

**Cost.** One more read of `/proc` per joined write.

**Test.** `test_a_split_write_of_another_user_is_atomic`.
