# FY5: `truncate` failed with `ETXTBSY` after it had removed a part of the file

**Found by** an independent model-run test of the clients.

**How it showed.** Another mount opened a read-only file of 256 MiB during its truncation by path. The call failed, and the file kept 128 or 192 MiB.

**Cause.** Each step of 32 MiB checked for executions again, and nothing kept one from starting in between.

**Fix.** A truncation or `free_blocks` of several steps opens the file for writing before its first one.
The first version relied on an open that its client already had. A close of that open then ended the change half done, as an independent model-run test of this fix showed (TY1).

**Cost.** Three more exchanges and a state record for such a change.

**Test.** `PartialChangeTest.NoExecutionBeginsBetweenTwoStepsOfATruncation`, `PartialChangeTest.ACloseOfAnotherOpenDoesNotStopATruncation`.
