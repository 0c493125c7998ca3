# API9: a writeback replaced a modification time that was set after the store

**Found by** an independent model-run test of the clients.

**How it showed.** A store through a mapping, `utimensat` and then `msync` left the current time.

**Cause.** A writeback sets the time like any write, however long ago the store was.

**Failed attempt.** A change of the time first wrote the file's pages back. The mount can do that only by dropping them, so a `touch` during a `read`
into the mapping lost bytes, as in [API2](API2.md). An independent model-run check found that (DATA3). It is the worse bug, so the change was undone, and this one stays open.
`FUSE_NOTIFY_RETRIEVE` could fetch the pages without dropping them, and was not tried.

**Tests.** `test_a_writeback_keeps_a_time_that_was_set_after_the_store`, an expected failure. `test_a_writeback_does_not_drop_the_pages_of_its_mount` covers DATA3.
