# LY2: after `fsync` had reported a split append, each new descriptor's write of those bytes gave `EIO`

**Found by** an independent model-run test of the fix of [MY1](MY1.md), before its release.

**How it showed.** A caller that reopened the file and retried never succeeded while the first descriptor stayed open.

**Cause.** Only a write of the same handle and thread ended the record, and each open is a new writer.

**Fix.** Once `fsync` has reported the error, the record applies only to its own handle.

**Cost.** None. If the caller repeats the write from another thread and never syncs, each new writer of those bytes still fails once, until the descriptor is closed.

**Test.** `test_a_split_append_that_fsync_has_reported_fails_no_later_opens`.
