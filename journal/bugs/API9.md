# API9: a writeback replaced a modification time that was set after the store

**Found by** an independent model-run test of the clients.

**How it showed.** A store through a mapping, `utimensat` and then `msync` left the current time.

**Cause.** A writeback sets the time like any write, however long ago the store was.

**Fix.** A change of the modification time first writes the file's pages back.

**Cost.** It also drops those pages.

**Test.** `test_a_writeback_keeps_a_time_that_was_set_after_the_store`.
