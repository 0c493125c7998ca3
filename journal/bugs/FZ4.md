# FZ4: `seekdir` returned the entry before its position again

**Found by** an independent model-run test of the mount.

**How it showed.** After the removal of the last entry, a position of `telldir` behind its predecessor returned that predecessor.

**Cause.** The last entry of a page gets the page's end as its cursor. The mount filtered its cached page by those cursors, also for a position from an earlier page.

**Fix.** The cached page serves only its own start and the cursors of its entries. Any other position reads the directory again.

**Cost.** One read for such a `seekdir`.

**Test.** `DirectoryServiceTest.AnOffsetFromBeforeARemovalRepeatsNoEntry`.
