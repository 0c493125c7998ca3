# BUF3: `status` counted a node as available whose stalled primary could not hand over

**Found by** an independent model-run check of the fix of [VOTE6](VOTE6.md).

**How it showed.** With the primary's disk stalled and the link between the followers broken, updates aborted after about 64 MiB. `status` showed the node as available, and did not name the link.

**Cause.** The primary bounds its own unsynced log, and did not report that it had reached the bound. With these two faults, no connected majority has working disks.

**Fix.** The followers now report the missing link. The primary reports when its stalled disk blocks updates, and the node then counts as unavailable. So does a node with a record that has been unpersisted for 10 s, as when all followers' disks stall. A shorter limit would hit slow disks that still commit. Elections, stops and replacements do not use this report.

**Cost.** One byte per report.

**Test.** `ElectionLivenessTest.StatusShowsAStalledPrimaryThatCannotHandOver`, `NodeIsUnavailableWhileTheDisksOfAllFollowersStall`.
