# MY1: a second writer of equal bytes took the error of a split append

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** With two appenders of zeros, the small one got `EIO`, and the large one duplicated 1,020 KiB.

**Cause.** The fix of [MX1](MX1.md) ended its record at any write of the same bytes.

**Fix.** Each pair of handle and thread gets the error once, and only that of the failed part ends the record.

**What remains.** Threads outside the mount's PID namespace that share one descriptor count as one writer.

**Cost.** Another writer of those bytes gets one `EIO`.

**Test.** `test_a_second_writer_takes_no_error_of_a_split_append`, `SplitWriteTest.TheRepetitionGetsTheErrorAlthoughAnotherWritePrecedesIt`.
