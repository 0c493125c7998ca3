# KB2, MNT13: `RWF_APPEND` overwrote another mount's append, and `RWF_NOAPPEND` appended

**Found by** a model-run fault review (KB2), and an independent model-run test of the mount (MNT13).

**How it showed.** Two mounts appended `AAA` and `BBB` with `pwritev2`, and the file had `BBB`.

**Cause.** `fuse_write_flags` passes the flags of the file, and of the call only those for syncing. An `RWF_APPEND` write arrives as a
plain write at the size that the kernel last saw.

**Fix.** A write compares the size. Unless it starts at the end of the file, the mount reads the call's flags from
`/proc/TID/syscall`. The idea and the first test come from the unreleased commit 3736378. That version asked only within bounds of
the kernel's size, and gave up after 100 ms. This one turns off `FUSE_ASYNC_DIO`, so the thread of every write blocks, and needs neither.

**Second fix.** With the leases of [FS1](FS1.md), the kernel's size includes every append that has returned. The mount also reads the flags of an `io_submit` call from the caller's memory.

**What remains.** A concurrent append can be overwritten where the flags stay unknown: if the mount may not trace the caller, with io_uring, or if one `io_submit` has different
flags for one file or over 1,024 requests. The request then equals that of a legal overwrite, so it cannot be refused either.

**Failed attempt.** The mount gave `EIO` to a write with unknown flags that started at the kernel's size, but not at the file's. That refused the racing `RWF_APPEND`, and a plain
`pwrite` in the same race too. Any parallel writer of a growing file makes such calls.

**Cost.** One read of `/proc` for each write that does not start at the end of its file. Asynchronous direct I/O runs synchronously.

**Tests.** `test_a_write_that_races_an_append_follows_its_flags`, `test_rwf_append_overwrites_nothing`, `test_rwf_noappend_writes_at_its_offset`.

**Change notices.** The kernel's size now includes each update of another mount that has returned, so only a racing call gets an old offset. See [mount-change-notices.md](../mount-change-notices.md).
