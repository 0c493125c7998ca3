# TAIL9: one unreadable block hid the whole tail file

**Found by** an independent model-run review of the code.

**How it showed.** In a simulation, a restart dropped submitted records, which early results rely on, although the unreadable block of `log.tail` held none of them.

**Cause.** The file was read with one call, and any error counted as an empty file.

**Fix.** After an error it is read again block by block, as the log is. Only the entries in a block that stays unreadable, and their successors, are lost.

**Still open.** An independent model-run test saw a salvage drop the records of an unreadable `log.tail`, and call the result lossless. Those records are unsynced, so at most early results rely on them; it did not check whether one did. No test shows it.

**Cost.** None.

**Test.** `LogTailTest.UnreadableBlockHidesNoEntryOfAnotherBlock`.
