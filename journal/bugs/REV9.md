# REV9: a follower exited if the seal of its journal found no space

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** With `ENOSPC` injected into `ftruncate`, both followers exited after their proxy died.

**Cause.** Every error but damage was fatal.

**Fix.** The follower repeats the seal every 100 ms.

**Cost.** It follows no primary and joins no election until the seal succeeds.

**Test.** `JournalClusterTest.SealWaitsForDiskSpace`.
