# API9: a writeback replaced a modification time that was set after the store

**Found by** an independent model-run test of the clients.

**How it showed.** A store through a mapping, `utimensat` and then `msync` left the current time.

**Cause.** A writeback set the time like any write, however long ago the store was.

**Failed attempt.** A change of the time first wrote the file's pages back. The mount can do that only by dropping them, so a `touch` during a `read`
into the mapping lost bytes, as in [API2](API2.md). An independent model-run check found that (DATA3), and the change was undone.

**Fix.** Before it sets the time, the mount fetches its writable pages with `FUSE_NOTIFY_RETRIEVE`, and keeps a hash of each. A writeback whose pages still have
those hashes raises only the change time. The stores of another mount count as made at their writeback.

**Cost.** Setting the time of a mapped file reads its cached pages. Not measured.

**Tests.** `test_a_writeback_keeps_a_time_that_was_set_after_the_store`. `test_a_writeback_does_not_drop_the_pages_of_its_mount` covers DATA3.
