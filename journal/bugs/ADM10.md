# ADM10: a replica exited if a file was removed while it created it

**Found by** repeated runs of an existing test on a busy machine.

**How it showed.** During the removal of a sole replica's directory, the process exited with "cannot open", and with it the only image. One of 70 runs of that test failed; a loop of removals under load showed the cause.

**Cause.** A worker thread creates a file, and the event loop opens it. The fix of [CORE3](CORE3.md) repeated only a failed creation.

**Fix.** Both steps are one operation, which is repeated if either finds nothing.

**Cost.** None.

**Test.** `DiskQueueTest.FileThatIsRemovedBeforeItsOpenIsCreatedAgain`.
