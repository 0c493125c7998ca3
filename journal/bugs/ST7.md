# ST7: a user's file named `log-20270108` in a data directory was overwritten

**Found by** an independent model-run test of the storage engine.

**How it showed.** After a restart, the replica used the file as a free log segment.

**Cause.** Every name of `log-` and six or more digits was a segment. The contents cannot decide that, because a segment may start with zeros or a torn frame.

**Fix.** Segments are named `log-000001.segment`. At its first start on an older directory, a replica renames the files that hold a frame of its log or [only zeros](LOG3.md), and leaves all others.

**Cost.** That start reads the log twice.

**Test.** `FileFaultTest.DatedLogFileIsKept`. `test_compatibility.py` covers the migration.
