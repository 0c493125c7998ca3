# HIST6: a crash undid a read of the gap between two of many writes

**Found by** an independent model-run test of recorded histories.

**How it showed.** A session read a word between 2,000 nearby unpersisted writes. The crash of that node undid the read, and the session's next update of another node, with a notice.

**Cause.** A regression of [KB27](KB27-PR3-PR4.md). Nearby writes become one masked access, and the record of unpersisted writes ignored masks beyond 16 KiB.

**Fix.** The limit counts runs of equal mask bytes, and is above what unmasked items can produce.

**Cost.** A large masked write is scanned once more; not measured.

**Test.** `ManyItemsTest.GapsBetweenMergedWritesCreateNoDependency`.
