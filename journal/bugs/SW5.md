# SW5: one unreadable block of `log.confirmation` made a sole replica refuse its intact log

**Found by** an independent model-run review of the code.

**How it showed.** In a simulation, 3 of 40 starts failed.

**Cause.** Both copies were in one block. Without a copy, the rest of an old frame in a recycled segment cannot be told from a damaged last frame.

**Fix.** Each copy has its own block, and is read by itself. If both are damaged, the start still refuses such a log.

**Cost.** A confirmation writes 8 KiB in place of 4.

**Test.** `FileFaultTest.UnreadableBlockOfTheConfirmationIsHarmless`.
