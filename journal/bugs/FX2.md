# FX2: a second rollback freed a removed file that was still open

**Found by** an independent model-run test of the file-system library.

**How it showed.** A client with early acknowledgments had 3,000 synced, removed files open. After two to four power losses, one gave `ESTALE`.

**Cause.** After a rollback the client replaces each hold. The next rollback undid the new hold, and the release of the old one, which did not compare it, freed the inode. See [FX1](FX1.md).

**Fix.** The release of a replaced hold compares the record of its replacement. If that is gone, the old hold stays and a repair follows.
The compare alone failed the test: a rollback after the release restored a hold that the client had abandoned, and the running repair released it. So the release is also durable. This also covers a change of a hold's kind, and the hold of a removal.

**Cost.** With early acknowledgments, each replacement of a hold waits for a sync.

**Test.** `RollbackStepTest.ARollbackDuringARepairKeepsARemovedOpenFile`.
