# BUF3: `status` counts a node as available whose stalled primary cannot hand over (open)

**Found by** an independent model-run check of the fix of [VOTE6](VOTE6.md).

**How it showed.** With the primary's disk stalled and the link between the followers broken, updates aborted after about 64 MiB. `status` showed the node as available, and did not name the link.

**Cause.** The primary bounds its own unsynced log, and does not report that it has reached the bound. With these two faults, no connected majority has working disks.

**Fix.** The followers now report the missing link. No fix of the availability was tried.

**Cost.** None.

**Test.** `ElectionLivenessTest.StatusShowsAStalledPrimaryThatCannotHandOver`, whose last expectation is an expected failure.
