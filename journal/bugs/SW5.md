# SW5: one unreadable block of `log.confirmation` can make a sole replica refuse its intact log (open)

**Found by** an independent model-run review of the code.

**How it showed.** In a simulation, 3 of 40 starts failed.

**Cause.** Both copies were in one block. Without a copy, the rest of an old frame in a recycled segment cannot be told from a damaged last frame.

**Failed attempt.** With each copy in its own block, the test passed. But a confirmation then writes 8 KiB, and on a slow disk `SlowDiskBurstTest` and `BackgroundWriteTest` got too few early results.
Writing the two blocks in turn would leave the latest confirmation in only one. The refusal loses nothing.

**Test.** `FileFaultTest.UnreadableBlockOfTheConfirmationIsHarmless` expects the failure.
