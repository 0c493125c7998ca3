# TOOL7: a backup aborted a primary whose log had a frame above 128 MiB

**Found by** an independent model-run test of the operator's commands.

**How it showed.** Five updates of 31 MiB committed in one pass during a backup, and the primary failed the size check of a message.

**Cause.** One reply held all the batches of a frame, whose size has no such bound.

**Fix.** A reply holds at most 4 MiB, or one batch.

**Cost.** None.

**Test.** `UnhealthyDiskTest.BackupGetsTheLargeFrameOfAStallInSeveralReplies`.
