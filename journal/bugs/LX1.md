# LX1: a kill after a pause undoes early results that are as old as the pause (open)

**Found by** an independent model-run test of the leads from a review of the core.

**How it shows.** After `SIGSTOP` and, 2 s later, `SIGKILL` of a sole replica, the notices name results that are 2 s old. The same happens if all three replicas are paused and killed.

**Cause.** A log has one write in flight. An early result leaves while its record waits in the process for the next frame, and a paused process starts no write.

**Designs considered.** None has been built.

| Design | Problem |
|---|---|
| Reply once the record's frame is submitted | Under load, every vote and its locks wait for the previous sync. On ext4 the write also goes to an io_uring worker, which stops with the process. |
| Copy each batch to the page cache first | It covers a kill, but not a pause and then a power loss. The write blocks the event loop while the file system is frozen. |
| Submit each batch to a second ring file with Linux AIO (`O_DIRECT`, `RWF_DSYNC`), and reply after the submission | It should cover both. It needs a new file in the data directory, its recovery after a truncation of the log, the same on followers, and a thread for the submission, which can block. |

**Test.** `TransactionKnownBugTest.KillAfterAPauseUndoesNoOldAcknowledgment` is expected to fail.
