# LOG4: a replica exited if a surplus segment was removed during its truncation

**Found by** an independent model-run test of the fix of [ADM10](ADM10.md).

**How it showed.** After a removal of its files in that period, a sole replica exited with the only image.

**Cause.** The replica's own removal then found no file, and the disk queue treats that as fatal.

**Fix.** A missing file counts as removed.

**Cost.** None.

**Test.** `DiskQueueTest.SurplusSegmentMayBeRemovedDuringItsTruncation`.
