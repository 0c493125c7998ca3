# CZ2: a graceful stop discarded the only copy of a removed file

**Found by** two independent model-run tests, of the core and of the operator's tools.

**How it showed.** The log or the extents of an idle sole replica were removed. A stop within the next 5 s exited with 0, and the node no longer started.

**Cause.** Only a log write and a timer of 5 s looked for removed files. The stop waited only for a repair that had begun.

**Fix.** The last step of a stop looks for removed files, the membership's included, and waits until they are rewritten from memory.

**Cost.** One `stat` per file. A stop also waits for a pending write of the membership.

**Test.** `DamageTest.GracefulStopRewritesEachRemovedFile`.
