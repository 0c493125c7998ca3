# LZ3: one unreadable sector of `log.tail` stopped the replica after every start

**Found by** an independent model-run test of the fix of [LX1](LX1.md), before its release.

**How it showed.** The replica exited with an I/O error at its first early update.

**Cause.** A buffered write of a part of a page first reads that page, so it never repairs the sector, and the error was fatal.

**Fix.** After an error, replies wait for the log's own sync. Once that covers the file's entries, the file is removed and created again.

**Cost.** None.

**Test.** `LogTailTest.FileWithAnUnreadableBlockIsReplaced`.
