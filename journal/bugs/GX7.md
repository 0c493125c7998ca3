# GX7: outdated summaries of destroyed hosts proved a lagging replica complete

**Found by** an independent model-run test of membership changes.

**How it showed.** `plan *.summary --without` also matched the summaries of an abandoned salvage, and reported no loss.

**Cause.** Every summary counted toward the quorum, but only `cutover` on its host shows that it is current.

**Fix.** A summary of an address in `--without` is only a witness of losses. A copy that lacks the start of a ballot of which it was the primary does not count either. `plan` names the hosts on which `cutover` must succeed.

**Rejected.** Comparing the times of summaries and logs needs equal clocks.

**Cost.** A node whose disks fail after their summaries can be reported incomplete although it lacks nothing.

**Test.** `SalvagePlanTest.SummaryOfADestroyedDiskIsOnlyAWitness`.
