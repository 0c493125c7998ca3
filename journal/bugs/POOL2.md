# POOL2: `free-abandoned` does not fence a paused writer

**Found by** a review of the manual's caveats.

**How it shows.** A writer is paused between its allocation and its write, and expires. An operator frees its allocation, another file gets the blocks, and the writer then overwrites them.

**Why it is open.** In one run the writer is dead, and in the other it is paused just before its write. The cluster sees the same in both, and the write does not pass through it. So either the blocks of a dead writer
are never freed, or something outside minitx stops the write. The library therefore never frees them by itself, and the command states its precondition. A check of the writer's own before the write only moves the pause.

**Test.** `PoolFaultTest.AnAllocationOfAPausedWriterIsNotReused`.
